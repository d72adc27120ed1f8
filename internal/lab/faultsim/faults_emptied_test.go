package faultsim

import (
	"time"

	"example.com/splitpoint/internal/cluster"
)

// unpackBesideADeadNode leaves a change of the map on one node, which is down. Another has
// missed it, and the third starts again from the folder that it was first given.
func (s *spell) unpackBesideADeadNode() {
	hosts := s.shuffled()
	stale, emptied, dead := hosts[0], hosts[1], hosts[2]
	s.plant()
	s.awaitSaved()
	s.linger(patience)
	_, resumeStale := s.changeDuring(stale.halt(s.chance()), setRetention(cluster.DefaultRetention))
	s.locked(func() { s.raised = time.Now() })
	resumeDead, resumeEmptied := dead.halt(s.chance()), s.wipe(emptied)
	s.locked(func() { emptied.config, emptied.vote = emptied.config.WithMap(s.adminFile.Map), nil })
	if s.chance() {
		emptied.powerOff(0)()
	}
	mend := func() {}
	if s.random.IntN(4) > 0 { // or a client brings them the map
		mend = s.apart(names(stale, emptied), append([]string{readerMachine, sweeperMachine}, s.serverNames...))
	}
	resumeEmptied()
	resumeStale()
	if s.linger(patience); s.chance() {
		s.attempt(unrelatedEdit)
	}
	time.Sleep(between(s.random, shortRetention, 2*shortRetention))
	resumeDead()
	mend()
	if m := s.change(unrelatedEdit); m.Retention != cluster.DefaultRetention {
		s.violate(promise1, "the retention was raised, and is back at %v", m.Retention)
	}
	s.wipeInTurn(dead)
}

// leaveRollCallToAnEmptiedNode has a closed room split on a server that is cut off. The nodes that know that server stop during a query.
func (s *spell) leaveRollCallToAnEmptiedNode() {
	hosts, server := s.shuffled(), s.targetServer()
	setStopped := func(stopped bool) {
		s.locked(func() {
			for _, r := range s.room.replicas {
				r.close()
				r.stopped, r.server = stopped, server
			}
		})
	}
	s.locked(func() { s.room.advance(1) })
	setStopped(true)
	s.awaitSaved()
	time.Sleep(patience)
	undo := []func(){s.apart([]string{server.name}, []string{anyone}), s.apart(names(hosts[0]), names(hosts[1:]...))}
	setStopped(false)
	s.plant()
	s.wipe(hosts[0])()
	s.linger(time.Second)
	for range 4 {
		s.clients.Go(func() { s.room.look(s.room.ask) })
		s.linger(time.Second)
	}
	for _, h := range hosts[1:] {
		undo = append(undo, h.halt(s.chance()))
	}
	s.until(undo...)
}

// rollBackBesideADeadNode takes a whole volume back to before a split, whose other holder is down.
func (s *spell) rollBackBesideADeadNode() {
	s.awaitSaved()
	hosts := s.shuffled()
	s.choose(hosts[0])
	resumeThird, old := hosts[2].halt(s.chance()), s.host.drive.afterPowerCut(100)
	s.plant()
	s.awaitSaved()
	mend := s.apart([]string{s.targetServer().name}, []string{anyone})
	resumeHolder := hosts[1].halt(s.chance())
	s.swapDisk(old, false)()
	resumeThird()
	s.linger(2 * patience)
	s.readSoon(hosts)
	s.until(resumeHolder, mend)
}

// rebootAll clears every machine's memory while a split is on two nodes. One of those may come back with older data, or none.
func (s *spell) rebootAll() {
	hosts := s.shuffled()
	s.choose(hosts[0])
	old := s.host.drive.afterPowerCut(100)
	mend, resume := s.confine(hosts), func() {}
	switch s.random.IntN(3) {
	case 0:
		resume = s.swapDisk(old, true)
	case 1:
		resume = s.wipe(s.host)
	}
	s.losePower(hosts...)
	resume()
	mend()
	s.readSoon(hosts)
}
