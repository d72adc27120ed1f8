package faultsim

import (
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/membership"
	"example.com/splitpoint/internal/debug/sweep"
)

// outageKinds strike the victim's whole zone.
var outageKinds = []kind{
	{name: "zone killed", strike: inZone(func(_ *spell, h *host) func() { return h.halt(false) })},
	{name: "zone dark", strike: inZone(func(s *spell, h *host) func() { return h.powerOff(oneOf(s.random, 0, 50, 100)) })},
	{name: "zone paused", strike: inZone(func(_ *spell, h *host) func() { return h.freeze() })},
	{name: "zone cut off", strike: (*spell).cutZoneOff},
	{name: "zone loses its disks", lossy: true, strike: inZone((*spell).emptyDiskOf)},
}

var revocation = kind{name: "credential revoked", strike: func(s *spell) { s.change(membership.Revoke("nobody's")) }}

// newOutageSchedule has long faults of one zone. In most schedules no other zone has any, and then nothing may be refused or delayed.
func newOutageSchedule(seed uint64) *schedule {
	s := &schedule{seed: seed, retention: cluster.DefaultRetention, serverNames: []string{"s0", "s1"}, generatedRooms: 3}
	random := s.randomFor("schedule")
	s.nodes, s.copies = oneOf(random, 6, 6, 6, 7, 9), oneOf(random, 3, 3, 4)
	s.oneFaulty, s.sweeping = random.IntN(3) > 0, random.IntN(2) == 0
	s.victim, s.memory = random.IntN(s.nodes), oneOf[int64](random, 8<<20, 16<<10)
	for i := range 1 + random.IntN(2) {
		s.add(random, &outageKinds[random.IntN(len(outageKinds))])
		s.faults[i].at /= 2
		s.faults[i].lasts = between(random, time.Second, workTime)
	}
	if random.IntN(3) == 0 {
		s.add(random, &revocation)
	}
	for range oneOf(random, 0, 1, 2, 4) {
		if k := &kinds[random.IntN(len(kinds))]; k.oneNode || !s.oneFaulty {
			s.add(random, k)
		}
	}
	return s
}

// checkLists demands answers of `rooms` and `splits` while a zone is down.
func (w *world) checkLists(lost string) {
	nodes := w.connect(readerMachine)
	defer nodes.Close()
	for _, err := range nodes.Rooms(w.ctx) {
		if err != nil {
			w.violate(liveness, "without %s the rooms can't be listed: %v", lost, err)
		}
	}
	if _, err := sweep.Survey(w.ctx, nodes.Wire(), ""); err != nil {
		w.violate(liveness, "without %s the splits can't be listed: %v", lost, err)
	}
}

// inZone makes a fault of one host strike all those of its zone at once.
func inZone(strike func(*spell, *host) (undo func())) func(*spell) {
	return func(s *spell) {
		var undo []func()
		for _, h := range s.hostsOfZone() {
			undo = append(undo, strike(s, h))
		}
		s.until(undo...)
	}
}

func (s *spell) emptyDiskOf(h *host) (resume func()) {
	there := *s
	there.host = h
	return there.swapDisk(vfs.NewCrashableMem(), s.chance())
}

// cutZoneOff leaves the zone's nodes in touch with each other.
func (s *spell) cutZoneOff() {
	var zone []string
	for _, h := range s.hostsOfZone() {
		zone = append(zone, h.name)
	}
	rest := slices.DeleteFunc(s.machines(), func(machine string) bool { return slices.Contains(zone, machine) })
	s.until(s.network.cut(across(zone, rest)...))
}
