package calm

import (
	"cmp"
	"slices"

	"example.com/splitpoint/internal/format/block"
)

// Where records disagree, a visit must look at once. But the room goes on, and is then calm for as long as nothing
// happens that could change its listing. A key that has had two values is damaged, and isn't compared between logs. Instead:
//
//   - It is a doubt if a log finds there anything but what it has left.
//   - The reducer must reproduce each record, as of any event whose records differ (variants.go).
//   - Two orders of its events are a doubt until all logs have them, since they may not commute.
//
// The split may have healed once a key is equal again, or a log loads a state, or leaves. Each of those is a doubt too.

const maxDamaged = 32

// unknownValue stands in lane.damaged for one that no record has shown.
const unknownValue = 1<<64 - 1

// damage is what a room keeps for its splits.
type damage struct {
	hasSplit bool
	damaged  []uint64 // the hashes of keys
}

// NoteSplits says, before a block or a seed, whether a room may have a split that hasn't healed.
func (r *Room) NoteSplits(unhealed bool) {
	for i := 0; i < len(r.lanes) && unhealed; i++ {
		r.lanes[i].level = false
	}
	r.hasSplit, r.wasMasked, r.hasUnchecked = unhealed, r.wasMasked || unhealed, r.hasUnchecked || unhealed
	for !unhealed && len(r.damaged) > 0 {
		r.mend(0)
	}
}

// differ notes that some rule is broken. It returns that as an alarm if the room leaves paths out.
func (c *comparison) differ(rule Alarm) error {
	if c.isMasked() {
		return rule
	}
	if !c.warming || !c.hasSplit { // a seed comes amid the damage
		c.out.Differs = cmp.Or(c.out.Differs, rule)
	}
	c.NoteSplits(true)
	c.leaveToVisits(c.known)
	return nil
}

// mend has a damaged key compared again.
func (r *Room) mend(i int) {
	r.markUnsure(r.known)
	r.points = slices.DeleteFunc(r.points, func(p point) bool { return p.key == r.damaged[i] })
	r.damaged = slices.Delete(r.damaged, i, i+1)
	for _, l := range r.lanes {
		if i < len(l.damaged) {
			l.damaged = slices.Delete(l.damaged, i, i+1)
		}
	}
}

// valueOf returns where a lane keeps its value of a damaged key.
func (l *lane) valueOf(i int) *uint64 {
	for len(l.damaged) <= i {
		l.damaged = append(l.damaged, unknownValue)
	}
	return &l.damaged[i]
}

// holdKey takes what a record has found and left in one of the outline's keys. It reports whether no log had shown the first.
func (c *comparison) holdKey(l *lane, key int32, use block.OutlineUse, before, after tally, isFirstRecord bool) (isNews bool, err error) {
	name, found, left := c.outline.Keys[key].Hash, c.hashOf(key, use.Before), c.hashOf(key, use.After)
	known := len(c.points)
	from := c.pointAt(name, before, found)
	isNews, from.passed = len(c.points) > known, from.passed || before != after
	isAsKnown, known := from.value == found, len(c.points)
	isAsKnown = c.pointAt(name, after, left).value == left && isAsKnown
	i := slices.Index(c.damaged, name)
	switch {
	case i < 0 && isAsKnown:
		return isNews, nil
	case i < 0 && len(c.damaged) == maxDamaged:
		return false, errTwoValues
	case i < 0:
		i, err = c.markDamaged(key), c.differ(errTwoValues)
	case !isFirstRecord && len(c.points) > known:
		c.leaveToVisits(c.known)
	case *l.valueOf(i) == unknownValue:
		c.out.doubtIf(!c.warming, BesideASplit)
	case *l.valueOf(i) != found:
		err = c.differ(errTwoValues)
	}
	*l.valueOf(i) = left
	return false, err
}

// markDamaged gives each log the value that all have had so far after its events, and returns the key's index.
func (c *comparison) markDamaged(key int32) int {
	i, name := len(c.damaged), c.outline.Keys[key].Hash
	c.damaged = append(c.damaged, name)
	for _, l := range c.lanes {
		if l.retired || l.stateless || l.lacks > 0 {
			continue
		} else if number, isShown := c.pointIndex.find(name + c.sumsOf(l)[c.keyOf[key]].sum); isShown {
			*l.valueOf(i) = c.points[number].value
		}
	}
	return i
}

// mendEqualKeys comes after a block. A key that has events on their way may be equal by chance, which only costs a doubt.
func (r *Room) mendEqualKeys(out *Outcome) {
	for i := range slices.Backward(r.damaged) {
		var values []uint64
		for _, l := range r.lanes {
			if !l.retired && !l.stateless {
				values = append(values, *l.valueOf(i))
			}
		}
		if values = slices.Compact(values); len(values) == 1 && values[0] != unknownValue {
			r.mend(i)
			out.doubtIf(!r.warming, BesideASplit)
		}
	}
}

// inheritDamage is for a lane that loads a state. Its values are known if some log is in just that one.
func (r *Room) inheritDamage(l *lane, cut tops, state uint64) {
	if i := slices.IndexFunc(r.lanes, func(other *lane) bool {
		return !other.stateless && other.holds() == state && other.cut.equals(cut)
	}); i >= 0 {
		l.damaged = slices.Clone(r.lanes[i].damaged)
	} else {
		l.damaged = nil
	}
}
