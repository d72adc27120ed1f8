package membership

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
)

// mendedLevel is the level from which every node keeps cluster.Map.Mended in the maps of its permit.
const mendedLevel cluster.Level = 2

// dropMarks takes out of a map its word that some facts may have too few copies, if none has. It reports whether the map has changed.
func (a Admin) dropMarks(ctx context.Context, m *cluster.Map) (bool, error) {
	mended := m.Mended
	if m.Level >= mendedLevel {
		mended = m.Lost
	}
	if mended == m.Mended && !m.Unspread {
		return false, nil
	}
	if statuses, _ := askStatuses(ctx, a.Nodes, m); !statuses.HaveSettled(m) {
		return false, nil
	}
	now, err := a.Change(ctx, func(next *cluster.Map) error {
		if next.Version == m.Version+1 {
			next.Mended, next.Unspread = mended, false
		}
		return nil
	})
	return err == nil && now.Version != m.Version, err
}

// PlanLoss returns RemoveLost, or an edit that notes no loss if the node is seen to hold no copy that counts.
// Either fails if it would leave a map that nobody can change.
func (a Admin) PlanLoss(ctx context.Context, nodes ...cluster.Node) Edit {
	_, _ = a.dropMarks(ctx, a.Nodes.View().Map()) // the removal is safe without that, and may be what lets other changes through
	m := a.Nodes.View().Map()
	drainedAreSpares := slices.ContainsFunc(protocol.Candidates(m, 0), func(n cluster.Node) bool { return n.State != cluster.Active })
	takesNothing := func(n cluster.Node) bool {
		return n.State == cluster.Leaving || n.State == cluster.Draining && !drainedAreSpares
	}
	statuses, _ := askStatuses(ctx, a.Nodes, m)
	idle := cluster.Names(slices.DeleteFunc(statuses.lacking(m), func(n cluster.Node) bool { return !takesNothing(n) }))
	return func(next *cluster.Map) (err error) {
		for _, node := range nodes {
			now, _ := m.Node(node.Name)
			if takesNothing(now) && next.Version == m.Version+1 && statuses.haveSettledBut(m, statuses.refilling(m)) {
				err = errors.Join(err, drop(next, node))
			} else {
				err = errors.Join(err, RemoveLost(node)(next))
			}
		}
		if down := cluster.Names(statuses.lacking(next)); err == nil && !next.Next().IsQuorum(cluster.Without(next.Nodes, down...)) {
			err = fmt.Errorf("too few of the other nodes would be up to change the map again: first start, replace or remove %s", strings.Join(down, ", "))
		}
		if err != nil || next.Lost == m.Lost {
			return err
		}
		return checkIdle(next.Next(), statuses.lacking(next), idle)
	}
}

// checkIdle fails if, after a loss, the nodes would wait only for some that are drained and down.
func checkIdle(next *cluster.Map, down []cluster.Node, idle []string) error {
	if !next.MayHoldAlone(down, 0) || next.MayHoldAlone(cluster.Without(down, idle...), 0) {
		return nil
	}
	return fmt.Errorf("no room would be saved or answered while %s is down, which has none: start it, or name it in this command too", strings.Join(cluster.Names(cluster.Among(down, idle...)), ", "))
}
