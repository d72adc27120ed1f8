package faultsim

import (
	"context"
	"os"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/cluster/membership"
)

// aimedKinds are several faults in a row, timed to meet at a moment that chance would hardly
// find. Each has a live room, and plants a split in the records that it puts at risk.
var aimedKinds = []kind{
	{name: "clean moves", strike: (*spell).cleanMoves},
	{name: "lost tail", strike: (*spell).loseTail},
	{name: "takeover during a cut", strike: (*spell).takeOver},
	{name: "wipe during a change of map", lossy: true, once: "leaves", strike: (*spell).wipeDuringChange},
	{name: "faults during a repair", lossy: true, strike: (*spell).disturbRepair},
	{name: "wipe between two acknowledgements", lossy: true, strike: (*spell).wipeBetweenAcks},
	{name: "retention raised during a cut", lossy: true, expires: true, strike: (*spell).raiseRetention},
	{name: "faults during an expiry", lossy: true, expires: true, strike: (*spell).disturbExpiry},
	{name: "read errors", lossy: true, strike: (*spell).readErrors},
	{name: "start on a full disk", lossy: true, strike: (*spell).startFull}, // lossy only to keep wipes away: an empty node needs room
}

// patience is how long a step of an aimed fault waits for what other faults may hold up.
const patience = 3 * time.Second

func (s *spell) locked(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
}

func (s *spell) linger(most time.Duration) { time.Sleep(between(s.random, 0, most)) }

// target is the replica whose records are put at risk.
func (s *spell) target() *replica { return s.room.replicas[0] }

func (s *spell) targetServer() (on *server) {
	s.locked(func() { on = s.target().server })
	return on
}

// plant has the room's next events hold a split, as a rule. Healthy rooms must stay so too.
func (s *spell) plant() {
	s.locked(func() {
		if s.random.IntN(5) > 0 {
			s.room.bug = &bug{event: s.room.events + 1, replica: s.target(), lasts: s.chance()}
			s.note("%v misapplies event %d (it lasts: %v)", s.target(), s.room.bug.event, s.room.bug.lasts)
		}
		s.room.advance(1 + s.random.IntN(2*hotKeys))
	})
}

// awaitSaved gives the target's records some time to be acknowledged.
func (s *spell) awaitSaved() {
	ctx, cancel := context.WithTimeout(s.ctx, patience)
	defer cancel()
	_ = s.targetServer().flush(ctx) // what isn't acknowledged is at risk too
}

// ranked returns the nodes in the order in which the live room prefers them, so its homes come first.
func (s *spell) ranked() (hosts []*host) {
	s.locked(func() {
		for _, node := range s.adminFile.Map.Order(cluster.PartitionOf(s.room.name)) {
			hosts = append(hosts, s.hosts[slices.IndexFunc(s.hosts, func(h *host) bool { return h.name == node.Name })])
		}
	})
	return hosts
}

// shuffled returns two of the room's homes, and then the other nodes, in which the third home mostly comes first.
func (s *spell) shuffled() []*host {
	hosts := s.ranked()
	for _, part := range [][]*host{hosts[:3], hosts[2:]}[:1+s.random.IntN(2)] {
		s.random.Shuffle(len(part), func(i, j int) { part[i], part[j] = part[j], part[i] })
	}
	return hosts
}

func names(hosts ...*host) (machines []string) {
	for _, h := range hosts {
		machines = append(machines, h.name)
	}
	return machines
}

// apart cuts some machines off from others. What was on its way is lost, as a rule.
func (s *spell) apart(side, rest []string) (mend func()) {
	s.note("%v are apart from %v", side, rest)
	routes, drops := across(side, rest), s.random.IntN(4) > 0
	uncut := s.network.cut(routes...)
	return func() {
		if drops {
			s.network.sever(routes...)
		}
		uncut()
		s.note("%v meet %v again", side, rest)
	}
}

// confine has a split acknowledged by the first two nodes, and keeps it from the others.
func (s *spell) confine(hosts []*host) (mend func()) {
	mend = s.apart(append(names(hosts[:2]...), s.targetServer().name), names(hosts[2:]...))
	s.plant()
	s.awaitSaved()
	return mend
}

// killTarget kills the target's recorder, and returns a function that starts another.
func (s *spell) killTarget(spoolIntact bool) (restart func()) {
	server := s.targetServer()
	if !server.kill() {
		return func() {}
	}
	s.note("%s is killed (its spool is intact: %v)", server.name, spoolIntact)
	if !spoolIntact {
		Check(os.RemoveAll(server.spool))
	}
	return func() {
		s.locked(func() { s.room.sequel = oneOf(s.random, goOn, onlyOpen, onlyMembers) })
		server.restart(s.random, spoolIntact)
		if s.chance() {
			s.locked(func() {
				for _, r := range s.room.replicas {
					r.close()
					r.stopped = true
				}
			})
		}
	}
}

// ask puts the question, and at times again and again until the timeouts of the cluster's calls have passed.
func (s *spell) ask() {
	for began, lasts := time.Now(), oneOf(s.random, 0, 15*time.Second); time.Since(began) <= lasts; {
		s.linger(patience)
		s.room.look(s.room.ask)
	}
}

// choose makes a node the victim.
func (s *spell) choose(h *host) {
	s.host = h
	s.locked(func() { s.victim = slices.Index(s.hosts, h) })
}

// wipe empties a node's disk. No other node may lack data then.
func (s *spell) wipe(h *host) (resume func()) {
	s.choose(h)
	return s.swapDisk(vfs.NewCrashableMem(), s.chance())
}

// wipeInTurn does as a careful operator may: each disk goes once the cluster says that it is whole.
func (s *spell) wipeInTurn(hosts ...*host) {
	operator := s.connect(adminMachine)
	defer operator.Close()
	for _, h := range hosts {
		if s.awaitWhole(operator) {
			s.wipe(h)()
		}
	}
}

func (s *spell) cleanMoves() {
	s.awaitSaved()
	var trouble []func()
	switch s.random.IntN(4) {
	case 0:
		for _, h := range s.everyHost() {
			trouble = append(trouble, h.freeze())
		}
	case 1:
		trouble = append(trouble, s.apart([]string{s.targetServer().name}, []string{anyone}))
	case 2:
		trouble = append(trouble, s.apart([]string{s.server().name}, names(s.shuffled()[1:]...)))
	}
	if clocks := s.randomFor("clocks of " + s.room.name); clocks.IntN(4) == 0 {
		for _, server := range s.servers {
			server.clock.skew.Store(int64(between(clocks, -time.Minute, time.Minute)))
		}
		s.note("the servers' clocks are up to a minute wrong")
	}
	moves := 1 + s.random.IntN(3)
	buggy := s.random.IntN(moves + 1)
	for i := range moves + 1 {
		if i == buggy {
			s.plant()
		}
		s.locked(func() {
			if s.room.advance(s.random.IntN(3)); i < moves {
				s.target().move(s.servers[(slices.Index(s.servers, s.target().server)+1+s.random.IntN(2))%len(s.servers)])
			}
		})
		time.Sleep(time.Millisecond) // no real move takes no time
		s.linger(oneOf(s.random, 0, 100*time.Millisecond, time.Second))
	}
	s.clients.Go(func() { s.room.look(s.room.ask) })
	s.until(trouble...)
}

func (s *spell) loseTail() {
	s.awaitSaved()
	reached := s.random.IntN(4) / 3 // one copy isn't enough to be acknowledged
	mend := s.apart([]string{s.targetServer().name}, names(s.shuffled()[reached:]...))
	s.plant()
	s.linger(time.Second)
	restart := s.killTarget(false)
	s.until(mend, restart, s.ask)
}

// takeOver has one side of a cut acknowledge a split, and the next run begin on the other side.
func (s *spell) takeOver() {
	s.awaitSaved()
	hosts := s.shuffled()
	far, near := names(hosts[:2]...), names(hosts[2:]...)
	if len(near) == 1 {
		far, near = far[:1], append(near, far[1])
	}
	old := s.targetServer().name
	mendNodes, mendOld := s.apart(far, near), s.apart(far, []string{old})
	s.plant()
	s.awaitSaved()
	var mendNew func()
	if s.random.IntN(3) > 0 {
		restart := s.killTarget(s.random.IntN(4) > 0)
		mendOld()
		mendOld, mendNew = func() {}, s.apart(near, []string{old, readerMachine})
		restart()
	} else {
		to := s.server()
		mendNew = s.apart(near, []string{to.name, readerMachine})
		s.locked(func() { s.target().move(to) })
	}
	s.ask()
	s.until(mendNodes, mendOld, mendNew)
}

// wipeDuringChange leaves a split on one node only, while the map takes the room away from that one.
func (s *spell) wipeDuringChange() {
	s.awaitSaved()
	hosts := s.shuffled()
	wiped, holder := hosts[0], hosts[1]
	mend := s.confine(hosts)
	restart := s.killTarget(true)

	changed := make(chan struct{})
	edit, undo := membership.SetState(holder.name, cluster.Draining), membership.SetState(holder.name, cluster.Active)
	if s.random.IntN(4) == 0 {
		edit, undo = setCopies(oneOf(s.random, 2, 4)), setCopies(3)
	}
	admin := *s
	s.background.Go(func() { admin.move(edit); close(changed) })
	select {
	case <-changed:
	case <-time.After(patience):
	}
	s.linger(100 * time.Millisecond)
	thaw := holder.freeze()
	s.wipe(wiped)()
	mend()
	s.linger(patience)
	restart()
	s.ask()
	s.until(thaw)
	if <-changed; s.chance() {
		s.move(undo)
	}
	for range s.random.IntN(4) { // while the rooms are on their way
		s.linger(time.Second)
		s.disturb(hosts...)
	}
}

func setCopies(copies int) membership.Edit {
	return func(m *cluster.Map) error { m.Copies = copies; return nil }
}

func setRetention(retention time.Duration) membership.Edit {
	return func(m *cluster.Map) error { m.Retention = retention; return nil }
}

// disturb strikes one of some nodes with an ordinary fault.
func (s *spell) disturb(hosts ...*host) {
	other := *s
	other.host, other.lasts = oneOf(s.random, hosts...), between(s.random, 0, patience)
	if other.host == s.host && s.random.IntN(4) == 0 {
		other.until(s.wipe(s.host))
		return
	}
	k := oneOf(s.random, slices.DeleteFunc(slices.Clone(kinds), func(k kind) bool { return !k.oneNode || k.lossy || k.once != "" })...)
	s.note("%s (%s) for %v", k.name, other.host.name, other.lasts)
	k.strike(&other)
}

// disturbRepair strikes a wiped node, or the one that has the only copy, while the first refills.
func (s *spell) disturbRepair() {
	s.awaitSaved()
	hosts := s.shuffled()
	mend := s.confine(hosts)
	restart := s.killTarget(true)
	steps := []func(){s.wipe(hosts[0]), mend, restart}
	s.random.Shuffle(len(steps), func(i, j int) { steps[i], steps[j] = steps[j], steps[i] })
	for _, step := range steps {
		step()
		s.linger(oneOf(s.random, 20*time.Millisecond, time.Second))
		s.clients.Go(func() { s.room.look(s.room.ask) })
		s.disturb(hosts[:2]...)
	}
}

// wipeBetweenAcks has a node acknowledge and forget, before a second one acknowledges and is lost.
func (s *spell) wipeBetweenAcks() {
	s.awaitSaved()
	hosts := s.shuffled()
	first, second, server := hosts[0], hosts[1], []string{s.targetServer().name}
	mendRest, mendSecond := s.apart(server, names(hosts[2:]...)), s.apart(server, names(second))
	mendNodes := s.apart(names(first), names(hosts[1:]...))
	s.plant()
	s.linger(time.Second)
	mendFirst, resume := s.apart(server, names(first)), s.wipe(first)
	mendNodes()
	resume()

	operator := s.connect(adminMachine)
	defer operator.Close()
	whole := s.awaitWhole(operator)
	mendNodes = s.apart(names(second), names(slices.Delete(slices.Clone(hosts), 1, 2)...))
	mendSecond()
	s.awaitSaved()
	restart := s.killTarget(true)
	if whole {
		s.wipe(second)()
	}
	s.until(mendNodes, mendFirst, mendRest, restart, s.ask)
}

// raiseRetention leaves one home to expire by the old value, and then makes it the oldest copy.
func (s *spell) raiseRetention() {
	hosts := s.shuffled()
	s.plant()
	s.awaitSaved()
	s.linger(patience)
	mend := s.apart(names(hosts[0]), []string{anyone})
	s.change(setRetention(cluster.DefaultRetention))
	s.locked(func() { s.raised = time.Now() })
	time.Sleep(between(s.random, shortRetention, 2*shortRetention))
	mend()
	s.wipeInTurn(hosts[1:3]...)
}

// disturbExpiry strikes the homes while the room's first records, and then its split, expire.
func (s *spell) disturbExpiry() {
	hosts := s.shuffled()
	if s.chance() { // and back again, by way of a longer one
		s.change(setRetention(2 * shortRetention))
		defer s.change(setRetention(shortRetention))
	}
	s.plant()
	time.Sleep(shortRetention - time.Since(s.began))
	s.wipe(hosts[0])()
	for time.Since(s.began) < 2*shortRetention {
		s.linger(patience)
		s.disturb(hosts[:3]...)
	}
}

// readErrors spoils sectors for good, under a node that has the split and then starts again.
func (s *spell) readErrors() {
	hosts := s.shuffled()
	s.choose(hosts[0])
	mend := s.confine(hosts)
	if s.randomFor("passing read errors").IntN(3) == 0 { // on both holders, as from a storage network. That loses nothing.
		restart := s.killTarget(true)
		for _, h := range hosts[:2] {
			resume := h.halt(s.chance())
			cure := h.ail(&h.drive.badAccess)
			resume()
			time.Sleep(patience)
			cure()
			h.halt(false)()
		}
		s.until(mend, restart, s.ask)
		return
	}
	resume := s.host.halt(s.chance())
	for range 1 + s.random.IntN(3) {
		s.lose(true)
		s.note("%s can't read %v", s.host.name, s.host.drive.spoil(s.random))
	}
	s.until(resume, mend, s.awaitStart)
}

func (s *spell) startFull() {
	hosts := s.shuffled()
	s.host = hosts[0]
	mend := s.confine(hosts)
	cure := s.host.ail(&s.host.drive.full)
	s.linger(oneOf(s.random, 0, patience))
	resume := s.host.halt(s.chance())
	s.note("%s starts on a full disk", s.host.name)
	resume()
	mend()
	s.awaitStart()
	s.ask()
	cure()
	s.host.halt(s.chance())() // a store that has failed takes no writes without a restart
}

// awaitStart demands that the node comes to answer `status`, whatever its disk lacks.
func (s *spell) awaitStart() {
	operator := s.connect(adminMachine)
	defer operator.Close()
	ctx, cancel := context.WithTimeout(s.ctx, mostRecovery/2)
	defer cancel()
	for {
		health, _ := operator.Health(ctx, mostLag) // an error leaves it empty
		i := slices.IndexFunc(health.Nodes, func(n client.NodeHealth) bool { return n.Name == s.host.name })
		if len(health.Nodes) > 0 && (i < 0 || health.Nodes[i].Status != nil) {
			return
		}
		if wait.For(ctx, time.Second) != nil {
			s.violate(liveness, "%s: %s doesn't start", s.name, s.host.name)
			return
		}
	}
}
