package membership

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
)

// A healer looks about so many times in a map's HealAfter, within bounds.
const (
	looksPerSilence               = 20
	leastLookPause, mostLookPause = 250 * time.Millisecond, 3 * time.Second
)

// Healer has the other nodes take over the rooms of one that has long been silent, and gives them back when it returns.
// Every node runs one. They agree as admins do, and can put in force only what the voter's cluster.Permit has signed.
type Healer struct {
	Voter  *Voter
	Nodes  *wire.Client               // with the node's own credential
	Status func() protocol.NodeStatus // the node's own
	Logger *slog.Logger
}

// Run heals until ctx ends.
func (h *Healer) Run(ctx context.Context) {
	view := h.Nodes.View()
	for failing := false; ; {
		pause := min(max(view.Map().HealAfter/looksPerSilence, leastLookPause), mostLookPause)
		if wait.For(ctx, pause+rand.N(pause)) != nil { // so that nodes seldom propose at once
			return
		}
		err := h.look(ctx, view.Map())
		if err != nil && !failing && ctx.Err() == nil {
			h.Logger.Warn("can't heal the cluster for now", "reason", err)
		}
		failing = err != nil
	}
}

func (h *Healer) look(ctx context.Context, m *cluster.Map) error {
	if m.Reserved() == 0 {
		return nil
	}
	if !h.Voter.heldPermit().Covers(m) {
		h.fetchPermit(ctx, m)
	}
	if !callsForALook(m, h.Status().Silences) {
		return nil
	}
	statuses, _ := askStatuses(ctx, h.Nodes, m)
	next, err := PlanHealing(m, statuses)
	if err != nil || next == nil {
		return err
	}
	permit := h.Voter.heldPermit()
	if err := permit.Sign(next, h.Nodes.View().Config()); err != nil {
		return err
	}
	p := &proposer{client: h.Nodes, permit: permit, draft: func(base *cluster.Map) (*cluster.Map, error) {
		if base.Version != m.Version { // another node was first, or an admin
			return nil, nil
		}
		return next, nil
	}}
	p.met = func([]string, bool) { _ = h.Voter.takePermit(encode(p.fallback)) } // the next look heals by it
	_, err = p.change(ctx)
	if errors.Is(err, cluster.ErrNotPermitted) { // it has met an older program's proposal
		return errNeedsAdmin
	}
	return err
}

// callsForALook reports whether what one node has heard makes it worth asking the others.
func callsForALook(m *cluster.Map, silences map[string]time.Duration) bool {
	if absent, is := m.AbsentNode(); is {
		silence, isPeer := silences[absent.Name]
		return isPeer && silence < cmp.Or(m.HealAfter, protocol.MaxLag)
	}
	return slices.ContainsFunc(m.Nodes, func(n cluster.Node) bool { return silences[n.Name] >= m.HealAfter })
}

// fetchPermit is for a node that has missed an admin's change, or has lost its folder.
func (h *Healer) fetchPermit(ctx context.Context, m *cluster.Map) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	peer := m.Nodes[rand.N(len(m.Nodes))]
	if permit, err := h.Nodes.Peer(peer.Name).Call(ctx, getPermit, nil); err == nil {
		_ = h.Voter.takePermit(permit) // the next look asks another
	}
}

// PlanHealing returns the map that is due by the statuses of the nodes that answer, or nil. An error says why a silent node's rooms have to stay.
func PlanHealing(m *cluster.Map, statuses Statuses) (*cluster.Map, error) {
	statuses = statuses.ofUse()
	down := statuses.lacking(m)
	if absent, is := m.AbsentNode(); is && isBack(m, absent, statuses) {
		if len(down) > 0 { // if it failed again, no node could settle
			return nil, fmt.Errorf("node %s gets its rooms back by `admin activate`, or once these are up: %s", absent.Name, strings.Join(cluster.Names(down), ", "))
		}
		return m.WithAbsent("")
	}
	if m.HealAfter == 0 {
		return nil, nil
	}
	i := slices.IndexFunc(down, func(n cluster.Node) bool { return n.State == cluster.Active && isLongSilent(m, n, statuses) })
	if i < 0 {
		return nil, nil
	}
	next, err := planAbsence(m, down[i], statuses)
	if err != nil {
		return nil, fmt.Errorf("the rooms of node %s aren't taken over: %w", down[i].Name, err)
	}
	return next, nil
}

func planAbsence(m *cluster.Map, silent cluster.Node, statuses Statuses) (*cluster.Map, error) {
	next, err := m.WithAbsent(silent.Name)
	if err != nil {
		return nil, err
	}
	if absent, is := m.AbsentNode(); is {
		return nil, fmt.Errorf("node %s is absent already: bring it back, replace it or remove it", absent.Name)
	}
	// Several may be a zone, or a fault of the network.
	if others := cluster.Without(statuses.lacking(m), silent.Name); len(others) > 0 {
		return nil, fmt.Errorf("others are down too: %s", strings.Join(cluster.Names(others), ", "))
	}
	for _, node := range cluster.Without(m.Nodes, silent.Name) {
		if status := statuses[node.Name]; status.Map != m.Version || !status.Ready || !status.Settled {
			return nil, fmt.Errorf("node %s is still fetching its rooms", node.Name)
		} else if status.Failure != "" {
			return nil, fmt.Errorf("the disk of node %s takes no writes", node.Name)
		}
	}
	return next, checkOverflow(m, next, statuses)
}

func isLongSilent(m *cluster.Map, node cluster.Node, statuses Statuses) bool {
	return statuses.quorumSays(m, func(s *protocol.NodeStatus) bool { return s.Silences[node.Name] >= m.HealAfter })
}

// isBack reports whether an absent node can take its rooms again, and the cluster hears it.
func isBack(m *cluster.Map, node cluster.Node, statuses Statuses) bool {
	own := statuses[node.Name]
	if own == nil || !own.Votes || own.Failure != "" {
		return false
	}
	return statuses.quorumSays(m, func(s *protocol.NodeStatus) bool {
		return s.Silences[node.Name] < min(cmp.Or(m.HealAfter, protocol.MaxLag), protocol.MaxLag)
	})
}

// HealingsLeft returns the most that the permit of any of some nodes allows.
func HealingsLeft(ctx context.Context, client *wire.Client, nodes []cluster.Node) (most int) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	answers := askAll(ctx, client, nodes, countHealings, nil)
	for range nodes {
		var left int
		if a := <-answers; a.err == nil && json.Unmarshal(a.body, &left) == nil {
			most = max(most, left)
		}
	}
	return most
}
