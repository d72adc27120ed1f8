package membership

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
)

// interrupt has some nodes accept a change whose admin then dies.
func (s *standIns) interrupt(edit Edit, nodes ...string) *cluster.Map {
	base := s.admin.View().Map()
	next := Must(Admin{}.draft(base, edit))
	fallback := Must(s.admin.View().Config().Authority.PermitFrom(fallbackMap(base, next)))
	for _, name := range nodes {
		Must(s.healers[name].Voter.cast(ballot{Format: formatAt(next.Level), Version: base.Version + 1, Number: 1 << 60, Proposal: encode(next), Fallback: fallback}))
	}
	return next
}

func shorten(m *cluster.Map) error { m.Retention = 2 * time.Second; return nil }

func withUndecidedDeletion(t *testing.T, test func(s *standIns, slip *cluster.Map)) {
	withStandIns(t, 3, func(cluster.Node, *protocol.NodeStatus) {}, func(s *standIns) { test(s, s.interrupt(shorten, "n0", "n1")) })
}

func TestAnInterruptedDeletionIsShownAndAnotherChangeDropsIt(t *testing.T) {
	for _, other := range []Edit{Revoke("x"), Keep} {
		withUndecidedDeletion(t, func(s *standIns, slip *cluster.Map) {
			Equal(t, "undecided", Undecided(s.ctx, s.admin, slip.Nodes), []string{"- retention 168h0m0s", "+ retention 2s"})
			var told string
			admin := Admin{Nodes: s.admin, Met: func(changes []string, completed bool) { told = fmt.Sprint(changes, completed) }}
			m := Must(admin.Change(s.ctx, other))
			Equal(t, "the retention", m.Retention, cluster.DefaultRetention)
			Equal(t, "the new map outranks the dropped one", m.Version > slip.Version, true)
			Equal(t, "what the admin is told", told, "[- retention 168h0m0s + retention 2s] false")
			Equal(t, "undecided afterwards", len(Undecided(s.ctx, s.admin, m.Nodes)), 0)
		})
	}
}

func TestWithANodeDownOnlyItsOwnCommandDecidesAnInterruptedDeletion(t *testing.T) {
	withUndecidedDeletion(t, func(s *standIns, slip *cluster.Map) {
		s.stop["n0"]()
		_, err := Change(s.ctx, s.admin, Revoke("x"))
		Equal(t, "another is refused", errors.Is(err, ErrUndecided), true)
		Equal(t, "the map", Must(Change(s.ctx, s.admin, shorten)).Version, slip.Version)
	})
}

func TestAnInterruptedLossIsDroppedOnceItsNodeIsBack(t *testing.T) {
	withStandIns(t, 5, func(cluster.Node, *protocol.NodeStatus) {}, func(s *standIns) {
		nodes := s.admin.View().Map().Nodes
		s.interrupt(RemoveLost(nodes[0]), "n2")
		s.stop["n1"]()
		m := Must(Change(s.ctx, s.admin, RemoveLost(nodes[1])))
		Equal(t, "the nodes", cluster.Names(m.Nodes), []string{"n0", "n2", "n3", "n4"})
	})
}

func TestAnInterruptedReplacementIsDroppedOnceItsNodeIsBack(t *testing.T) {
	withStandIns(t, 3, func(cluster.Node, *protocol.NodeStatus) {}, func(s *standIns) {
		nodes := s.admin.View().Map().Nodes
		s.interrupt(Replace(nodes[0], "x:1", "x"), "n2")
		s.stop["n1"]()
		m, err := Change(s.ctx, s.admin, Replace(nodes[1], "y:1", "y"))
		Equal(t, "the error", err, nil)
		Equal(t, "the node that is back", m.Nodes[0], nodes[0])
	})
}

func TestAnAdminWhoseMoveWasDroppedMeanwhileMakesItAgain(t *testing.T) {
	withStandIns(t, 6, missingN0, func(s *standIns) {
		s.healAfter(time.Minute)
		base, once := s.admin.View().Map(), new(sync.Once)
		s.admin.View().Persist(func(chosen *cluster.Map) error {
			once.Do(func() { // while the admin is paused
				dropping := fallbackMap(base, chosen)
				Check(s.admin.View().Config().Authority.Sign(dropping))
				for _, h := range s.healers {
					Check(h.Nodes.View().Adopt(dropping.Signed()))
				}
			})
			return nil
		})
		Check(s.move(SetCopies(4)))
		Equal(t, "copies", s.admin.View().Map().Copies, 4)
	})
}

func TestAnotherCommandDropsAnInterruptedAdditionAlsoBesideADeadNode(t *testing.T) {
	withStandIns(t, 3, hearingAll, func(s *standIns) {
		s.interrupt(Add(cluster.Node{Name: "x", Addr: "x:1", Credential: "x"}), "n1", "n2")
		s.stop["n1"]()
		m, err := Change(s.ctx, s.admin, Revoke("y"))
		Equal(t, "the error", err, nil)
		Equal(t, "nodes", len(m.Nodes), 3)
	})
}

func TestAnotherCommandCompletesNoMoveThatWouldLeaveNoQuorum(t *testing.T) {
	withStandIns(t, 5, hearingAll, func(s *standIns) {
		s.interrupt(Add(cluster.Node{Name: "a", Addr: "a:1", Credential: "a"}), "n2", "n3", "n4")
		s.stop["n3"]()
		s.stop["n4"]()
		_, err := Change(s.ctx, s.admin, Revoke("y"))
		Equal(t, "it is refused", errors.Is(err, errStrands), true)
	})
}
