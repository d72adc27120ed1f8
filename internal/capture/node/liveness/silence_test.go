package liveness

import (
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/capture/node/internal/schedule"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
)

// stillRooms has the same holding for every room, and counts how often it is read.
type stillRooms struct {
	held    protocol.Holding
	changed []string
	reads   int
}

func (r *stillRooms) Changed(protocol.Cursor) ([]string, protocol.Cursor, error) {
	return r.changed, protocol.Cursor{Life: 1}, nil
}

func (r *stillRooms) Holding(string, *string) (protocol.Holding, error) {
	r.reads++
	return r.held, nil
}

func TestASilentRoomIsReadAgainOnlyOnceItChanges(t *testing.T) {
	log, silences := protocol.Log{Replica: "a"}, map[protocol.Session]time.Duration{}
	for i := range byte(5) {
		session := protocol.Session{i + 1}
		log.Runs, silences[session] = append(log.Runs, protocol.Run{Claim: protocol.Claim{Epoch: uint64(i + 1), Session: session, Tag: uint64(i + 1), End: 1}}), time.Hour
	}
	rooms := &stillRooms{held: protocol.Holding{Logs: []protocol.Log{log}}}
	s, m := NewSilence(SilenceOptions{Name: "n", Rooms: rooms, Gate: schedule.New(func() schedule.Load { return schedule.Load{} }).Reading(schedule.Repair)}), &cluster.Map{Copies: 1, Nodes: []cluster.Node{{Name: "n", State: cluster.Active}}}
	Check(s.review(m, "r"))
	for range 10 {
		Check(s.reviewStale(t.Context(), m, silences, false))
	}
	Equal(t, "reads while it stands still", rooms.reads, 2)
	rooms.changed = []string{"r", "another"}
	Check(s.reviewStale(t.Context(), m, silences, false))
	Equal(t, "reads after a change", rooms.reads, 3)
}
