package membership

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
)

func hearingAll(cluster.Node, *protocol.NodeStatus) {}

func (s *standIns) takeOverN0() {
	s.healAfter(time.Minute)
	Must(Change(s.ctx, s.admin, func(m *cluster.Map) error { m.Nodes = Must(m.WithAbsent("n0")).Nodes; return nil }))
}

func (s *standIns) removeLost(name string) (*cluster.Map, error) {
	a := Admin{Nodes: s.admin, GivesUpZones: true}
	return a.Change(s.ctx, a.PlanLoss(s.ctx, s.node(name)))
}

func TestAnAbsentNodeGetsItsRoomsBackWhenAllAreUp(t *testing.T) {
	for name, c := range map[string]struct {
		happen func(*standIns)
		absent string
	}{
		"another is down":          {func(s *standIns) { s.stop["n2"]() }, "n0"},
		"healing is off":           {func(s *standIns) { s.healAfter(0) }, ""},
		"no node is left to spare": {func(s *standIns) { Check(s.move(SetCopies(6))) }, ""},
	} {
		withStandIns(t, 6, func(_ cluster.Node, status *protocol.NodeStatus) {
			status.Silences = map[string]time.Duration{"n0": time.Second}
		}, func(s *standIns) {
			s.takeOverN0()
			c.happen(s)
			absent, _ := s.look()
			Equal(t, "absent when "+name, absent, c.absent)
		})
	}
}

func TestReadersDoWithoutAnotherNodeBesideOneThatIsAbsentOrDrained(t *testing.T) {
	for nodes := 4; nodes <= 7; nodes++ {
		for _, retire := range []func(*standIns){(*standIns).takeOverN0, func(s *standIns) { Check(s.move(Drain("n0"))) }} {
			withStandIns(t, nodes, hearingAll, func(s *standIns) {
				retire(s)
				m := s.admin.View().Map()
				Equal(t, fmt.Sprint("two of ", nodes, " could save alone"), m.MaySave(cluster.Among(protocol.Candidates(m, 0), "n0", "n1")), false)
			})
		}
	}
}

func TestADrainedNodeIsASpareAgainWhenTwoAreLeftActive(t *testing.T) {
	withStandIns(t, 4, hearingAll, func(s *standIns) {
		Check(s.move(Drain("n0")))
		s.stop["n1"]()
		Equal(t, "the nodes that may save", len(protocol.Candidates(Must(s.removeLost("n1")), 0)), 3)
	})
}

func TestALossIsNotedUnlessTheNodesRoomsAreSeenElsewhere(t *testing.T) {
	for _, c := range []struct{ absent, settled, noted bool }{{true, true, false}, {true, false, true}, {false, true, true}} {
		withStandIns(t, 6, func(self cluster.Node, status *protocol.NodeStatus) { status.Settled = c.settled || self.Name != "n4" }, func(s *standIns) {
			if c.absent {
				s.takeOverN0()
			}
			s.stop["n0"]()
			s.stop["n2"]()
			Equal(t, fmt.Sprintf("%+v", c), Must(s.removeLost("n0")).Lost > 0, c.noted)
		})
	}
}

func TestAChangeDropsTheMarksThatTheNodesHaveMadeUpFor(t *testing.T) {
	withStandIns(t, 7, hearingAll, func(s *standIns) {
		s.putInZones("aabbccc")
		Must(Change(s.ctx, s.admin, func(m *cluster.Map) error { m.Lost, m.Unspread = 2, true; return nil }))
		s.stop["n0"]()
		s.stop["n1"]()
		Equal(t, "a drain beside a dead zone", s.move(Drain("n6")), nil)
		m := s.admin.View().Map()
		Equal(t, "the loss that recorders are shown", m.Lost, uint64(2))
		Equal(t, "a new node needs the dead zone", m.MayHoldAlone(m.Nodes[:2], 1), false)
	})
}

func TestADrainThatCouldNotEndWaitsForTheDeadNodeFirst(t *testing.T) {
	withStandIns(t, 5, hearingAll, func(s *standIns) {
		s.putInZones("aabcd")
		s.stop["n4"]()
		ctx, stop := context.WithCancel(s.ctx)
		defer stop()
		var told string
		_, _ = Move(ctx, s.admin, Drain("n0"), func(reasons []string) { told = reasons[0]; stop() })
		Equal(t, "it names n4 in "+told, strings.Contains(told, "n4"), true)
		Equal(t, "the node's state", s.node("n0").State, cluster.Active)
	})
}

// Each layout has three zones, of which the first is lost with some of its nodes drained.
func TestALostZoneCanBeRemovedFromEveryLayout(t *testing.T) {
	for _, zones := range strings.Fields("abc aabc abbc aaabc aabbc abbcc aaaabc aaabbc aabbcc aaaaabc aaaabbc aaabbcc aabbbcc") {
		lost := strings.Count(zones, "a")
		for active := 1; active <= lost; active++ {
			withStandIns(t, len(zones), hearingAll, func(s *standIns) {
				s.putInZones(zones)
				left := cluster.Names(s.admin.View().Map().Nodes[:lost])
				for _, name := range left[active:] {
					Check(s.move(Drain(name)))
				}
				for _, name := range left {
					s.stop[name]()
				}
				for range 2 { // a node that is refused goes once the others have
					left = slices.DeleteFunc(left, func(name string) bool { _, err := s.removeLost(name); return err == nil })
				}
				Equal(t, fmt.Sprint("left of ", zones, " with ", active, " active"), len(left), 0)
			})
		}
	}
}

func TestANodeWhoseDiskIsBrokenCountsAsLost(t *testing.T) {
	withStandIns(t, 6, func(self cluster.Node, status *protocol.NodeStatus) {
		missingN0(self, status)
		status.Broken = self.Name == "n0"
	}, func(s *standIns) {
		s.healAfter(time.Minute)
		Equal(t, "it is of use", IsOfUse(s.ctx, s.admin, "n0"), false)
		Equal(t, "absent", Must(s.look()), "n0")
	})
}

func TestALossThatWouldWaitForAnAbsentNodeTakesThatOneOutToo(t *testing.T) {
	withStandIns(t, 6, missingN0, func(s *standIns) {
		s.takeOverN0()
		s.stop["n0"]()
		s.stop["n1"]()
		_, err := s.removeLost("n1")
		Equal(t, "alone it is refused", strings.Contains(fmt.Sprint(err), "while n0 is down"), true)
		both := Admin{Nodes: s.admin}.PlanLoss(s.ctx, s.node("n0"), s.node("n1"))
		Equal(t, "nodes left", len(Must(Change(s.ctx, s.admin, both)).Nodes), 4)
	})
}

func TestADrainedNodeThatHoldsUpARefillGoesWithNoLoss(t *testing.T) {
	for emptied, lossy := range map[string]bool{"n1": false, "n1 n2": true} {
		var refilling atomic.Bool
		withStandIns(t, 6, func(self cluster.Node, status *protocol.NodeStatus) {
			if refilling.Load() && strings.Contains(emptied, self.Name) {
				status.Behind, status.Ready, status.Settled = true, false, false
			}
		}, func(s *standIns) {
			Must(Change(s.ctx, s.admin, Drain("n0")))
			s.stop["n0"]()
			refilling.Store(true)
			Equal(t, "a loss is noted beside "+emptied, Must(s.removeLost("n0")).Lost > 0, lossy)
		})
	}
}

func TestNoRetentionIsLengthenedBehindAQuorumOfAnEarlierMap(t *testing.T) {
	withStandIns(t, 5, hearingAll, func(s *standIns) {
		earlier := Must(Change(s.ctx, s.admin, Drain("n4")))
		Must(Change(s.ctx, s.admin, Drain("n0")))
		unheard := []string{"n0", "n1", "n4"} // which may have missed that
		Equal(t, "they could expire by the earlier map", earlier.IsQuorum(cluster.Among(earlier.Nodes, unheard...)), true)
		for _, name := range unheard {
			s.stop[name]()
		}
		_, err := Change(s.ctx, s.admin, func(m *cluster.Map) error { m.Retention = 2 * earlier.Retention; return nil })
		Equal(t, "it is refused", errors.Is(err, ErrNoMajority), true)
		Must(Change(s.ctx, s.admin, Revoke("x")))
	})
}

func TestTwoLostNodesAreReplacedTogetherAfterAPowerCut(t *testing.T) {
	unproved := func(_ cluster.Node, status *protocol.NodeStatus) { status.Votes = false }
	withStandIns(t, 5, unproved, func(s *standIns) {
		var edits []Edit
		for _, lost := range []cluster.Node{s.node("n0"), s.node("n1")} {
			s.stop[lost.Name]()
			edits = append(edits, Replace(lost, lost.Addr, "another "+lost.Name))
		}
		_, err := Change(s.ctx, s.admin, edits[0])
		Equal(t, "one alone is refused, since the other may have a later map", errors.Is(err, ErrNoMajority), true)
		Must(Change(s.ctx, s.admin, Together(edits...)))
	})
}
