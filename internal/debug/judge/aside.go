package judge

import (
	"slices"
	"strings"

	"example.com/splitpoint/history"
)

// setAside notes the drifts that are no splits, since both sides have one, but may lie behind
// one: on a key that a split's event left alone, or in the source of the other side's snapshot.
func (c *comparison) setAside(drifts [2][]drift, v *verdicts) {
	for side := range drifts {
		named := map[history.Place]bool{}
		for _, split := range v.splits {
			named[split.At[side]] = named[split.At[side]] || split.Kind == Drift
		}
		for _, d := range drifts[side] {
			if named[d.step.At] {
				continue
			}
			unlisted := func(split *Split) bool { return slices.Contains(split.Unlisted[side], d.key.name) }
			suspected := slices.ContainsFunc(v.splits, unlisted) ||
				slices.ContainsFunc(c.pair.on(d.key.name), func(i *Incident) bool { return slices.ContainsFunc(i.Splits, unlisted) })
			restored := func(o drift) bool {
				seesTheSame := o.key == d.key && o.found == d.found && o.step.Kind == Seen
				return seesTheSame && c.restores(o.step.At) && !c.inherits(side, o.step.At)
			}
			if suspected || slices.ContainsFunc(drifts[1-side], restored) {
				c.aside(side, d)
			}
		}
	}
}

// setAsideOutOfRange notes the drifts that only steps out of range show, where they may lie behind a split.
func (c *comparison) setAsideOutOfRange(s *stretch, v *verdicts) {
	for side, asides := range s.asides {
		for _, d := range asides {
			unlisted := func(split *Split) bool { return slices.Contains(split.Unlisted[side], d.key.name) }
			// Past the range the pass looks out only for the keys of splits.
			keyOfSplit := len(c.pair.on(d.key.name)) > 0 || slices.ContainsFunc(v.splits, unlisted)
			amongEvents := len(s.events) > 0 && !s.trails(d.step) && !d.key.idle
			if keyOfSplit || amongEvents {
				c.aside(side, d)
			}
		}
	}
}

// aside notes a drift that only a step out of range shows, on a key that differs. It is no
// split of the range, but it may be why an event in range left that key alone.
func (c *comparison) aside(side int, d drift) {
	split := &Split{Kind: Drift, Side: side, Keys: []string{strings.Clone(d.key.name)}, Change: d.found - d.left, Witnessed: true, Aside: true}
	split.At[side], split.Left, split.Again = d.step.At, c.recall(d.key.name, d.step.At).At, d.repeats()
	split.Since[side] = c.since(split.Left, d.step.At)
	if d.step.Dot.Seq != 0 {
		split.ID = c.Origins.ID(d.step.Dot)
	}
	c.healed = append(c.healed, &Incident{Splits: []*Split{split}, Damage: split.Keys})
}
