package faultsim

import (
	"slices"
	"testing"
	"time"
)

// crowdedKinds are for schedules in which records expire, and disks have little room or none.
var crowdedKinds = []kind{
	{name: "all disks full", strike: (*spell).fillAllDisks},
	{name: "lone copies", expires: true, strike: (*spell).leaveLoneCopies},
}

func TestCrowdedSchedules(t *testing.T) { runSchedules(t, firstCrowded-1+*firstSeed) }

// newCrowdedSchedule takes an expiring schedule of another family, of which the first two are late tails and repeats.
// Its disks are so crowded that nodes gather blocks, and for a time they are full.
func newCrowdedSchedule(seed uint64) *schedule {
	const stride = 1 << 10 // among which some schedule expires
	number := seed - firstCrowded
	firsts := []uint64{firstMeeting, firstMeeting + 1, 1, firstAimed, firstRuns, firstShort}
	base := firsts[number%uint64(len(firsts))] + number%(1<<16)*stride
	if number%uint64(len(firsts)) < 2 {
		base = firsts[number%uint64(len(firsts))] + number*uint64(len(meetingKinds))
	}
	s := newSchedule(base)
	for ; !s.expiring(); s = newSchedule(base) {
		base++
	}
	random := s.randomFor("crowded")
	s.crowded, s.oneFaulty, s.memory = true, false, oneOf[int64](random, 8<<20, 16<<10, 16<<10)
	if s.add(random, &crowdedKinds[0]); random.IntN(2) == 0 { // as files come due
		s.faults[len(s.faults)-1].at += shortRetention
	}
	// A lone copy that lapses on a spare meets an open bug that has a test of its own.
	// One that another recorder then repeats gets ErrExpired, which the check of repeats takes for no excuse.
	if isRepeated := s.faults[0].kind == &meetingKinds[1]; len(s.serverNames) > 2 && s.nodes == 3 && !isRepeated {
		s.add(random, &crowdedKinds[1])
	}
	return s
}

// fillAllDisks leaves some with only their reserve gone, and others with no byte.
func (s *spell) fillAllDisks() {
	var undo []func()
	for _, h := range s.everyHost() {
		if s.chance() {
			undo = append(undo, h.ail(&h.drive.crowded))
			continue
		}
		gently := s.chance()
		undo = append(undo, h.ail(&h.drive.brimming), func() { h.halt(gently)() })
	}
	s.until(undo...)
}

// leaveLoneCopies has one node take records while the others are full, often for over a retention. That must count from the second copy.
func (s *spell) leaveLoneCopies() {
	g := s.addGuest("g-lone")
	defer g.leave()
	edges := g.beginEdges()
	var cures []func()
	for _, h := range s.everyHost() {
		if h != s.host {
			cures = append(cures, h.ail(&h.drive.crowded))
		}
	}
	time.Sleep(2 * time.Second) // until they have measured that
	for _, e := range edges {
		appendEvents(e.log, lateFrom, lateTo, 0)
	}
	time.Sleep(between(s.random, shortRetention/2, shortRetention*2))
	// A node that has joined meanwhile has room.
	edges = slices.DeleteFunc(edges, func(e *edge) bool { return e.log.Saved() >= lateFrom })
	for _, e := range edges {
		e.sent = time.Now()
	}
	for _, cure := range cures {
		cure()
	}
	g.flush()
	s.checkRetained(slices.DeleteFunc(edges, func(e *edge) bool {
		_, wasTold := g.expired.Load(e.room)
		return wasTold
	}))
}
