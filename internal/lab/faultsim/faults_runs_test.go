package faultsim

import (
	"maps"
	"os"
	"slices"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
)

// runKinds are aimed at the ways in which one log comes to have many runs.
var runKinds = []kind{
	{name: "short and empty runs", expires: true, strike: (*spell).churn},
	{name: "writer returns after the retention", expires: true, numbered: true, strike: (*spell).leaveAndReturn},
	{name: "unheard run before empty ones", strike: (*spell).goUnheard},
	{name: "second kill", strike: (*spell).killTwice},
	{name: "damaged spool", strike: (*spell).damageSpool},
}

// newRunsSchedule has one of those, and a few ordinary faults around it.
func newRunsSchedule(seed uint64) *schedule {
	s := &schedule{seed: seed, retention: cluster.DefaultRetention, serverNames: []string{"s0", "s1", "s2"}, generatedRooms: 1}
	random := s.randomFor("schedule")
	s.nodes, s.sweeping, s.memory = 3+random.IntN(3), random.IntN(2) == 0, oneOf[int64](random, 8<<20, 16<<10)
	s.victim = random.IntN(s.nodes)
	aimed := &runKinds[seed%uint64(len(runKinds))]
	if s.add(random, aimed); aimed.expires || random.IntN(10) == 0 {
		s.retention = shortRetention
	}
	s.faults[0].at = time.Second + s.faults[0].at/4
	for range oneOf(random, 0, 0, 1, 2, 4) {
		s.add(random, &kinds[random.IntN(len(kinds))])
	}
	return s
}

// elsewhere returns a server that is not the given one.
func (s *spell) elsewhere(from *server) *server {
	return s.servers[(slices.Index(s.servers, from)+1+s.random.IntN(len(s.servers)-1))%len(s.servers)]
}

// reopen ends the target's run and begins another on some server. In between it may load the room and not use it.
func (s *spell) reopen(on *server, empty bool) {
	r := s.target()
	s.locked(func() { r.close(); r.stopped, r.server = true, on })
	time.Sleep(time.Millisecond) // no real move takes no time
	if empty {
		s.locked(func() {
			if on.recorder != nil && r.open() {
				r.close()
			}
		})
		s.awaitSaved()
	}
	s.locked(func() { r.stopped = false; s.room.advance(1) })
	s.awaitSaved()
}

// churn keeps the log's runs short while they expire, and has one home do that later than the others.
func (s *spell) churn() {
	hosts := s.shuffled()
	s.plant()
	s.background.Go(func() {
		time.Sleep(shortRetention + s.lasts)
		resume := hosts[0].halt(true)
		time.Sleep(s.lasts)
		resume()
	})
	for began := time.Now(); time.Since(began) < 3*shortRetention; {
		s.reopen(s.server(), s.random.IntN(3) == 0)
		s.linger(oneOf(s.random, time.Second, patience))
	}
}

// leaveAndReturn moves the target with no close, and back into that run once all that has expired.
func (s *spell) leaveAndReturn() {
	if s.chance() { // so that the run isn't the log's first
		s.reopen(s.server(), false)
	}
	s.awaitSaved()
	first := s.targetServer()
	away := s.elsewhere(first)
	s.locked(func() {
		r := s.target()
		s.note("%v leaves %s with no close, after %d records", r, first.name, len(r.records))
		r.log, r.server = nil, away
		s.room.advance(1)
	})
	for began := time.Now(); time.Since(began) < 2*shortRetention; {
		s.linger(shortRetention / 2)
		s.reopen(away, false)
	}
	s.locked(func() { s.target().move(first) })
	s.plant()
	s.awaitSaved()
	s.ask()
}

// goUnheard has a run die before any node knows it, and its spool come after the log has gone on.
func (s *spell) goUnheard() {
	s.awaitSaved()
	cutOff := s.elsewhere(s.targetServer())
	mend := s.apart([]string{cutOff.name}, []string{anyone})
	s.locked(func() { s.target().move(cutOff) })
	s.plant()
	killed := cutOff.kill()
	time.Sleep(time.Millisecond)
	for i := range 2 + s.random.IntN(2) {
		s.reopen(s.elsewhere(cutOff), i == 0 || s.chance())
	}
	if mend(); killed {
		cutOff.restart(s.random, true)
	}
	s.ask()
}

// killTwice kills a recorder, and then the one that sends its spool, before or after it has.
func (s *spell) killTwice() {
	s.awaitSaved()
	mend := s.apart([]string{s.targetServer().name}, []string{anyone})
	s.plant()
	restart := s.killTarget(true)
	mend()
	restart()
	s.linger(oneOf(s.random, 20*time.Millisecond, patience))
	s.until(s.killTarget(true), s.ask)
}

// damageSpool flips bits in the spool that holds the split.
func (s *spell) damageSpool() {
	s.awaitSaved()
	server := s.targetServer()
	mend := s.apart([]string{server.name}, []string{anyone})
	s.plant()
	s.linger(time.Second)
	if !server.kill() {
		mend()
		return
	}
	files := server.spoolFiles()
	for _, name := range slices.Sorted(maps.Keys(files)) {
		content := files[name]
		var used []int
		for at, b := range content {
			if b != 0 {
				used = append(used, at)
			}
		}
		for range min(1+s.random.IntN(3), len(used)) {
			at := oneOf(s.random, used...)
			s.note("a bit of byte %d of the spool of %s flips", at, server.name)
			content[at] ^= 1 << s.random.IntN(8)
		}
		Check(os.WriteFile(name, content, 0o600))
	}
	s.locked(func() {
		server.torn, server.endNoted = true, true
		server.markTorn()
	})
	mend()
	server.restart(s.random, false)
	s.ask()
}
