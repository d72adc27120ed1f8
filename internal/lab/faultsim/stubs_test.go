package faultsim

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/recorder"
)

var stubKinds = []kind{{name: "rooms wake from their stubs", expires: true, lossy: true, strike: (*spell).wakeSleepers}}

func TestStubSchedules(t *testing.T) { runSchedules(t, firstStubs-1+*firstSeed) }

// newStubSchedule has a few ordinary faults, as the rooms are written or as they are shrunk.
func newStubSchedule(seed uint64) *schedule {
	s := &schedule{seed: seed, retention: shortRetention, serverNames: []string{"s0", "s1"}, generatedRooms: 1}
	random := s.randomFor("schedule")
	s.nodes, s.sweeping, s.memory = 3+random.IntN(4), random.IntN(2) == 0, oneOf[int64](random, 8<<20, 16<<10)
	s.victim = random.IntN(s.nodes)
	s.add(random, &stubKinds[0])
	s.faults[0].at = time.Second
	for range oneOf(random, 0, 1, 2, 4) {
		if k := &kinds[random.IntN(len(kinds))]; !k.lossy {
			s.add(random, k)
		}
	}
	for i := 1; i < len(s.faults); i++ {
		s.faults[i].at += oneOf(random, 0, 3*shortRetention/2, 2*shortRetention)
	}
	return s
}

// wakeSleepers has rooms of several runs expire whole, and load again around the time when they become stubs.
// Before that the victim may get an empty disk, or one from between those runs.
func (s *spell) wakeSleepers() {
	const rooms = 10
	load := func(g *guest, room int, from, to history.Pos) *recorder.Log {
		log := g.open(fmt.Sprint(s.room.name, "-sleeper", room), "a")
		for pos := from; pos <= to; pos++ {
			event := guestEvent(pos, 0)
			if room%2 == 0 { // its positions are automatic
				event.Pos = 0
			}
			Check(log.Append(event))
		}
		return log
	}
	disks := []*vfs.MemFS{nil, vfs.NewCrashableMem()}
	for run, ends := 0, []history.Pos{0, 4, 7, lateFrom - 1}; run+1 < len(ends); run++ {
		g := s.addGuest(fmt.Sprint("g-early", run))
		for room := range rooms {
			load(g, room, ends[run]+1, ends[run+1])
		}
		if g.flush(); run == 1 {
			disks = append(disks, s.host.drive.afterPowerCut(100))
		}
		g.leave()
	}
	time.Sleep(between(s.random, 3*shortRetention/2, 3*shortRetention))
	if disk := oneOf(s.random, disks...); disk != nil {
		time.AfterFunc(s.lasts/4, s.swapDisk(disk, true))
	}
	g := s.addGuest("g-late")
	defer g.leave()
	var edges []*edge
	for room := range rooms {
		log := load(g, room, lateFrom, lateTo)
		edges = append(edges, &edge{room: log.Room(), log: log, sent: time.Now()})
		time.Sleep(time.Second / 2)
	}
	g.flush()
	for _, e := range edges {
		if saved := e.log.Saved(); saved != lateTo {
			s.violate(promise1, "%s has woken, and is saved up to position %d in place of %d", e.room, saved, lateTo)
		}
	}
	s.checkRetained(edges)
}
