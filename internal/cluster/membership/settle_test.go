package membership

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/cluster/wire/wiretest"
)

// standIns are nodes that vote, and say of themselves what a test has them say.
type standIns struct {
	ctx     context.Context
	admin   *wire.Client
	stop    map[string]func()
	healers map[string]*Healer // which don't run by themselves
}

func withStandIns(t *testing.T, count int, ail func(self cluster.Node, status *protocol.NodeStatus), test func(*standIns)) {
	synctest.Test(t, func(t *testing.T) {
		var first cluster.Map
		for i := range count {
			first.Nodes = append(first.Nodes, cluster.Node{Name: fmt.Sprint("n", i), Addr: fmt.Sprint("n", i, ":1")})
		}
		admin, nodes, err := cluster.Create(&first)
		Check(err)
		var network wiretest.Network
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		s := &standIns{ctx, wire.NewClient(cluster.NewView(admin), wire.ClientOptions{Dial: network.Dial}), map[string]func(){}, map[string]*Healer{}}
		defer s.admin.Close()
		for _, config := range nodes {
			view := cluster.NewView(config)
			server := wire.NewServer(view, nil)
			voter := Must(NewVoter(view, nil, func([]byte) error { return nil }))
			report := func() protocol.NodeStatus {
				status := protocol.NodeStatus{Map: view.Map().Version, Ready: true, Settled: true, Votes: true}
				self, _ := view.Map().Node(config.Name)
				ail(self, &status)
				return status
			}
			voter.Register(server, func() bool { return report().Votes })
			protocol.Status.Handle(server, func(context.Context, *wire.Session, protocol.None) (protocol.NodeStatus, error) { return report(), nil })
			peers := wire.NewClient(view, wire.ClientOptions{Dial: network.Dial})
			defer peers.Close()
			s.healers[config.Name] = &Healer{Voter: voter, Nodes: peers, Status: report}
			s.stop[config.Name] = network.Serve(t, config.Name+":1", server.Serve)
		}
		test(s)
	})
}

func (s *standIns) move(edit Edit) error {
	_, err := Admin{Nodes: s.admin, GivesUpZones: true}.Move(s.ctx, edit, func([]string) {})
	return err
}

func (s *standIns) node(name string) cluster.Node {
	node, _ := s.admin.View().Map().Node(name)
	return node
}

func TestAFullNodeHoldsUpNoMove(t *testing.T) {
	withStandIns(t, 4, func(self cluster.Node, status *protocol.NodeStatus) {
		if self.Name == "n0" {
			status.Settled, status.Failure = false, "the disk is full"
		}
	}, func(s *standIns) {
		Check(s.move(SetState("n0", cluster.Draining)))
		Check(AwaitDrained(s.ctx, s.admin, "n0", func([]string) {}))
		Check(s.move(Remove(s.node("n0"))))
	})
}

func TestADrainIsUndoneThoughANodeIsLost(t *testing.T) {
	withStandIns(t, 3, func(cluster.Node, *protocol.NodeStatus) {}, func(s *standIns) {
		Check(s.move(SetState("n2", cluster.Draining)))
		s.stop["n0"]()
		_, err := Change(s.ctx, s.admin, RemoveLost(s.node("n0")))
		Equal(t, fmt.Sprint(err), strings.Contains(fmt.Sprint(err), "activate n2 first"), true)
		Check(s.move(SetState("n2", cluster.Active)))
		Must(Change(s.ctx, s.admin, RemoveLost(s.node("n0"))))
	})
}

func TestOnlyANodeThatGoesHasToBeEmpty(t *testing.T) {
	withStandIns(t, 4, func(self cluster.Node, status *protocol.NodeStatus) {
		if self.State == cluster.Draining || self.Name == "n1" { // records go on spilling to one, and the other can't hand off
			status.Strays = 1
		}
	}, func(s *standIns) {
		Check(s.move(SetState("n0", cluster.Draining)))
		Check(s.move(Remove(s.node("n0"))))
		err := s.move(Remove(s.node("n1")))
		Equal(t, "it waits, and stays", []any{errors.Is(err, context.DeadlineExceeded), s.node("n1").State}, []any{true, cluster.Leaving})
	})
}

func TestADrainThatIsUndoneMeanwhileFails(t *testing.T) {
	withStandIns(t, 3, func(_ cluster.Node, status *protocol.NodeStatus) { status.Strays = 1 }, func(s *standIns) {
		Check(s.move(SetState("n0", cluster.Draining)))
		err := AwaitDrained(s.ctx, s.admin, "n0", func([]string) { Check(s.move(SetState("n0", cluster.Active))) })
		Equal(t, "error", fmt.Sprint(err), "node n0 has been made active meanwhile")
	})
}

func TestOnlyAChangeThatMovesRoomsPlacesThemAnew(t *testing.T) {
	withStandIns(t, 3, func(cluster.Node, *protocol.NodeStatus) {}, func(s *standIns) {
		var versions, placed []uint64
		for _, edit := range []Edit{Revoke("x"), Erase("r"), SetCopies(2), Revoke("y"), SetState("n0", cluster.Draining)} {
			m := Must(Change(s.ctx, s.admin, edit))
			versions, placed = append(versions, m.Version), append(placed, m.PlacedSince())
		}
		Equal(t, "versions", placed, []uint64{1, 1, versions[2], versions[2], versions[4]})
	})
}

func TestManyCommandsThatChangeNothingUseUpNoBallots(t *testing.T) {
	c := startVoters(t, 1)
	Must(c.all[0].cast(ballot{Format: formatAt(cluster.TopLevel), Version: 2, Number: 1<<64 - 1<<48})) // what 65,535 of an earlier release's have left
	client := wire.NewClient(c.view(c.admin), wire.ClientOptions{})
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	Must(Change(ctx, client, Revoke("x")))
}

func TestAMoveDoesNotWaitForANodeThatWaitsForIt(t *testing.T) {
	withStandIns(t, 4, func(self cluster.Node, status *protocol.NodeStatus) {
		status.Ready, status.Refilled = self.Name != "n1", self.Name == "n1"
	}, func(s *standIns) { Check(s.move(SetState("n0", cluster.Draining))) })
}

// Such a node can't show that what it has lost has two copies again, so it stays in the map until it has refilled.
func TestAnEmptiedNodeThatIsFullHoldsUpOnlyItsOwnRemoval(t *testing.T) {
	withStandIns(t, 4, func(self cluster.Node, status *protocol.NodeStatus) {
		if self.Name == "n0" {
			status.Ready, status.Settled, status.Behind, status.Failure = false, false, true, "the disk is full"
		}
	}, func(s *standIns) {
		Check(s.move(SetCopies(2)))
		Check(s.move(SetState("n0", cluster.Draining)))
		Equal(t, "its removal waits", errors.Is(s.move(Remove(s.node("n0"))), context.DeadlineExceeded), true)
	})
}

func TestAMapSaysThatADrainHasEndedUntilTheNodeMayTakeRecordsAgain(t *testing.T) {
	for since, edit := range map[string]Edit{"it is active": SetState("n0", cluster.Active), "it is a spare": Drain("n1")} {
		withStandIns(t, 4, hearingAll, func(s *standIns) {
			Must(Change(s.ctx, s.admin, Drain("n0")))
			Equal(t, "at its start", s.node("n0").Drained, false)
			Check(AwaitDrained(s.ctx, s.admin, "n0", func([]string) {}))
			Must(Change(s.ctx, s.admin, Revoke("x")))
			Equal(t, "at its end", s.node("n0").Drained, true)
			Must(Change(s.ctx, s.admin, edit))
			Equal(t, "once "+since, s.node("n0").Drained, false)
		})
	}
}

// Marks are read from a room's homes alone, so only one of those may be new.
func TestAnAdditionWaitsUntilTheLastNewNodeHasSettled(t *testing.T) {
	for _, hasSettled := range []bool{false, true} {
		withStandIns(t, 4, func(self cluster.Node, status *protocol.NodeStatus) {
			isFilled := hasSettled || self.Name != "n3"
			status.Settled, status.Ready, status.Votes = isFilled, isFilled, true
		}, func(s *standIns) {
			Equal(t, "it is added", s.move(Add(cluster.Node{Name: "new", Addr: "new:1", Credential: "new"})) == nil, hasSettled)
		})
	}
}
