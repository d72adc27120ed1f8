package faultsim

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/splitpoint/internal/cluster"
)

// cursorKinds have a node come back to peers that have all restarted since it last read their feeds.
var cursorKinds = []kind{
	{name: "all restart without one", strike: func(s *spell) { s.restartTheOthers(s.host.halt(s.chance())) }},
	{name: "all restart, one on an old disk", lossy: true, strike: func(s *spell) {
		old := s.host.drive.afterPowerCut(100)
		time.Sleep(between(s.random, 0, 4*time.Second))
		if s.chance() { // so that its peers have cursors of a life which that disk never had
			s.host.halt(s.chance())()
			time.Sleep(between(s.random, 0, 4*time.Second))
		}
		s.restartTheOthers(s.swapDisk(old, true))
	}},
	{name: "all restart, one on an empty disk", lossy: true, strike: func(s *spell) {
		s.restartTheOthers(s.swapDisk(vfs.NewCrashableMem(), s.chance()))
	}},
}

func newCursorsSchedule(seed uint64) *schedule {
	s := &schedule{seed: seed, serverNames: []string{"s0", "s1"}, generatedRooms: 4, sweeping: true}
	random := s.randomFor("schedule")
	s.nodes, s.memory = oneOf(random, 3, 3, 5), oneOf[int64](random, 8<<20, 16<<10)
	s.victim, s.retention = random.IntN(s.nodes), oneOf(random, cluster.DefaultRetention, cluster.DefaultRetention, cluster.DefaultRetention, shortRetention)
	for range 1 + random.IntN(2) {
		s.add(random, &cursorKinds[random.IntN(len(cursorKinds))])
	}
	if random.IntN(2) == 0 {
		s.add(random, &revocation)
	}
	for range oneOf(random, 0, 1, 2) {
		s.add(random, &kinds[random.IntN(len(kinds))])
	}
	return s
}

// restartTheOthers does so once the spell has lasted, and at times once rooms have left memory. Then the spell's node resumes.
func (s *spell) restartTheOthers(resume func()) {
	time.Sleep(s.lasts + oneOf(s.random, 0, 0, 0, 70*time.Second))
	undo := []func(){resume}
	for _, h := range s.everyHost() {
		switch {
		case h == s.host:
		case s.chance():
			undo = append(undo, h.powerOff(oneOf(s.random, 0, 50, 100)))
		default:
			undo = append(undo, h.halt(s.chance()))
		}
	}
	for _, i := range s.random.Perm(len(undo)) {
		time.Sleep(between(s.random, 0, time.Second))
		undo[i]()
	}
}
