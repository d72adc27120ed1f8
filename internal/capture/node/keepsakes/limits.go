package keepsakes

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"time"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
)

const (
	trimEvery     = time.Second // while keepsakes arrive, or the map changes
	idleTrimEvery = 10 * time.Second
	// compactEvery is long, since a compaction may write all cases again.
	compactEvery = time.Hour
)

// Run drops the keepsakes that are too old or past their budget, until ctx ends.
func (k *Keeper) Run(ctx context.Context, log *slog.Logger) {
	var trimmed, compacted time.Time
	var trimmedUnder *cluster.Map
	filesHoldDropped := k.Store.Keepsakes().Digests().Total() != 0 // for all that it knows of its last life
	for wait.For(ctx, trimEvery) == nil {
		m := k.View.Map()
		isDue := k.grown.Swap(false) || m != trimmedUnder || time.Since(trimmed) >= idleTrimEvery
		if !isDue || k.Store.Err() != nil {
			continue
		}
		trimmed, trimmedUnder = time.Now(), m
		dropped, err := k.Store.Keepsakes().Drop(k.pastLimits)
		filesHoldDropped = filesHoldDropped || dropped > 0
		if err == nil && filesHoldDropped && time.Since(compacted) >= compactEvery {
			err = k.Store.Keepsakes().Compact(ctx)
			compacted, filesHoldDropped = time.Now(), err != nil
		}
		if err != nil && ctx.Err() == nil {
			log.Warn("can't drop old incidents", "error", err)
		}
	}
}

func (k *Keeper) noteClock(peer string, now time.Time) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.clocks == nil {
		k.clocks = map[string]time.Time{}
	}
	k.clocks[peer] = now
}

// agreedTime returns the latest that both the node's clock and a peer's have reached, so one that leaps drops nothing.
// It stands still while the node is cut off, and may not know of a longer KeepCases.
func (k *Keeper) agreedTime() time.Time {
	if k.MapInDoubt != nil && k.MapInDoubt() {
		return time.Time{}
	}
	own, nodes := k.Now(), k.View.Map().Nodes
	k.mu.Lock()
	defer k.mu.Unlock()
	var latest time.Time
	for _, node := range nodes {
		if k.clocks[node.Name].After(latest) {
			latest = k.clocks[node.Name]
		}
	}
	if len(nodes) == 1 || own.Before(latest) {
		return own
	}
	return latest
}

func (k *Keeper) hasLapsed(label protocol.KeepsakeLabel) bool {
	now := k.agreedTime()
	return label.Lapsed(k.View.Map(), now)
}

func (k *Keeper) pastLimits(all []protocol.KeepsakeLabel) []protocol.KeepsakeLabel {
	now, m := k.agreedTime(), k.View.Map()
	var lapsed, facts, cases []protocol.KeepsakeLabel
	for _, label := range all {
		switch {
		case label.Lapsed(m, now):
			lapsed = append(lapsed, label)
		case label.IsCase:
			cases = append(cases, label)
		default:
			facts = append(facts, label)
		}
	}
	return slices.Concat(lapsed, pastBudget(facts, protocol.FactsBudget), pastBudget(cases, protocol.CasesBudget))
}

// labelBytes is about what a label takes.
func labelBytes(label protocol.KeepsakeLabel) int {
	const numbers = 40
	return len(label.Room) + len(label.Incident) + len(label.Cause) + numbers
}

func weigh(label protocol.KeepsakeLabel) int { return labelBytes(label) + label.Size }

// pastBudget returns those that must go for the rest to fit: again and again, the oldest of the cause that takes most.
// The order in which they are given doesn't matter, so nodes that have the same drop the same.
func pastBudget(labels []protocol.KeepsakeLabel, budget int) []protocol.KeepsakeLabel {
	excess := -budget
	for _, label := range labels {
		excess += weigh(label)
	}
	if excess <= 0 {
		return nil
	}
	slices.SortFunc(labels, func(a, b protocol.KeepsakeLabel) int {
		return cmp.Or(cmp.Compare(a.Found, b.Found), a.Compare(b.KeepsakeID))
	})
	type candidate struct{ index, withNewer int } // withNewer is what its cause takes once it is the oldest
	candidates, taken := make([]candidate, len(labels)), map[string]int{}
	for i, label := range slices.Backward(labels) {
		taken[label.Cause] += weigh(label)
		candidates[i] = candidate{i, taken[label.Cause]}
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Or(b.withNewer-a.withNewer, a.index-b.index) })
	var past []protocol.KeepsakeLabel
	for excess > 0 {
		next := labels[candidates[len(past)].index]
		past, excess = append(past, next), excess-weigh(next)
	}
	return past
}
