package faultsim

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/cluster/membership"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/format/source"
)

// unrelatedEdit changes nothing that a schedule depends on.
func unrelatedEdit(m *cluster.Map) error {
	m.SealAfter = 1000 * time.Hour
	return nil
}

// command is administer for a step that needs the newest map first.
func (s *spell) command(step func(context.Context, *wire.Client) (*cluster.Map, error)) {
	s.administer(func(ctx context.Context, admin *wire.Client) (*cluster.Map, error) {
		if err := membership.Sync(ctx, admin); err != nil {
			return nil, err
		}
		return step(ctx, admin)
	})
}

// changeDuring makes a change, and undoes a fault only if that takes long: a node whose machine has restarted needs all its peers.
func (s *spell) changeDuring(undo func(), edit membership.Edit) (m *cluster.Map, undoOnce func()) {
	undoOnce = sync.OnceFunc(undo)
	if len(s.faults) > 1 {
		defer time.AfterFunc(mostRecovery/3, undoOnce).Stop()
	}
	return s.change(edit), undoOnce
}

// attempt runs a command once. It may fail.
func (s *spell) attempt(edit membership.Edit) {
	admin := s.connect(adminMachine)
	defer admin.Close()
	ctx, cancel := context.WithTimeout(s.ctx, mostRecovery)
	defer cancel()
	_, err := membership.Change(ctx, admin.Wire(), edit)
	if s.note("a change is tried: %v", err); ctx.Err() != nil {
		s.violate(liveness, "%s: a command neither ends nor fails", s.name)
	}
}

// interrupt kills a command within a few round trips of its drafting a map.
func (s *spell) interrupt(edit membership.Edit) {
	p, after := &process{machine: adminMachine}, between(s.random, 0, 4*time.Millisecond)
	admin := wire.NewClient(cluster.NewView(s.adminFile), wire.ClientOptions{Dial: s.network.dialer(p)})
	defer admin.Close()
	ctx, cancel := context.WithTimeout(s.ctx, mostRecovery)
	defer cancel()
	_, err := membership.Change(ctx, admin, func(m *cluster.Map) error {
		time.AfterFunc(after, func() { s.network.kill(p); cancel() })
		return edit(m)
	})
	if s.note("the command ends: %v", err); err != nil && p.dead.Load() {
		s.reach("a command is killed")
	}
}

// inForce reports whether some node has stored a map of which something holds.
func (s *spell) inForce(holds func(*cluster.Map) bool) (found bool) {
	s.locked(func() {
		for _, h := range s.hosts {
			found = found || holds(h.config.Map)
		}
	})
	return found
}

// interruptASlip shortens the retention, though not to a schedule's length. Unless that
// takes effect at once it never may, and healing must go on all the same.
func (s *spell) interruptASlip() {
	slipped := func(m *cluster.Map) bool { return m.Retention == mergingRetention }
	s.plant()
	s.interrupt(setRetention(mergingRetention))
	time.Sleep(time.Second)
	s.network.sever(isolating(adminMachine)...) // or a cut would deliver its last words at any later time
	time.Sleep(time.Second)
	atOnce := s.inForce(slipped)
	if s.chance() {
		s.outlastSilence()
	}
	if m := s.change(unrelatedEdit); slipped(m) && !atOnce {
		s.violate(promise1, "an interrupted command has lain in wait, and the retention is now %v", m.Retention)
	}
}

// interruptAMove has the operator then repeat the command, or take it back.
func (s *spell) interruptAMove() {
	hosts := s.shuffled()
	mend := s.confine(hosts)
	edit, undo := membership.Drain(hosts[0].name), membership.SetState(hosts[0].name, cluster.Active)
	if s.chance() {
		edit, undo = membership.SetCopies(oneOf(s.random, 2, 4)), membership.SetCopies(3)
	}
	s.interrupt(edit)
	s.disturb(hosts[1:]...)
	s.readSoon(hosts)
	if mend(); s.chance() {
		s.move(edit)
		s.interrupt(unrelatedEdit)
	}
	s.move(undo)
}

// loseADrainedNode does as `drain` and `remove --lost` do. The node may die with a split that it has yet to hand off.
func (s *spell) loseADrainedNode() {
	hosts := s.shuffled()
	h := hosts[0]
	m, mend := s.changeDuring(s.confine(hosts), membership.Drain(h.name))
	node, _ := m.Node(h.name)
	if s.chance() {
		mend()
		s.command(func(ctx context.Context, admin *wire.Client) (*cluster.Map, error) {
			return admin.View().Map(), membership.AwaitDrained(ctx, admin, h.name, s.waiting)
		})
	}
	s.linger(oneOf(s.random, 0, patience))
	s.wipe(h)
	mend()
	s.command(func(ctx context.Context, admin *wire.Client) (*cluster.Map, error) {
		return membership.Change(ctx, admin, membership.Admin{Nodes: admin}.PlanLoss(ctx, node))
	})
	h.retire()
	s.readSoon(hosts)
}

// outgrowFirstFile moves the rooms to nodes that no client's file names.
func (s *spell) outgrowFirstFile() {
	for i := range 2 + s.random.IntN(2) {
		s.addNodeNamed(nodeName(s.nodes + i))
	}
	hosts := s.shuffled()
	node, _ := s.move(membership.Drain(hosts[0].name)).Node(hosts[0].name)
	if s.chance() {
		hosts[0].retireIfOutOf(s.move(membership.Remove(node)))
	}
	s.move(membership.Drain(hosts[1].name))
	s.plant()
	s.awaitSaved()
	s.readSoon(hosts)
}

// giveUpZones tries a change that leaves rooms in two zones, and then has one zone alone with the recorders. Unless the
// operator has asked for just that, nothing may be saved in one. If so, it must lie in all once the change is undone and the cluster whole.
func (s *spell) giveUpZones() {
	last := nodeName(zoneCount - 1)
	edit, undo := membership.Drain(last), membership.SetState(last, cluster.Active)
	keepsZones := s.chance() // two copies lie in two
	if keepsZones {
		edit, undo = membership.SetCopies(2), membership.SetCopies(3)
	}
	if s.chance() {
		s.attempt(edit)
	} else {
		if !keepsZones {
			s.locked(func() { s.zonesGivenUp = time.Now() })
		}
		s.administer(func(ctx context.Context, admin *wire.Client) (*cluster.Map, error) {
			return membership.Admin{Nodes: admin, GivesUpZones: true}.Move(ctx, edit, s.waiting)
		})
	}
	s.plant()
	s.isolateZone()
	undone := s.move(undo)
	operator := s.connect(adminMachine)
	defer operator.Close()
	lacksIt := func(a client.Answer[protocol.NodeStatus]) bool { return a.Err != nil || a.Reply.Map < undone.Version }
	if !slices.ContainsFunc(client.AskEach(s.ctx, operator, undone, patience, protocol.Status, protocol.None{}), lacksIt) {
		s.locked(func() { s.zonesRegained = time.Now() })
	}
}

// readSoon looks for the target's records at once, at times with one node out of the reader's reach.
func (s *spell) readSoon(hosts []*host) {
	for range 3 {
		mend := func() {}
		if s.random.IntN(3) == 0 {
			mend = s.apart([]string{readerMachine}, names(oneOf(s.random, hosts...)))
		}
		s.room.look(func(ctx context.Context, src source.Source) { s.target().readBack(ctx, src) }, s.room.ask)
		mend()
		s.linger(time.Second)
	}
}
