package faultsim

import (
	"slices"
	"time"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/cluster/membership"
	"example.com/splitpoint/internal/cluster/protocol"
)

// healingKinds have the cluster get over a fault that lasts, and then lean on that.
var healingKinds = []kind{
	{name: "fault beside a silent node", strike: (*spell).outlastSilence},
	{name: "fault beside a refill", strike: (*spell).voteWhileRefilling},
	{name: "node removed beside a dead zone", once: "leaves", strike: (*spell).removeBesideADeadZone},
}

// newHealingSchedule has one of those. Where it has no other fault, nothing may be refused or delayed.
func newHealingSchedule(seed uint64) *schedule {
	s := &schedule{seed: seed, retention: cluster.DefaultRetention, healAfter: 3 * time.Second, serverNames: []string{"s0", "s1"}, generatedRooms: 4}
	random := s.randomFor("schedule")
	s.nodes, s.oneFaulty, s.sweeping = oneOf(random, 6, 6, 7, 9), random.IntN(2) == 0, random.IntN(2) == 0
	s.victim, s.memory = random.IntN(s.nodes), oneOf[int64](random, 8<<20, 16<<10)
	s.add(random, &healingKinds[seed%uint64(len(healingKinds))])
	s.faults[0].node, s.faults[0].at, s.faults[0].lasts = s.victim, time.Second+s.faults[0].at/3, between(random, 2*time.Second, 8*time.Second)
	for i := random.IntN(5); i >= 0 && !s.oneFaulty; i-- {
		s.add(random, &kinds[random.IntN(len(kinds))])
	}
	return s
}

func (s *spell) silence(h *host) (undo func()) {
	return oneOf(s.random, h.freeze, func() func() { return h.halt(false) }, func() func() { return h.powerOff(50) })()
}

func (s *spell) hostElsewhere() *host {
	return oneOf(s.random, slices.DeleteFunc(s.everyHost(), func(h *host) bool { return s.zoneOf(h.name) == s.zoneOf(s.host.name) })...)
}

// awaitStatuses reports whether something comes to hold. It must, unless there are other faults.
func (s *spell) awaitStatuses(what string, nodes []cluster.Node, holds func(*cluster.Map, *protocol.NodeStatus) bool) bool {
	operator := s.connect(adminMachine)
	defer operator.Close()
	for began := time.Now(); time.Since(began) < mostRecovery/3; time.Sleep(50 * time.Millisecond) {
		all := true
		for _, a := range client.AskEach(s.ctx, operator, &cluster.Map{Nodes: nodes}, time.Second, protocol.Status, protocol.None{}) {
			all = all && a.Err == nil && holds(operator.Map(), &a.Reply)
		}
		if all {
			s.reach(what)
			return true
		}
	}
	if s.oneFaulty {
		s.violate(liveness, "it never happens that %s", what)
	}
	return false
}

// reach counts a stage among the faults, so that a campaign shows how often it got there.
func (s *spell) reach(stage string) {
	s.note("%s", stage)
	s.locked(func() { s.tally.Faults["("+stage+")"]++ })
}

func (s *spell) outlastSilence() {
	defer s.silence(s.host)()
	others := cluster.Without(s.adminFile.Map.Nodes, s.host.name)
	if !s.awaitStatuses("its rooms are taken over", others, func(m *cluster.Map, status *protocol.NodeStatus) bool {
		absent, _ := m.AbsentNode()
		return absent.Name == s.host.name && status.Map == m.Version && status.Settled
	}) {
		return
	}
	if s.oneFaulty {
		s.auditThirdCopies(others)
	}
	undo := s.silence(s.hostElsewhere())
	if s.oneFaulty {
		s.checkLists("an absent node and another")
	}
	s.until(undo)
	if s.chance() {
		s.emptyDiskOf(s.host)()
	}
}

// auditThirdCopies demands three, in three zones and without the silent node, once the others have compared themselves.
func (s *spell) auditThirdCopies(others []cluster.Node) {
	began := time.Now()
	s.awaitStatuses("the third copies are due", others, func(_ *cluster.Map, status *protocol.NodeStatus) bool {
		return !slices.ContainsFunc(others, func(n cluster.Node) bool { return status.Lags[n.Name] >= time.Since(began) })
	})
	hosts := slices.DeleteFunc(s.everyHost(), func(h *host) bool { return h == s.host })
	s.locked(func() { s.background.Go(s.auditOf(hosts, began, 3)) })
}

func (s *spell) voteWhileRefilling() {
	const slowness = 200 * time.Millisecond // so that the refill of a few rooms outlasts a round of repair
	d, self := s.host.drive, cluster.Among(s.adminFile.Map.Nodes, s.host.name)
	s.emptyDiskOf(s.host)()
	d.change(func() { d.slowness += slowness })
	defer d.change(func() { d.slowness -= slowness })
	var early bool
	if !s.awaitStatuses("the emptied node votes", self, func(_ *cluster.Map, status *protocol.NodeStatus) bool {
		early = !status.Ready
		return status.Votes
	}) {
		return
	}
	if early {
		s.reach("it has yet to refill")
	}
	s.until(s.silence(s.hostElsewhere()))
}

func (s *spell) removeBesideADeadZone() {
	for _, h := range s.hostsOfZone() {
		undo := s.silence(h)
		if s.oneFaulty {
			defer undo()
		} else { // another fault may need the zone back, as a refill does
			s.background.Go(func() { time.Sleep(3 * s.lasts); undo() })
		}
	}
	h := s.hostElsewhere()
	node, _ := s.move(membership.SetState(h.name, cluster.Draining)).Node(h.name)
	h.retireIfOutOf(s.move(membership.Remove(node)))
}
