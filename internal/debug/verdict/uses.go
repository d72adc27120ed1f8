package verdict

import (
	"cmp"
	"iter"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/examine"
	"example.com/splitpoint/internal/debug/timeline"
)

// Where two faults meet on one key, what a window makes of them depends on where
// its edges fall. Such a key is read again here, from the logs alone.

// usesReach is how many positions to either side of a lead are read.
const usesReach = 512

// use is what one record says of a key.
type use struct {
	*timeline.Entry
	left          []byte // by the previous use
	before, after []byte
	first         bool // nothing says what was left, so that it may have drifted, or come so in a snapshot
	extra         bool // a repeat or a check, which the other side needn't have
	owed          bool // the other side began with it
}

func (u use) drift() examine.Mask { return examine.Difference(u.left, u.before) }

// slot is both sides' uses of a key, a lead's own side first, between two points at which they held the same events for it.
type slot struct {
	uses   [2][]use
	closed bool // it holds no event that one side alone has
	rest   bool // it is what follows the last such point
}

func (s slot) last(side int) use { return s.uses[side][len(s.uses[side])-1] }

func (s slot) any(match func(use) bool) bool {
	return slices.ContainsFunc(s.uses[0], match) || slices.ContainsFunc(s.uses[1], match)
}

// slots returns the slots of a key from the one that holds a lead on. There is at least one.
func (l *lead) slots(key string) (slots []slot, err error) {
	own, err := l.usesNear(l.Side, key)
	other, otherErr := l.usesNear(1-l.Side, key)
	for s := range divide([2][]use{own, other}) {
		if len(slots) > 0 || s.rest || s.last(0).Pos >= l.At[l.Side] {
			slots = append(slots, s)
		}
	}
	return slots, cmp.Or(err, otherErr)
}

// usesNear lists one side's uses of a key, around a lead.
func (l *lead) usesNear(side int, key string) (uses []use, err error) {
	life, at := l.thread.Lives[side], l.At[l.Side]
	if near := cmp.Or(l.After, l.ID); life != l.life() && near.Seq > 0 {
		var found bool
		if at, found, err = life.Locate(near, at, true); err != nil {
			return nil, err
		} else if !found {
			at = life.End
		}
	}
	from := max(life.Base, at-min(at, usesReach))
	first, err := life.First()
	other, otherErr := l.thread.Lives[1-side].First()
	if err = cmp.Or(err, otherErr); err != nil {
		return nil, err
	}
	var left []byte
	known, seen := from == 0 && life.Start == timeline.Born, map[history.Dot]bool{}
	for e, err := range life.Log.Scan(from+1, min(life.End, at+usesReach)) {
		if err != nil {
			return nil, err
		}
		c, whole := e.Change(key), e.Kind != history.Event
		if c == nil && (!whole || !e.Extra.Listed) {
			continue
		}
		u := use{Entry: e, first: !known, extra: whole || seen[e.Dot] || first.Cut.Has(e.Dot)}
		if u.owed = !u.extra && other.Cut.Has(e.Dot); c != nil {
			u.before, u.after = c.Before, c.After
		}
		if whole {
			u.before = u.after
		}
		if u.left = left; !known || len(uses) == 0 && e.Whole() { // even an empty whole state has a hash
			u.left = u.before
		}
		uses, left, known, seen[e.Dot] = append(uses, u), u.after, true, true
	}
	return uses, nil
}

// divide yields the shortest runs of uses that hold the same events, and then the rest.
func divide(uses [2][]use) iter.Seq[slot] {
	sides := map[history.Dot]int{}
	for _, u := range slices.Concat(uses[:]...) {
		if !u.extra {
			sides[u.Dot]++
		}
	}
	paired := func(u use) bool { return !u.extra && sides[u.Dot] == 2 }
	owed := func(u use) bool { return u.owed }
	return func(yield func(slot) bool) {
		var taken [2]int
		for waiting := map[history.Dot]bool{}; slices.ContainsFunc(uses[0][taken[0]:], paired); {
			for side := range uses {
				taken[side] += 1 + slices.IndexFunc(uses[side][taken[side]:], paired)
				if dot := uses[side][taken[side]-1].Dot; waiting[dot] {
					delete(waiting, dot)
				} else {
					waiting[dot] = true
				}
			}
			if len(waiting) > 0 || slices.ContainsFunc(uses[0][taken[0]:], owed) || slices.ContainsFunc(uses[1][taken[1]:], owed) {
				continue
			}
			s := slot{uses: [2][]use{uses[0][:taken[0]], uses[1][:taken[1]]}}
			if s.closed = !s.any(func(u use) bool { return !u.extra && !u.owed && !paired(u) }); !yield(s) {
				return
			}
			uses, taken = [2][]use{uses[0][taken[0]:], uses[1][taken[1]:]}, [2]int{}
		}
		yield(slot{uses: uses, rest: true})
	}
}
