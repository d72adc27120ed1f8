package calm

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/expected"
	"example.com/splitpoint/internal/format/block"
)

// A room in which a build is meant to differ is calm if it differs in no other way. Once that build runs
// beside another, values are compared without the expected paths. What lies at those is still compared
// between logs of the same build, from wherever they have held the same. All that ends when the logs are equal again.

const errWithdrawn Alarm = "an expectation has been withdrawn"

// expecting is what a room keeps while it has expectations.
type expecting struct {
	offered expected.Set
	// applied are those whose paths are left out. Of those, only the ones inForce let a build go on differing.
	applied, inForce expected.Set
	// differs says that a visit has been asked to list a difference at those paths.
	differs bool
}

// Expect gives a room its expectations, before a block or a seed. Those that are listed already explain why its logs differ.
func (r *Room) Expect(rules expected.Set, isListed func(expected.Rule) bool, now time.Time) error {
	x := r.expecting
	if x == nil && len(rules) == 0 {
		return nil
	} else if x == nil {
		x = new(expecting)
		r.expecting = x
	}
	if r.awaitsSeed {
		x.applied = rules.Where(isListed)
		x.differs = len(x.applied) > 0
		r.wasMasked = r.wasMasked || x.differs
	}
	x.offered, x.inForce = rules, nil // replays that are owed may hold the last
	for i, was := range x.applied {
		j := slices.IndexFunc(rules, was.HasSameScope)
		if j < 0 {
			return errWithdrawn
		} else if x.applied[i] = rules[j]; !now.After(rules[j].Until) {
			x.inForce = append(x.inForce, rules[j])
		}
	}
	return nil
}

func (r *Room) isMasked() bool { return r.expecting != nil && len(r.expecting.applied) > 0 }

// applyRules takes up the rules of the builds that an outline brings. It must precede the tables of points.
func (c *comparison) applyRules() {
	x := c.expecting
	if x == nil {
		return
	}
	c.listBuilds()
	for _, rule := range x.offered {
		isNew := !c.now.After(rule.Until) && !slices.ContainsFunc(x.applied, rule.HasSameScope)
		if isNew && len(c.builds) > 1 && slices.Contains(c.builds, rule.Build) {
			x.applied, x.inForce = append(x.applied, rule), append(slices.Clip(x.inForce), rule)
			c.points, c.wasMasked = c.points[:0], true
			c.out.doubtIf(c.settled() < len(c.events), InFlightAtARule)
		}
	}
	c.masks, c.maskedHashes = c.masks[:0], c.maskedHashes[:0]
	for i := 0; i < len(c.outline.Keys) && c.isMasked(); i++ {
		c.masks = append(c.masks, x.applied.MaskOf(c.outline.Keys[i].Name))
	}
}

// listBuilds fills in c.builds.
func (c *comparison) listBuilds() {
	c.builds = c.builds[:0]
	add := func(build string) {
		if build != "" && !slices.Contains(c.builds, build) {
			c.builds = append(c.builds, build)
		}
	}
	for _, l := range c.lanes {
		if !l.retired {
			add(l.build)
		}
	}
	if extras := c.outline.Extras; len(extras) == 0 || extras[0].Cell > 0 {
		add(buildOf(&plain))
	}
	for i := range c.outline.Extras {
		add(buildOf(&c.outline.Extras[i]))
	}
}

// buildOf is empty for a check or a restore that names none.
func buildOf(x *block.OutlineExtra) string {
	if x.Build == "" && x.Kind == history.Event {
		return history.DefaultBuild
	}
	return history.UnmarkedBuild(x.Build)
}

// noteBuild takes a log's next record.
func (l *lane) noteBuild(x *block.OutlineExtra) {
	if x.Build == l.build {
		return
	} else if build := buildOf(x); build != "" && build != l.build {
		l.build = strings.Clone(build)
	}
}

// dropRulesIfEqual goes back to whole values, once all logs stand at one cut with one state and one build.
func (r *Room) dropRulesIfEqual(out *Outcome) {
	if !r.isMasked() || r.warming {
		return
	}
	var last *lane
	for _, l := range r.lanes {
		if l.retired {
			continue
		} else if l.stateless || !l.cut.equals(r.known) || last != nil && (l.holds() != last.holds() || l.build != last.build) {
			return
		}
		last = l
	}
	out.doubtIf(r.expecting.differs, ExpectedHealed)
	r.expecting, r.points = &expecting{offered: r.expecting.offered}, r.points[:0]
}

// hashOf is what is compared of a value of one of the outline's keys.
func (c *comparison) hashOf(key int32, value block.Text) uint64 {
	if !c.isMasked() || !c.masks[key].HidesAny() {
		return c.outline.Hash(value)
	}
	for int(value) >= len(c.maskedHashes) {
		c.maskedHashes = append(c.maskedHashes, 0)
	}
	if c.maskedHashes[value] == 0 {
		c.maskedHashes[value] = c.masks[key].Hash(c.outline.Bytes(value))
	}
	return c.maskedHashes[value]
}

// maskedVariant stands for a record's own. After a rule's end it is that, so that the reducer must give what differs.
func (c *comparison) maskedVariant(keys []int32, uses []block.OutlineUse, own uint64) (variant uint64) {
	if len(c.expecting.inForce) < len(c.expecting.applied) {
		return own
	}
	for i, use := range uses {
		variant = mix(mix(variant+c.hashOf(keys[i], use.Before)) + c.hashOf(keys[i], use.After))
	}
	return variant
}

// wholePoints is the most that holdWhole adds.
const wholePoints = 5

// holdWhole compares a key's whole values, between the logs that run the same of the expected builds and have once held the same there.
// Such logs share a tag, which goes from each of their values to the next. Its points are kept apart by a term in their sums.
func (c *comparison) holdWhole(l *lane, key uint64, use block.OutlineUse, before, after tally) error {
	const ofAnyLog, ofATag, ofNoRule = 1, 2, 3 // a term of zero would give the key's own point
	x, class := c.expecting, uint64(ofNoRule)
	for i, rule := range x.inForce {
		if rule.Build == l.build {
			class += digestOf(history.Dot{Seq: uint64(i)})
		}
	}
	found, left := c.outline.Hash(use.Before), c.outline.Hash(use.After)
	settle := func(events tally, term, value uint64) uint64 {
		return c.pointAt(key, tally{events.sum + mix(term), events.newest}, value).value
	}
	if !x.differs && settle(after, ofAnyLog, left) != left {
		x.differs, c.out.Doubt = true, ExpectedSplit
	}
	own := mix(class + found)
	tag := settle(before, own+ofATag, own)
	settle(after, mix(class+left)+ofATag, tag)
	if settle(after, own, left) != left || settle(after, tag, left) != left {
		return errTwoValues
	}
	return nil
}

// isExplained reports whether a replay gives a record's outcome, but for what its rules allow.
func (x *record) isExplained(after func(i int) []byte) bool {
	for i, c := range x.changes {
		if bytes.Equal(c.After, after(i)) {
			continue
		} else if _, wholly := x.rules.Explain(expected.Pair{Key: c.Key, X: c.After, Y: after(i)}); !wholly {
			return false
		}
	}
	return true
}
