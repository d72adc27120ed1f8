package membership

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
)

func (s *standIns) healAfter(silence time.Duration) {
	Must(Change(s.ctx, s.admin, func(m *cluster.Map) error { m.HealAfter = silence; return nil }))
}

// look has n5 look once, and returns the node that is then absent.
func (s *standIns) look() (string, error) {
	h := s.healers["n5"]
	err := h.look(s.ctx, h.Nodes.View().Map())
	absent, _ := h.Nodes.View().Map().AbsentNode()
	return absent.Name, err
}

func missingN0(_ cluster.Node, status *protocol.NodeStatus) {
	status.Silences = map[string]time.Duration{"n0": time.Hour}
	status.Disk = &protocol.Disk{Held: 100e6, Left: 200e6}
}

func TestOnlyOneLongSilentNodeIsHealedAndOnlyIfTheOthersCanTakeItsRooms(t *testing.T) {
	for name, c := range map[string]struct {
		ail             func(node string, status *protocol.NodeStatus)
		happen          func(*standIns)
		absent, because string
	}{
		"all is well": {absent: "n0"},
		"only one node has missed it": {ail: func(node string, status *protocol.NodeStatus) {
			if node != "n5" {
				status.Silences["n0"] = time.Second
			}
		}},
		"its zone is down":     {happen: func(s *standIns) { s.stop["n1"]() }, because: "others are down too: n1"},
		"healing is off":       {happen: func(s *standIns) { s.healAfter(0) }},
		"an admin is at work":  {happen: func(s *standIns) { Check(s.move(SetState("n2", cluster.Draining))) }, because: "an admin has drained"},
		"a move is unfinished": {ail: func(node string, status *protocol.NodeStatus) { status.Settled = node != "n2" }, because: "n2 is still fetching"},
		"there is no room":     {ail: func(_ string, status *protocol.NodeStatus) { status.Disk.Left = 90e6 }, because: "node n1 needs about"},
	} {
		withStandIns(t, 6, func(self cluster.Node, status *protocol.NodeStatus) {
			if missingN0(self, status); c.ail != nil {
				c.ail(self.Name, status)
			}
		}, func(s *standIns) {
			s.putInZones("aabbcc")
			s.healAfter(time.Minute)
			if s.stop["n0"](); c.happen != nil {
				c.happen(s)
			}
			absent, err := s.look()
			Equal(t, name+": absent", absent, c.absent)
			if (err == nil) != (c.because == "") || !strings.Contains(fmt.Sprint(err), c.because) {
				t.Errorf("%s: got %v, want %q", name, err, c.because)
			}
		})
	}
}

func TestAnAdminsChangeOutranksAllThatAPermitHasSigned(t *testing.T) {
	withStandIns(t, 6, missingN0, func(s *standIns) {
		s.healAfter(time.Minute)
		permit := s.healers["n5"].Voter.heldPermit()
		s.healAfter(0) // in the same millisecond
		Equal(t, "it outranks", s.admin.View().Map().Version > permit.After+uint64(len(permit.Signatures)), true)
	})
}

func TestAReturnUndoesAHealingButNotADrain(t *testing.T) {
	for absent, want := range map[bool]cluster.State{true: cluster.Active, false: cluster.Draining} {
		withStandIns(t, 6, func(_ cluster.Node, status *protocol.NodeStatus) {
			status.Silences = map[string]time.Duration{"n0": time.Second}
		}, func(s *standIns) {
			s.healAfter(time.Minute)
			Must(Change(s.ctx, s.admin, func(m *cluster.Map) error { m.Nodes[0].State, m.Nodes[0].Absent = cluster.Draining, absent; return nil }))
			Must(s.look())
			Check(Sync(s.ctx, s.admin))
			Equal(t, "state", s.node("n0").State, want)
		})
	}
}

func TestANodeKeepsItsPermitOrGetsItFromAPeer(t *testing.T) {
	withStandIns(t, 6, missingN0, func(s *standIns) {
		s.healAfter(time.Minute)
		var saved []byte
		h, save := *s.healers["n5"], func(vote []byte) error { saved = vote; return nil }
		view := h.Nodes.View()
		h.Voter = Must(NewVoter(view, nil, save))
		h.fetchPermit(s.ctx, view.Map())
		Equal(t, "it has one after a restart", Must(NewVoter(view, saved, save)).heldPermit().Covers(view.Map()), true)
	})
}

func TestANodeCanNeitherSlipAnAdminAChangeNorOutbidItForGood(t *testing.T) {
	withStandIns(t, 6, missingN0, func(s *standIns) {
		s.healAfter(time.Minute)
		m := s.admin.View().Map()
		next := Must(m.WithAbsent("n0"))
		next.Retention = time.Second
		for _, b := range []ballot{{Number: 1 << 40, Proposal: encode(next)}, {Number: 1<<64 - 1}} {
			b.Format, b.Version = formatAt(m.Level), m.Version+1
			_, err := s.healers["n5"].Nodes.Peer("n1").Call(s.ctx, castVote, encode(b))
			Equal(t, "denied", errors.Is(err, wire.ErrDenied), true)
		}
	})
}

func TestAnInterruptedChangeDoesNotStopHealing(t *testing.T) {
	for name, c := range map[string]struct {
		edit      Edit
		completed bool
	}{"a revocation": {Revoke("x"), true}, "a deletion": {shorten, false}, "a drain": {Drain("n2"), false}} {
		withStandIns(t, 6, missingN0, func(s *standIns) {
			s.putInZones("aabbcc")
			s.healAfter(time.Minute)
			want := s.admin.View().Map()
			if slip := s.interrupt(c.edit, "n1", "n2", "n3", "n4"); c.completed {
				want = slip
			}
			s.stop["n0"]()
			Must(s.look()) // which decides the change
			Equal(t, name+": absent", Must(s.look()), "n0")
			Check(Sync(s.ctx, s.admin))
			Equal(t, name+": other changes", len(Must(s.admin.View().Map().WithAbsent("")).ChangesSince(want)), 0)
		})
	}
}

func TestAnAdminsProposalLeavesAFallbackThatNoReaderIsShown(t *testing.T) {
	withStandIns(t, 6, missingN0, func(s *standIns) {
		s.healAfter(time.Minute)
		s.stop["n4"]()
		s.stop["n5"]() // so that n1 is needed
		Must(Change(s.ctx, s.admin, shorten))
		Equal(t, "a node has one", s.healers["n1"].Voter.shown.Load().Fallback != nil, true)
		shown := Must(decode[vote](Must(s.admin.Peer("n1").Call(s.ctx, getVote, nil))))
		Equal(t, "it is shown", shown.Fallback != nil, false)
	})
}

func TestAHealerGivesUpNoNode(t *testing.T) {
	withStandIns(t, 6, missingN0, func(s *standIns) {
		s.healAfter(time.Minute)
		s.interrupt(RemoveLost(s.node("n0")), "n2", "n3", "n4", "n5")
		s.stop["n0"]()
		Must(s.look()) // which drops the change
		Equal(t, "absent", Must(s.look()), "n0")
	})
}

func TestNoNodeIsGivenTheFallbackOfItsOwnRemoval(t *testing.T) {
	withStandIns(t, 6, missingN0, func(s *standIns) {
		s.healAfter(time.Minute)
		s.stop["n4"]()
		s.stop["n5"]() // so that n0 is needed
		m := s.admin.View().Map()
		s.admin.View().Persist(func(*cluster.Map) error { return errors.New("killed") })
		_, _ = Change(s.ctx, s.admin, RemoveLost(s.node("n0")))
		b := ballot{Format: formatAt(m.Level), Version: m.Version + 1, Number: 1 << 60}
		for _, asker := range []string{"n0", "n2"} {
			shown := Must(decode[vote](Must(s.healers[asker].Nodes.Peer("n1").Call(s.ctx, castVote, encode(b)))))
			Equal(t, asker+" is shown it", shown.Fallback != nil, asker != "n0")
			Equal(t, asker+" has it", s.healers[asker].Voter.shown.Load().Fallback != nil, asker != "n0")
		}
	})
}

func TestHealersThatProposeAtOnceBesideAHungNodeGetThrough(t *testing.T) {
	var hung atomic.Pointer[chan struct{}]
	withStandIns(t, 6, func(self cluster.Node, status *protocol.NodeStatus) {
		if missingN0(self, status); self.Name == "n0" && hung.Load() != nil {
			<-*hung.Load()
		}
	}, func(s *standIns) {
		s.healAfter(time.Minute)
		thaw := make(chan struct{})
		hung.Store(&thaw)
		defer close(thaw)
		var looking sync.WaitGroup
		for name, h := range s.healers {
			if name != "n0" {
				looking.Go(func() { _ = h.look(s.ctx, h.Nodes.View().Map()) })
			}
		}
		looking.Wait()
		absent, _ := s.healers["n5"].Nodes.View().Map().AbsentNode()
		Equal(t, "absent", absent.Name, "n0")
	})
}
