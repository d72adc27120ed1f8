package examine

import (
	"fmt"
	"testing"
	"time"

	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/reducer/kv"
)

// troubledStretch has a partition, and skips and repeats on both sides, close together.
func troubledStretch(t *testing.T, seed uint64) *Stretch {
	config := sim.Config{
		Room: "r", Seed: seed, Replicas: 2, Events: 40000, Rate: 200, Origins: 30,
		Partitions: []sim.Partition{{Event: 9000, Lasts: 25 * time.Second, Side: []int{1}}},
	}
	for i := range 40 {
		kind := []sim.Kind{sim.Skipped, sim.Duplicate}[i%2]
		config.Faults = append(config.Faults, sim.Fault{Kind: kind, Event: uint64(768*(i+1) + i%7), Replicas: []int{i / 2 % 2}, Add: true})
	}
	logs, truth, err := sim.Generate(config)
	expect.Check(err)
	src := &memory.Source{Interval: 256}
	for i, log := range logs {
		expect.Check(src.Append("r", truth.Replicas[i], log...))
	}
	room, err := timeline.Open(t.Context(), src, "r")
	expect.Check(err)
	s := &Stretch{Replayer: replay.New(kv.Reducer{}, 0), Window: 32}
	for side, log := range room.Logs {
		s.Lives[side], s.Stop[side] = log.Lives(log.End)[0], log.End
	}
	return s
}

// outline is all that a window's examination goes by.
func (w *window) outline() string {
	text := fmt.Append(nil, w.From, w.To, w.Settled, w.Final, w.Ragged, w.lastNew, w.opening, w.irregular, w.stowed != nil)
	for _, items := range w.items {
		for _, it := range items {
			text = fmt.Append(text, it.Dot, it.role, it.place)
		}
	}
	return string(text)
}

func TestARelayMakesTheWindowsOfOneAligner(t *testing.T) {
	for seed := range uint64(3) {
		s := troubledStretch(t, seed)
		from, _, err := s.Begin()
		expect.Check(err)
		var aligners [2]*aligner
		for i := range aligners {
			aligners[i], err = newAligner(s, from)
			expect.Check(err)
		}
		r, runners := &relay{aligner: aligners[1], cores: 32}, map[*aligner]bool{}
		for final := false; !final; runners[r.aligner] = true {
			want, err := aligners[0].next()
			expect.Check(err)
			got, err := r.next()
			expect.Check(err)
			if final = want.Final; got.outline() != want.outline() {
				t.Fatalf("seed %d: got the window\n%s\nwant\n%s", seed, got.outline(), want.outline())
			}
		}
		if r.running.Wait(); len(runners) < 6 {
			t.Errorf("seed %d: only %d aligners took part", seed, len(runners))
		}
	}
}
