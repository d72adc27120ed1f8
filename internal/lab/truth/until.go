package truth

import (
	"slices"

	"example.com/splitpoint/internal/lab/sim"
)

// A range that ends early ends at no real state. But the matches before that end are real, and so is a key that no event of the range uses again.

// stretchesInView returns those that the view has on both sides, with all the stretches that they need.
// A skipped event is in view with its first descendant. Until then its replica is only behind.
func (h *hearing) stretchesInView(p *pair) (found []*stretch) {
	if !h.seesStart() {
		return nil
	} else if h.Until.IsZero() {
		return p.stretches
	}
	inView := func(e int) bool {
		return all(p.sides[:], func(l *lineage) bool {
			at := slices.IndexFunc(l.steps[l.at[e]:], func(s step) bool { return s.Moment != nil })
			return h.precedesUntil(l.steps[l.at[e]+at].Moment)
		})
	}
	beyond := map[*cell]bool{}
	for _, s := range p.stretches {
		if all(s.events.list(), inView) && all(s.cells, func(c *cell) bool { return !beyond[c.prev] }) {
			found = append(found, s)
			continue
		}
		for _, c := range s.cells {
			beyond[c] = true
		}
	}
	return found
}

// liesBeforeUntil reports whether any record is surely not past the range's end. One that is no event lies where its cut does.
func (h *hearing) liesBeforeUntil(m *sim.Moment) bool {
	if h.Until.Replica == "" {
		return h.Until.IsZero() || m.Record.Time < h.Until.Time.UnixNano()
	}
	return h.cutAt(h.Until).covers(h.cut(m)) && (h.Until.Replica != m.Replica || m.Record.Pos <= h.Until.Pos)
}

// unequalByThen reports whether a key differs after its last use before a position's cut, in two lineages that the range ends in.
func (h *hearing) unequalByThen(p *pair) bool {
	if h.Until.Replica == "" {
		return false
	}
	cut := h.cutAt(h.Until)
	beginsLater := func(s step) bool { return s.Moment != nil && isRestore(s.Moment) && !h.liesBeforeUntil(s.Moment) }
	if slices.ContainsFunc(p.sides[0].steps, beginsLater) || slices.ContainsFunc(p.sides[1].steps, beginsLater) {
		return false
	}
	isLast := func(c *cell) bool {
		usesIt := func(s step) bool { return cut.has(s.event) && slices.Contains(p.keys(s.event), c.key) }
		return !slices.ContainsFunc(p.sides[0].steps[c.step[0]+1:], usesIt) && !slices.ContainsFunc(p.sides[1].steps[c.step[1]+1:], usesIt)
	}
	return slices.ContainsFunc(h.stretchesInView(p), func(s *stretch) bool {
		return !h.awaitsEvent(p, s) && slices.ContainsFunc(s.cells, func(c *cell) bool { return c.differs() && isLast(c) })
	})
}
