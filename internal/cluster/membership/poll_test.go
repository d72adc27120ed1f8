package membership

import (
	"errors"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
)

func TestAnEmptiedNodeVotesOnlyBesideAllOthersOrToDropOneThatIsDown(t *testing.T) {
	emptied := func(self cluster.Node, status *protocol.NodeStatus) { status.Votes = self.Name != "n1" }
	withStandIns(t, 3, emptied, func(s *standIns) {
		Must(Change(s.ctx, s.admin, Revoke("with all up")))
		s.stop["n0"]()
		_, err := Change(s.ctx, s.admin, Revoke("with one down"))
		Equal(t, "a change is refused", errors.Is(err, ErrNoMajority), true)
		Equal(t, "what it has left behind", len(Undecided(s.ctx, s.admin, s.admin.View().Map().Nodes)), 0)
		s.interrupt(Revoke("earlier"), "n2")
		Equal(t, "nodes left", len(Must(Change(s.ctx, s.admin, RemoveLost(s.node("n0")))).Nodes), 2)
	})
}

func TestAnEmptiedNodeOutvotesNoNodeThatStays(t *testing.T) {
	emptied := func(self cluster.Node, status *protocol.NodeStatus) { status.Votes = self.Name != "n2" }
	withStandIns(t, 5, emptied, func(s *standIns) {
		s.stop["n0"]()
		s.stop["n1"]()
		_, err := Change(s.ctx, s.admin, RemoveLost(s.node("n0")))
		Equal(t, "dropping only one is refused", errors.Is(err, ErrNoMajority), true)
		both := Admin{Nodes: s.admin}.PlanLoss(s.ctx, s.node("n0"), s.node("n1"))
		Equal(t, "nodes left", len(Must(Change(s.ctx, s.admin, both)).Nodes), 3)
	})
}
