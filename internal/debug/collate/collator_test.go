package collate_test

import (
	"fmt"
	"testing"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/collate"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/internal/lab/stored"
	"example.com/splitpoint/reducer/kv"
)

const streamedEvents = 640

// streamed is a room whose blocks come one at a time.
type streamed struct {
	*collate.Room
	src    stored.Source
	alarm  collate.Alarm
	events int
}

func newStreamed(config sim.Config) *streamed {
	config.Events, config.Replicas, config.Origins, config.Keys, config.Rate = streamedEvents, 3, 5, 40, 100
	logs, truth, err := sim.Generate(config)
	expect.Check(err)
	s := &streamed{Room: collate.NewRoom(new(history.Origins), truth.Replicas), src: stored.Source{Source: new(memory.Source), Size: 32, Ragged: true}}
	for i, records := range logs {
		expect.Check(s.src.Append("r", truth.Replicas[i], records...))
	}
	return s
}

// next collates the room's next block, and reports whether it had one, and was calm so far.
func (s *streamed) next(t *testing.T, c *collate.Collator) bool {
	encoded, err := s.src.Blocks(t.Context(), "r", source.Range{Replica: "a", From: s.At[0] + 1, To: s.At[0] + 1})
	if err != nil || s.alarm != collate.Calm {
		return false
	}
	var leaf collate.Leaf
	s.alarm = c.Collate(s.Room, expect.Must(block.Open(encoded[0])), &leaf)
	s.events += leaf.Events
	return true
}

func TestCollatorsTakeTurnsAtRooms(t *testing.T) {
	var rooms []*streamed
	for seed := range uint64(4) {
		rooms = append(rooms, newStreamed(sim.Config{Seed: seed, Batches: 0.1, OwnHash: seed%2 == 0}))
	}
	collators := [2]collate.Collator{{Replayer: replay.New(kv.Reducer{})}, {Replayer: replay.New(kv.Reducer{})}}
	for turn, more := 0, true; more; turn++ {
		more = false
		for _, room := range rooms {
			more = room.next(t, &collators[turn%2]) || more
		}
		collators[turn%2].Release()
	}
	for i, room := range rooms {
		expect.Equal(t, fmt.Sprint("the alarm of room ", i), room.alarm, collate.Calm)
		expect.Equal(t, fmt.Sprint("the matched events of room ", i), room.events, streamedEvents)
	}
}

func TestEachKindOfFaultRaisesAnAlarmInItsOwnBlocks(t *testing.T) {
	const at = 300
	for _, kind := range sim.Kinds {
		fault := sim.Fault{Kind: kind, Event: at, Replicas: []int{1}, Key: "k0", Add: true}
		if kind == sim.Order {
			fault.Key, fault.Add = "", false
		}
		room, c := newStreamed(sim.Config{Faults: []sim.Fault{fault}}), &collate.Collator{Replayer: replay.New(kv.Reducer{})}
		for more := true; more; {
			more = room.next(t, c)
		}
		if room.alarm == collate.Calm || room.events < at-100 || room.events > at+100 {
			t.Errorf("%v: after %d events, the alarm is %q", kind, room.events, room.alarm)
		}
	}
}
