package faultsim

import (
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/debug/sweep"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/reducer/kv"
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
	s := &schedule{seed: seed, serverNames: []string{"s0", "s1"}, generatedRooms: 4, sweeping: true, sweepersRestart: true}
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

// newStreamSchedule takes a plain, a runs' or a cursors' schedule, and has its sweeper visit only the rooms that aren't calm.
func newStreamSchedule(seed uint64) *schedule {
	firsts := []uint64{1, firstRuns, firstCursors}
	s := newSchedule(seed - firstStream + firsts[seed%uint64(len(firsts))])
	s.seed, s.sweeping, s.streaming = seed, true, true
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

// sweepInLives has a new sweeper take the last one's place now and then.
func (w *world) sweepInLives() {
	for random := w.randomFor("sweepers"); w.ctx.Err() == nil; {
		life, end := context.WithTimeout(w.ctx, between(random, time.Second, 12*time.Second))
		w.sweepUntil(life)
		end()
		_ = wait.For(w.ctx, between(random, 0, 3*time.Second))
	}
}

// checkListed demands that the sweepers list each room in which one that begins afresh finds a split.
func (w *world) checkListed() {
	nodes := w.connect(readerMachine)
	defer nodes.Close()
	for _, r := range w.rooms {
		for began := time.Now(); w.splitIsUnlisted(nodes, r.name); time.Sleep(time.Second) {
			if time.Since(began) > 30*time.Second {
				w.violate(liveness, "the sweepers don't list the split of %s", r.name)
				break
			}
		}
	}
}

func (w *world) splitIsUnlisted(nodes *client.Client, room string) bool {
	examiner := visit.NewSweeper(nodes, nil, kv.Reducer{})
	examiner.Pace = pace
	swept, _ := examiner.Sweep(w.ctx, room) // other checkers see that it can be read
	listed, _ := sweep.Survey(w.ctx, nodes.Wire(), room)
	return len(swept.Splits) > 0 && len(listed.Splits) == 0
}
