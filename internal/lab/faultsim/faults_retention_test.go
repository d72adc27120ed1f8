package faultsim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/recorder"
)

// The records that come late lie between these positions.
const lateFrom, lateTo history.Pos = 11, 20

// edge is a room with one log. Its fellows are each a second younger, so that one is at the edge of retention.
type edge struct {
	room string
	log  *recorder.Log // the run that brings the late records
	sent time.Time     // from when their retention counts
}

// beginEdges saves what lies before the late records.
func (g *guest) beginEdges() (edges []*edge) {
	for i := range 10 {
		room := fmt.Sprint(g.room.name, "-edge", i)
		edges = append(edges, &edge{room: room, log: appendEvents(g.open(room, "a"), 1, lateFrom-1, 0)})
	}
	g.flush()
	return edges
}

// sendLateTails fills gaps as the records after them come due, or have gone. Some nodes get the tails first.
func (s *spell) sendLateTails() {
	first, second := s.addGuest("g0"), s.addGuest("g1")
	defer first.leave()
	defer second.leave()
	edges := first.beginEdges()
	mend := s.apart([]string{first.machine}, []string{anyone})
	for _, e := range edges {
		appendEvents(e.log, lateFrom, lateTo, 0)
		appendEvents(second.open(e.room, "a"), lateTo+1, lateTo+10, 0)
		time.Sleep(time.Second)
	}
	time.Sleep(between(s.random, shortRetention*3/4, shortRetention*5/4))
	if s.chance() {
		time.AfterFunc(2*patience, s.apart([]string{first.machine}, names(s.shuffled()[2:]...)))
	}
	for _, e := range edges {
		e.sent = time.Now()
	}
	mend()
	s.checkRetained(edges)
}

// sendRepeats gives records again as their first copies come due. Those may be on one node, which was cut off.
func (s *spell) sendRepeats() {
	first, second := s.addGuest("g0"), s.addGuest("g1")
	defer first.leave()
	defer second.leave()
	edges, mend, confined := first.beginEdges(), func() {}, s.random.IntN(3) > 0
	if confined {
		rest := slices.DeleteFunc(append(s.machines(), second.machine), func(machine string) bool { return machine == s.host.name })
		defer s.apart([]string{first.machine}, rest)()
		mend = s.apart(names(s.host), rest)
	}
	for _, e := range edges {
		appendEvents(e.log, lateFrom, lateTo, 0)
		time.Sleep(time.Second)
	}
	time.Sleep(between(s.random, shortRetention/2, shortRetention))
	sent := time.Now()
	for _, e := range edges {
		e.sent = sent
		e.log = appendEvents(second.open(e.room, "a"), lateFrom, lateTo, 0)
	}
	s.linger(2 * patience)
	mend()
	s.checkRetained(edges)
}

func TestARepeatIsKeptForAWholeRetention(t *testing.T) {
	if o := runApart(t, firstMeeting+1); len(o.Violations) > 0 {
		t.Error(o.Violations)
	}
}

// checkRetained demands the late records, once they are acknowledged, for a retention from when they were sent.
func (s *spell) checkRetained(edges []*edge) {
	s.room.look(func(ctx context.Context, src source.Source) {
		for began := time.Now(); time.Since(began) < s.retention; time.Sleep(2 * time.Second) {
			for _, e := range edges {
				e.check(ctx, s, src)
			}
		}
	})
}

func (e *edge) check(ctx context.Context, s *spell, src source.Source) {
	acked, due := e.log.Saved(), e.sent.Add(s.retention-2*s.mostSkew())
	if acked < lateFrom || time.Now().After(due) {
		return
	}
	log, saved, err := readLog(ctx, src, e.room, "a")
	if lacking, ok := errors.AsType[*source.MissingError](err); ok {
		log.Missing = append(log.Missing, lacking.Missing...)
	} else if err != nil && !errors.Is(err, source.ErrNoRoom) {
		return
	}
	unavailable := func(m source.Missing) bool { return m.Reason == source.Unavailable }
	if time.Now().After(due) || log.Tail == source.Unreachable || slices.ContainsFunc(log.Missing, unavailable) {
		return
	}
	late := slices.DeleteFunc(saved, func(r history.Record) bool { return r.Pos < lateFrom || r.Pos > acked })
	if len(late) == int(acked-lateFrom+1) {
		s.countAnswer("late records are kept")
	} else if err == nil || len(log.Missing) == 0 || slices.ContainsFunc(log.Missing, func(m source.Missing) bool { return m.From <= acked && m.To >= lateFrom }) {
		s.violate(promise1, "%s lacks records from %d to %d, which were acknowledged and have %v left: %+v, %v", e.room, lateFrom, acked, time.Until(due), log, err)
	}
}
