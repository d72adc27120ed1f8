package liveness

import (
	"slices"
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
	grown   []uint64 // the epochs of the runs that have changed
	reads   int
}

func (r *stillRooms) Changed(protocol.Cursor) ([]string, protocol.Cursor, error) {
	return slices.Clone(r.changed), protocol.Cursor{Life: 1}, nil
}

func (r *stillRooms) Holding(string, *string) (protocol.Holding, error) {
	r.reads++
	return r.held, nil
}

func (r *stillRooms) MayHaveChanged(_ string, _ protocol.Cursor, isChosen func(string, uint64) bool) bool {
	return slices.ContainsFunc(r.grown, func(epoch uint64) bool { return isChosen("a", epoch) })
}

func TestARoomWithASealIsReadAgainOnlyForThatRunsRecords(t *testing.T) {
	sealed, open := protocol.Claim{Epoch: 1, Tag: 1, Sealed: true}, protocol.Claim{Epoch: 2, Tag: 2, Session: protocol.Session{1}}
	rooms := &stillRooms{held: protocol.Holding{Logs: []protocol.Log{{Replica: "a", Runs: []protocol.Run{{Claim: sealed}, {Claim: open}}}}}, changed: []string{"r"}}
	s, m := newSilence(rooms)
	Check(s.review(m, "r"))
	for epoch, wantReads := range map[uint64]int{1: 1, 2: 0} {
		rooms.grown, rooms.reads = []uint64{epoch}, 0
		Check(s.reviewStale(t.Context(), m, nil, false))
		Equal(t, "reads", rooms.reads, wantReads)
	}
}

func newSilence(rooms Rooms) (*Silence, *cluster.Map) {
	gate := schedule.New(func() schedule.Load { return schedule.Load{} }).Reading(schedule.Repair)
	s := NewSilence(SilenceOptions{Name: "n", Rooms: rooms, Gate: gate})
	s.isWatching = true
	return s, &cluster.Map{Copies: 1, Nodes: []cluster.Node{{Name: "n", State: cluster.Active}}}
}

func TestASilentRoomIsReadAgainOnlyOnceItChanges(t *testing.T) {
	for isNumbered, wantReads := range map[bool]int{true: 1, false: 0} { // only records by number can outrun a silent run
		log, silences := protocol.Log{Replica: "a"}, map[protocol.Session]time.Duration{}
		for i := range byte(5) {
			claim := protocol.Claim{Epoch: uint64(i + 1), Session: protocol.Session{i + 1}, Tag: uint64(i + 1), Numbered: isNumbered}
			log.Runs, silences[claim.Session] = append(log.Runs, protocol.Run{Claim: claim}), time.Hour
		}
		rooms := &stillRooms{held: protocol.Holding{Logs: []protocol.Log{log}}}
		s, m := newSilence(rooms)
		Check(s.review(m, "r"))
		for range 10 {
			Check(s.reviewStale(t.Context(), m, silences, false))
		}
		Equal(t, "reads while it stands still", rooms.reads, 2)
		rooms.changed = []string{"r", "another"}
		Check(s.reviewStale(t.Context(), m, silences, false))
		Equal(t, "reads for a change", rooms.reads-2, wantReads)
	}
}

func TestUsualClaimsAreCountedWithNoRead(t *testing.T) {
	session, id := protocol.Session{1}, protocol.LogID{Room: "r", Replica: "a"}
	open := protocol.Claim{Epoch: 2, Tag: 2, Session: session}
	rooms := &stillRooms{held: protocol.Holding{Logs: []protocol.Log{{Replica: "a", Runs: []protocol.Run{{Claim: open}}}}}}
	s, m := newSilence(rooms)
	for _, c := range []protocol.Claim{{Epoch: 1, Tag: 1, Session: session}, {Epoch: 1, Restored: 1}, {Epoch: 1, End: 1, Closed: true}, open} {
		s.NoteClaims([]protocol.LogClaim{{Log: id, Claim: c}}, true)
		Check(s.reviewRooms(t.Context(), m, false))
		Check(s.reviewStale(t.Context(), m, nil, false))
	}
	Equal(t, "reads, and open runs", []int{rooms.reads, s.holders[session].runs}, []int{0, 1})
	Check(s.reviewStale(t.Context(), m, map[protocol.Session]time.Duration{session: time.Hour}, false))
	Equal(t, "the silent logs", s.holders[session].silentLogs, map[string][]string{"r": {"a"}})
}
