package oracle

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/verdict"
)

// orderSplit returns the split between two events, if the sides applied them in
// different orders and they don't commute.
func (p *pair) orderSplit(x, y history.ID) *split {
	if p.base.events[x] && p.base.events[y] {
		return nil
	}
	return p.orderSplitEver(x, y)
}

// orderSplitEver is orderSplit, also for two events from before the range.
func (p *pair) orderSplitEver(x, y history.ID) *split {
	a, b := p.sides[0].event, p.sides[1].event
	if !p.end.events[x] || !p.end.events[y] {
		return nil
	}
	if a[x].index > a[y].index {
		x, y = y, x
	}
	if b[x].index <= b[y].index || slices.ContainsFunc([]*step{a[x], a[y], b[x], b[y]}, func(s *step) bool { return s.what != applying }) {
		return nil
	}
	s := &split{step: a[x], pair: p, kind: verdict.Order, real: maybe, events: []history.ID{x, y}}
	for side, steps := range [2][2]*step{{a[x], a[y]}, {b[y], b[x]}} {
		for _, first := range steps[0].touches {
			if second := steps[1].touchOf(first.key); second != nil {
				if have, want := second.replay(first.proper), first.replay(second.replay(first.before)); have != want {
					s.wounds = append(s.wounds, wound{side, second, have, want})
				}
			}
		}
	}
	if len(s.wounds) == 0 {
		return nil
	}
	return s
}

func (p *pair) orderSplits(key string, burst int) (splits []*split) {
	touches := p.burst(key, burst)[0]
	for i, first := range touches {
		for _, second := range touches[i+1:] {
			if first.what != applying || second.what != applying {
				continue
			}
			if s := p.orderSplit(first.ID, second.ID); s != nil && slices.Contains(s.keys(), key) {
				splits = append(splits, s)
			}
		}
	}
	return splits
}

// orderDuties lists the bursts in the range after which a key differs anew, with
// nothing but order to blame. Any other order split is faint.
func (p *pair) orderDuties() (duties [][]*split) {
	for _, key := range p.keys {
		for i, after := range p.matches[key] {
			if after.differs() != yes || !p.final() && i == len(p.matches[key])-1 { // a restore is not the range's end
				continue
			}
			before, burst := p.matches[key][i-1], p.burst(key, i)
			anew := equalIn(differingFields(after.values[0], after.values[1]), before.values[0], before.values[1])
			early := slices.ContainsFunc(burst[0], func(t *touch) bool { return p.base.events[t.ID] })
			if anew && !early && p.faults(key, i) == 0 && p.allRecorded(burst) && p.met(burst) {
				if splits := p.orderSplits(key, i); len(splits) > 0 {
					duties = append(duties, splits)
				}
			}
		}
	}
	return duties
}

// met reports whether the two lives that end a burst ever had a cut in common. If a restore undid the burst in one
// before it had all that the other began with, that healed an order split before they held the same events.
func (p *pair) met(burst [2][]*touch) bool {
	origins := new(history.Origins)
	var first, last [2]*history.Cut
	for side, touches := range burst {
		if len(touches) == 0 {
			return true
		}
		var next *history.Cut
		first[side], last[side], next = lifeAround(origins, p.sides[side].log, touches[len(touches)-1].Pos)
		if next == nil || !slices.ContainsFunc(touches, func(t *touch) bool { return t.Kind == history.Event && !next.Has(origins.Dot(t.ID)) }) {
			last[side] = nil
		}
	}
	return (last[0] == nil || last[0].Contains(first[1])) && (last[1] == nil || last[1].Contains(first[0]))
}

// lifeAround returns the cuts between which a log's cut only grows, around a position, and the next life's first.
func lifeAround(origins *history.Origins, log []history.Record, pos history.Pos) (first, last, next *history.Cut) {
	first, last = history.NewCut(origins), history.NewCut(origins)
	for _, r := range log {
		if r.Kind == history.Event {
			last.Add(origins.Dot(r.ID))
		} else if r.Kind == history.Restore {
			cut, _ := history.ReadCut(origins, r.Extra.Cut)
			if cut.Contains(last) && last.Contains(cut) {
				continue
			} else if r.Pos > pos {
				return first, last, cut
			}
			first, last = cut, cut.Clone()
		}
	}
	return first, last, nil
}
