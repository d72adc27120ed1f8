package faultsim

import (
	"context"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/membership"
	"example.com/splitpoint/internal/cluster/wire"
)

// administer repeats a change of the map until it is made.
func (s *spell) administer(change func(context.Context, *wire.Client) (*cluster.Map, error)) *cluster.Map {
	admin := s.connect(adminMachine)
	defer admin.Close()
	ctx, cancel := context.WithTimeout(s.ctx, mostRecovery)
	defer cancel()
	for {
		m, err := change(ctx, admin.Wire())
		if err == nil {
			s.note("the map is at version %d", m.Version)
			return m
		}
		if wait.For(ctx, time.Second) != nil {
			s.violate(liveness, "%s: the change can't be made: %v", s.name, err)
			return admin.Map()
		}
	}
}

// apply is administer for an edit. It may be refused only if it would itself give up the zones.
func (s *spell) apply(edit membership.Edit, by func(context.Context, *wire.Client, membership.Edit) (*cluster.Map, error)) *cluster.Map {
	return s.administer(func(ctx context.Context, admin *wire.Client) (*cluster.Map, error) {
		givesUp := false
		m, err := by(ctx, admin, func(next *cluster.Map) error {
			err := edit(next)
			givesUp = s.zoned() && min(next.Copies, activeZones(next)) < zoneCount
			return err
		})
		if givesUp && errors.Is(err, membership.ErrGivesUpZones) {
			s.note("the change is refused: %v", err)
			return admin.View().Map(), nil
		}
		return m, err
	})
}

func activeZones(m *cluster.Map) int {
	zones := map[string]bool{}
	for _, node := range m.Nodes {
		if node.State == cluster.Active {
			zones[node.Zone] = true
		}
	}
	return len(zones)
}

func (s *spell) waiting(reasons []string) { s.detail("the admin waits: %v", reasons) }

func (s *spell) move(edit membership.Edit) *cluster.Map {
	return s.apply(edit, func(ctx context.Context, admin *wire.Client, edit membership.Edit) (*cluster.Map, error) {
		return membership.Move(ctx, admin, edit, s.waiting)
	})
}

func (s *spell) change(edit membership.Edit) *cluster.Map { return s.apply(edit, membership.Change) }

func (s *spell) addNode() { s.addNodeNamed(nodeName(s.nodes)) }

func (s *spell) addNodeNamed(name string) {
	config := Must(s.adminFile.Authority.Issue(name, cluster.RoleNode, s.adminFile.Map))
	s.addHost(config.WithMap(s.move(membership.Add(cluster.Node{Name: name, Addr: name + ":1", Zone: s.zoneOf(name), Credential: config.ID}))))
}

// drainNode then gives the node its rooms back, or removes it.
func (s *spell) drainNode() {
	h := s.everyHost()[s.random.IntN(s.nodes)]
	s.note("%s is to be drained", h.name)
	node, _ := s.move(membership.SetState(h.name, cluster.Draining)).Node(h.name)
	if s.chance() {
		s.until(func() { s.move(membership.SetState(h.name, cluster.Active)) })
	} else {
		s.locked(func() { s.spareless = len(s.hosts) == 3 && h.name != nodeName(s.victim) })
		h.retireIfOutOf(s.move(membership.Remove(node)))
	}
}

func (h *host) retireIfOutOf(m *cluster.Map) bool {
	_, stays := m.Node(h.name)
	if !stays {
		h.retire()
	}
	return !stays
}

// loseNode then replaces the node, or does without it.
func (s *spell) loseNode() {
	h := s.host
	resume := s.swapDisk(vfs.NewCrashableMem(), false)
	time.Sleep(s.lasts)
	node, _ := s.adminFile.Map.Node(h.name)
	if s.chance() && h.retireIfOutOf(s.change(membership.RemoveLost(node))) {
		s.locked(func() { s.removedAsLost = true })
		return
	}
	config := Must(s.adminFile.Authority.Issue(h.name, cluster.RoleNode, s.adminFile.Map))
	m := s.change(membership.Replace(node, node.Addr, config.ID))
	s.mu.Lock()
	h.config, h.vote = config.WithMap(m), nil
	s.mu.Unlock()
	resume()
}
