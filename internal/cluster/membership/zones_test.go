package membership

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
)

// putInZones gives each node the zone that its letter names.
func (s *standIns) putInZones(zones string) {
	Must(Change(s.ctx, s.admin, func(m *cluster.Map) error {
		for i := range m.Nodes {
			m.Nodes[i].Zone = zones[i : i+1]
		}
		return nil
	}))
}

func TestTheMapChangesWithoutTheLargestZoneAndNeverByItAlone(t *testing.T) {
	for _, c := range []struct {
		down []string
		want error
	}{
		{[]string{"n0", "n1", "n2"}, nil},
		{[]string{"n0", "n3"}, nil},
		{[]string{"n3", "n4"}, ErrNoMajority},
	} {
		withStandIns(t, 5, func(cluster.Node, *protocol.NodeStatus) {}, func(s *standIns) {
			s.putInZones("aaabc")
			for _, name := range c.down {
				s.stop[name]()
			}
			if _, err := Change(s.ctx, s.admin, Revoke("x")); !errors.Is(err, c.want) {
				t.Errorf("without %v: got %v, want %v", c.down, err, c.want)
			}
		})
	}
}

func TestTheMapCallsOldFactsSpreadOnlyOnceEveryNodeHasSettled(t *testing.T) {
	for name, finish := range map[string]func(*standIns) error{
		"by waiting": func(s *standIns) error { return Admin{Nodes: s.admin}.AwaitSpread(s.ctx, func([]string) {}) },
		"by a move":  func(s *standIns) error { return s.move(SetCopies(4)) },
	} {
		var roomy atomic.Bool
		withStandIns(t, 6, func(self cluster.Node, status *protocol.NodeStatus) {
			if self.Name == "n0" && !roomy.Load() {
				status.Settled, status.Failure = false, "the disk is full"
			}
		}, func(s *standIns) {
			s.putInZones("aabbcc")
			Check(s.move(SetState("n5", cluster.Draining)))
			briefly, cancel := context.WithTimeout(s.ctx, 5*time.Second)
			defer cancel()
			Equal(t, "the wait runs out", errors.Is(Admin{Nodes: s.admin}.AwaitSpread(briefly, func([]string) {}), context.DeadlineExceeded), true)
			Equal(t, "unspread beside a full node", s.admin.View().Map().Unspread, true)
			roomy.Store(true)
			Check(finish(s))
			Equal(t, "unspread, "+name, s.admin.View().Map().Unspread, false)
		})
	}
}

func TestAMoveDoesWithoutADeadZoneWhileEveryRoomKeepsTwo(t *testing.T) {
	addIn := func(zone string) func(*standIns) Edit {
		return func(*standIns) Edit {
			return Add(cluster.Node{Name: "new", Addr: "new:1", Zone: zone, Credential: "x"})
		}
	}
	for name, c := range map[string]struct {
		edit  func(*standIns) Edit
		waits bool
	}{
		"a drain":                        {func(*standIns) Edit { return SetState("n2", cluster.Draining) }, false},
		"a removal":                      {func(s *standIns) Edit { return Remove(s.node("n2")) }, false},
		"a fourth copy":                  {func(*standIns) Edit { return SetCopies(4) }, false},
		"a new node in the dead zone":    {addIn("a"), false},
		"a new node in another":          {addIn("b"), true},
		"the drain of a zone's last":     {func(*standIns) Edit { return SetState("n4", cluster.Draining) }, true},
		"two copies":                     {func(*standIns) Edit { return SetCopies(2) }, true},
		"the removal of one of the dead": {func(s *standIns) Edit { return Remove(s.node("n0")) }, true},
	} {
		withStandIns(t, 5, func(cluster.Node, *protocol.NodeStatus) {}, func(s *standIns) {
			s.putInZones("aabbc")
			Check(Admin{Nodes: s.admin}.AwaitSpread(s.ctx, func([]string) {}))
			s.stop["n0"]()
			s.stop["n1"]()
			err := s.move(c.edit(s))
			Equal(t, fmt.Sprint(name, ": ", err), []bool{errors.Is(err, context.DeadlineExceeded), err != nil}, []bool{c.waits, c.waits})
		})
	}
}
