package pass

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
)

// Whether a late log skipped an event or began with it goes by the event's ancestors (noteStale). That is decided
// once, so it waits for the records that bear on it. Otherwise the answer would depend on where a round ends.

// withKnownAncestry returns those of a late lane's skips that need not wait.
func (p *Pass) withKnownAncestry(l *lane, skips []*judge.Step) ([]*judge.Step, error) {
	skips, err := p.beforeAwaitedParents(l, skips)
	if err != nil {
		return nil, err
	}
	events := history.NewCut(p.opt.Origins)
	for _, skip := range skips {
		events.Add(skip.Dot)
	}
	for _, other := range p.lanes { // its record of an event may name other parents
		coming, err := other.coming(events)
		if err != nil {
			return nil, err
		}
		skips = slices.DeleteFunc(skips, func(skip *judge.Step) bool { return coming.Has(skip.Dot) })
	}
	return skips, nil
}

// beforeAwaitedParents returns the skips that a lane heard of before any with a parent that it has yet to apply.
func (p *Pass) beforeAwaitedParents(l *lane, skips []*judge.Step) ([]*judge.Step, error) {
	all, named := history.NewCut(p.opt.Origins), make([][]history.Dot, len(skips))
	for i, skip := range skips {
		e, err := p.entry(skip)
		if err != nil {
			return nil, err
		}
		named[i] = slices.Clone(parents(e))
		for _, parent := range named[i] {
			all.Add(parent)
		}
	}
	coming, err := l.coming(all)
	if err != nil {
		return nil, err
	}
	until := ^uint64(0)
	for i, skip := range skips {
		if slices.ContainsFunc(named[i], coming.Has) {
			until = min(until, l.witness(skip.Dot).N)
		}
	}
	return slices.DeleteFunc(skips, func(skip *judge.Step) bool { return l.witness(skip.Dot).N >= until }), nil
}

// coming returns those of some events that the lane's unread records apply.
func (l *lane) coming(events *history.Cut) (*history.Cut, error) {
	coming, lacking := history.NewCut(events.Origins()), events.Without(l.Cut)
	if l.life == nil || lacking.Size() == 0 {
		return coming, nil
	}
	_, err := l.life.Ahead(l.At.Pos+1, func(first, last *history.Cut) bool {
		coming = coming.Union(lacking.Intersect(last).Without(first))
		return false
	})
	return coming, err
}
