package faultsim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/splitpoint/internal/base/disk"
	. "example.com/splitpoint/internal/base/expect"
)

// kind is a kind of fault. Its strike returns once the fault is over.
type kind struct {
	name      string
	strike    func(*spell)
	oneNode   bool   // it makes at most one node faulty
	lossy     bool   // it takes data from that node
	expires   bool   // it needs a short retention
	numbered  bool   // its target gives positions
	automatic bool   // the target gives no positions
	once      string // a schedule has at most one fault with this word

	arrange func(*schedule, *rand.Rand) // if set, it makes the cluster that the fault needs
}

var kinds = []kind{
	{name: "kill", oneNode: true, strike: func(s *spell) { s.until(s.host.crash(s.random.IntN(12))) }},
	{name: "stop", oneNode: true, strike: func(s *spell) { s.until(s.host.halt(true)) }},
	{name: "power loss", oneNode: true, strike: func(s *spell) { s.losePower(s.host) }},
	{name: "power loss everywhere", strike: func(s *spell) { s.losePower(s.everyHost()...) }},
	{name: "crash loop", oneNode: true, strike: (*spell).crashLoop},
	{name: "pause", oneNode: true, strike: func(s *spell) { s.until(s.host.freeze()) }},

	{name: "cut", oneNode: true, strike: func(s *spell) { s.cutOff(s.host.name, true, true) }},
	{name: "one-way cut", oneNode: true, strike: func(s *spell) { out := s.chance(); s.cutOff(s.host.name, out, !out) }},
	{name: "cut of a recorder", strike: func(s *spell) { out := s.chance(); s.cutOff(s.server().name, out, !out || s.chance()) }},
	{name: "cut of the readers", strike: func(s *spell) { s.cutOff(oneOf(s.random, readerMachine, sweeperMachine), true, true) }},
	{name: "partition", strike: func(s *spell) { s.until(s.split(false)) }},
	{name: "reset connections", oneNode: true, strike: func(s *spell) { s.repeat(func() { s.network.reset(s.host.name) }) }},
	{name: "slow network", oneNode: true, strike: (*spell).slowNetwork},

	{name: "slow disk", oneNode: true, strike: (*spell).slowDisk},
	{name: "nearly full disk", oneNode: true, strike: func(s *spell) { s.until(s.host.ail(&s.host.drive.crowded)) }},
	{name: "full disk", oneNode: true, strike: func(s *spell) { s.breakDisk(&s.host.drive.full) }},
	{name: "failing disk", oneNode: true, strike: func(s *spell) { s.breakDisk(&s.host.drive.badAccess) }},
	{name: "failing fsync", oneNode: true, strike: func(s *spell) { s.breakDisk(&s.host.drive.badSyncs) }},
	{name: "rot", oneNode: true, lossy: true, strike: (*spell).rot},
	{name: "old disk", oneNode: true, lossy: true, strike: (*spell).oldDisk},
	{name: "empty disk", oneNode: true, lossy: true, strike: func(s *spell) { s.until(s.swapDisk(vfs.NewCrashableMem(), s.chance())) }},
	{name: "skewed clocks", oneNode: true, strike: (*spell).skewClocks},
	{name: "clock leaps past retention", oneNode: true, strike: (*spell).leap},

	{name: "recorder killed", strike: func(s *spell) { s.restartServer(s.server(), nil) }},
	{name: "recorder loses its spool", strike: (*spell).loseSpool},
	{name: "recorder loses power", strike: (*spell).tearSpool},
	{name: "log moves", strike: (*spell).moveLog},
	{name: "second writer", strike: (*spell).addTwin},
	{name: "second writer across a partition", strike: func(s *spell) { mend := s.split(true); s.addTwin(); s.until(mend) }},

	{name: "node added", oneNode: true, once: "joins", strike: (*spell).addNode},
	{name: "node drained", oneNode: true, once: "leaves", strike: (*spell).drainNode},
	{name: "node lost for good", oneNode: true, lossy: true, once: "leaves", strike: (*spell).loseNode},
}

// spell is a fault at work.
type spell struct {
	*world
	fault
	host   *host
	room   *liveRoom // an aimed fault's
	random *rand.Rand
}

func (s *spell) chance() bool { return s.random.IntN(2) == 0 }

func (s *spell) server() *server { return oneOf(s.random, s.servers...) }

func (s *spell) everyHost() []*host {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.members()
}

// until lets the spell last, and then undoes it.
func (s *spell) until(undo ...func()) {
	time.Sleep(s.lasts)
	for _, f := range undo {
		f()
	}
}

// repeat does something now and then, while the spell lasts.
func (s *spell) repeat(f func()) {
	for began := time.Now(); time.Since(began) <= s.lasts; time.Sleep(between(s.random, time.Millisecond, 3*time.Second)) {
		f()
	}
}

func (s *spell) losePower(hosts ...*host) {
	undo := []func(){oneOf(s.random, hosts...).crash(s.random.IntN(12))}
	for _, h := range hosts {
		undo = append(undo, h.powerOff(oneOf(s.random, 0, 50, 100)))
	}
	time.Sleep(s.lasts)
	for _, f := range undo {
		f()
		time.Sleep(between(s.random, 0, s.lasts/10))
	}
}

// crashLoop strikes while the node recovers.
func (s *spell) crashLoop() {
	for range 3 {
		resume := s.host.crash(s.random.IntN(40))
		if s.chance() {
			s.host.powerOff(50)()
		}
		time.Sleep(s.lasts / 3)
		resume()
	}
}

// cutOff cuts a machine off from everyone, or from some.
func (s *spell) cutOff(machine string, outward, inward bool) {
	others := []string{anyone}
	if s.chance() {
		others = slices.DeleteFunc(s.machines(), func(string) bool { return s.chance() })
	}
	var routes []route
	for _, other := range others {
		if outward {
			routes = append(routes, route{machine, other})
		}
		if inward {
			routes = append(routes, route{other, machine})
		}
	}
	s.note("cut %v", routes)
	s.until(s.network.cut(routes...))
}

// split parts the machines in two, perhaps with a server on each side for certain.
func (s *spell) split(betweenServers bool) (mend func()) {
	var side, rest []string
	for _, machine := range s.machines() {
		onSide := s.chance()
		if i := slices.IndexFunc(s.servers, func(server *server) bool { return server.name == machine }); i >= 0 && betweenServers {
			onSide = i == 0
		}
		if onSide {
			side = append(side, machine)
		} else {
			rest = append(rest, machine)
		}
	}
	s.note("%v are apart from %v", side, rest)
	return s.network.cut(across(side, rest)...)
}

func (s *spell) slowNetwork() {
	by := oneOf(s.random, 30*time.Millisecond, 300*time.Millisecond, 2*time.Second)
	s.network.slow(s.host.name, by)
	s.until(func() { s.network.slow(s.host.name, -by) })
}

func (s *spell) slowDisk() {
	d, by := s.host.drive, oneOf(s.random, 100*time.Millisecond, 2*time.Second, 0)
	if by == 0 {
		s.until(s.host.ail(&d.hanging))
		return
	}
	d.change(func() { d.slowness += by })
	s.until(func() { d.change(func() { d.slowness -= by }) })
}

// breakDisk ends with a restart, without which a store that has failed takes no writes.
func (s *spell) breakDisk(ailment *int) {
	s.until(s.host.ail(ailment), func() { s.host.halt(s.chance())() })
}

func (s *spell) rot() {
	s.repeat(func() {
		s.lose(true)
		s.note("a bit flips in %s", s.host.drive.rot(s.random, oneOf(s.random, "wal", "blocks", "blocks", "index")))
		if s.chance() {
			s.host.halt(s.chance())()
		}
	})
}

func (s *spell) oldDisk() {
	old := s.host.drive.afterPowerCut(100)
	time.Sleep(between(s.random, 0, 8*time.Second))
	// The whole machine may go back only where its peers stay up, to tell it so.
	s.until(s.swapDisk(old, !s.oneFaulty || s.chance()))
}

// swapDisk gives the victim other data. The files beside its data folder may stay.
func (s *spell) swapDisk(fs *vfs.MemFS, onlyData bool) (resume func()) {
	resume = s.host.halt(false)
	s.lose(false)
	current := s.host.drive.afterPowerCut(100)
	if _, err := current.Stat(wearFile); err == nil && onlyData {
		Check(vfs.CopyAcrossFS(current, wearFile, fs, wearFile))
		Check(disk.SyncDir(fs, "."))
	}
	s.host.drive.swap(fs)
	s.host.drive.change(func() { s.host.drive.unreadable = nil })
	s.note("%s has another disk (only its data: %v)", s.host.name, onlyData)
	return resume
}

func (s *spell) skewClocks() {
	s.host.clock.skew.Store(int64(between(s.random, -s.mostSkew(), s.mostSkew())))
	s.server().clock.skew.Store(int64(between(s.random, -1000*time.Hour, 1000*time.Hour)))
}

func (s *spell) leap() {
	by := int64(oneOf(s.random, 2*s.retention, -2*s.retention))
	s.host.clock.leap.Add(by)
	s.until(func() { s.host.clock.leap.Add(-by) })
}
