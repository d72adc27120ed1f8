package verdict

import (
	"bytes"
	"cmp"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/examine"
	"example.com/splitpoint/internal/replay"
	"example.com/splitpoint/internal/timeline"
)

// alikeReach is how many positions to either side of a lead wrongAlike reads.
const alikeReach = 512

// use is what one record says of a key that drifted.
type use struct {
	*timeline.Entry
	left          []byte // by the previous use
	before, after []byte
	first         bool // nothing says what was left, so that it may have drifted, or come so in a snapshot
	extra         bool // a repeat or a check, which the other side needn't have
}

func (u use) drift() examine.Mask { return examine.Difference(u.left, u.before) }

// wrongAlike reports whether a lead is a drift or a repeat that the other side
// matched before the two next held the same events for its key. A window sees that
// by itself only if no edge or bound falls nearby, so this goes by the logs alone.
func (l *lead) wrongAlike() (bool, error) {
	if l.Kind == examine.Unexplained {
		return l.besideDrift()
	}
	if l.Kind == examine.Duplicate && l.Healed() {
		return l.repeatedAlike()
	}
	if l.Kind != examine.Drift {
		return false, nil
	}
	if len(l.Keys) == 0 || l.Residue() != (history.StateHash{}) {
		named, err := l.foundLater()
		if named == nil {
			return false, err
		}
		return named.wrongAlike()
	}
	for _, key := range l.Keys {
		slot, closed, err := l.slot(key)
		if err != nil {
			return false, err
		}
		if matched, err := l.matched(key, slot, closed); !matched || err != nil {
			return false, err
		}
	}
	return true, nil
}

// foundLater returns the drift that a check shows as the nearby event that finds it, or nil.
// No window notes that event if it finds the same value on both sides.
func (l *lead) foundLater() (*lead, error) {
	life, at, left := l.life(), l.At[l.Side], map[string][]byte{}
	for e, err := range life.Log.Scan(max(life.Base, at-min(at, alikeReach))+1, min(life.End, at+alikeReach)) {
		if err != nil {
			return nil, err
		}
		for i := 0; i < len(e.Changes) && e.Kind == history.Event; i++ {
			c := e.Changes[i]
			if e.Pos > at && l.Skew == (history.StateHash{}).Replace(c.Key, left[c.Key], c.Before) {
				f := &examine.Finding{Kind: examine.Drift, Side: l.Side, ID: e.ID, Keys: []string{c.Key}}
				f.At[l.Side] = e.Pos
				return &lead{f, l.thread}, nil
			}
			left[c.Key] = c.After
		}
	}
	return nil, nil
}

// slot returns both sides' uses of a key around a lead, its own side's first. See slotAround.
func (l *lead) slot(key string) (slot [2][]use, closed bool, err error) {
	own, err := l.usesNear(l.life(), key)
	other, otherErr := l.usesNear(l.thread.Lives[1-l.Side], key)
	slot, closed = slotAround([2][]use{own, other}, l.At[l.Side])
	return slot, closed, cmp.Or(err, otherErr)
}

// matched reports whether a slot's second side drifted to the same effect as its first.
func (l *lead) matched(key string, slot [2][]use, closed bool) (bool, error) {
	first := slices.IndexFunc(slot[0], func(u use) bool { return u.Pos >= l.At[l.Side] && u.drift() != 0 })
	if first < 0 || slot[0][first].Pos > l.At[l.Side] {
		// If the event found just what a check had listed, the drift is that check's.
		i := slices.IndexFunc(slot[0], func(u use) bool { return u.Pos == l.At[l.Side] })
		if i > 0 && l.ID.Seq > 0 && slot[0][i-1].Kind == history.Check {
			return true, nil
		} else if first < 0 {
			return false, nil
		}
	}
	own := slot[0][first]
	same := own.drift().Agree
	twin := slices.IndexFunc(slot[1], func(u use) bool { return u.drift()&own.drift() != 0 || u.first && same(own.before, u.before) })
	if twin < 0 {
		return false, nil
	}
	if late, err := l.pastRange(slot[1][:twin+1]); late || err != nil {
		return false, err
	}
	if same(own.left, slot[1][twin].left) && same(own.before, slot[1][twin].before) {
		return true, nil
	}
	if !same(slot[0][len(slot[0])-1].after, slot[1][len(slot[1])-1].after) && (closed || !l.Healed()) {
		return false, nil
	}
	if same(own.before, slot[1][twin].before) {
		return true, nil
	}
	// They drifted to different values. Equal ends show that they did alike only if nothing overwrote them.
	values := map[string][2]replay.Value{key: {{Seen: own.left}, {Seen: own.before}}}
	for _, u := range slot[0][first:] {
		if !u.extra && !u.Whole() {
			if err := advance(l.thread.Replayer, u.Entry, values); err != nil {
				return false, err
			}
		}
	}
	return len(values) > 0, nil
}

// repeatedAlike reports whether the other side made a lead's repeat too, about then, and
// not to another effect. The ledger pairs such repeats only while the first is unhealed.
func (l *lead) repeatedAlike() (bool, error) {
	if l.Kind != examine.Duplicate {
		return false, nil
	}
	twin := func(u use) bool { return u.extra && u.ID == l.ID && u.Changed() }
	uses, err := l.usesNear(l.thread.Lives[1-l.Side], l.Keys[0])
	if !slices.ContainsFunc(uses, twin) {
		return false, err
	}
	slot, closed, err := l.slot(l.Keys[0])
	drifts := slices.ContainsFunc(slices.Concat(slot[:]...), func(u use) bool { return u.drift() != 0 })
	parted := closed && !drifts && slices.ContainsFunc(slot[1], twin) && !bytes.Equal(slot[0][len(slot[0])-1].after, slot[1][len(slot[1])-1].after)
	return !parted, err
}

// pastRange reports whether the last of the other side's uses shows its drift only after the range.
// A check or a repeat is in no cut, so there it takes an earlier use that late to rule the drift out.
func (l *lead) pastRange(uses []use) (bool, error) {
	found := uses[len(uses)-1]
	if l.thread.Limit == nil {
		return false, nil
	}
	end, err := l.thread.End()
	if err != nil {
		return false, err
	}
	last, _, err := l.thread.Lives[1-l.Side].LastInside(end, found.Pos)
	if found.extra {
		return len(uses) > 1 && uses[len(uses)-2].Pos >= last, err
	}
	return found.Pos > last, err
}

// besideDrift reports whether a lead is a passing difference that replay couldn't explain
// because a drift lay across a window's edge. That drift is judged by itself.
func (l *lead) besideDrift() (bool, error) {
	if !l.Healed() {
		return false, nil
	}
	for _, life := range l.thread.Lives {
		uses, err := l.usesNear(life, l.Keys[0])
		if err != nil || slices.ContainsFunc(uses, func(u use) bool { return u.drift() != 0 }) {
			return err == nil, err
		}
	}
	return false, nil
}

// caughtUp reports whether a drift has healed by a like one on the other side.
// No window sees that if only a check or a repeat found the second.
func (l *lead) caughtUp() (bool, error) {
	t := l.thread
	answers := func(f *examine.Finding) bool {
		return f.Kind == examine.Drift && f.Side != l.Side && (len(l.Keys) == 0 || len(f.Keys) == 0 || shareKey(f, l.Finding))
	}
	if l.Kind != examine.Drift || t.inHand(answers) == nil {
		return false, nil
	}
	if len(l.Damage) == 1 {
		slot, closed, err := l.slot(l.Damage[0].Key)
		if err != nil {
			return false, err
		}
		if closed && len(slot[0]) > 0 { // the key's next event, even if it is past the range, may have found them equal
			own, other := slot[0][len(slot[0])-1], slot[1][len(slot[1])-1]
			if own.Dot == other.Dot && l.Damage[0].Ever.Agree(own.before, other.before) {
				return true, nil
			}
		}
	}
	return t.EndEqualIn(l.Damage)
}

// usesNear lists a life's uses of a key, around where a drift was found.
func (l *lead) usesNear(life *timeline.Life, key string) (uses []use, err error) {
	at := l.At[l.Side]
	if near := cmp.Or(l.After, l.ID); life != l.life() && near.Seq > 0 {
		var found bool
		if at, found, err = life.Locate(near, at, true); err != nil {
			return nil, err
		} else if !found {
			at = life.End
		}
	}
	from := max(life.Base, at-min(at, alikeReach))
	first, err := life.First()
	if err != nil {
		return nil, err
	}
	var left []byte
	known, seen := from == 0 && life.Start == timeline.Born, map[history.Dot]bool{}
	for e, err := range life.Log.Scan(from+1, min(life.End, at+alikeReach)) {
		if err != nil {
			return nil, err
		}
		c, whole := e.Change(key), e.Kind != history.Event
		if c == nil && (!whole || !e.Extra.Listed) {
			continue
		}
		u := use{Entry: e, first: !known, extra: whole || seen[e.Dot] || first.Cut.Has(e.Dot)}
		if c != nil {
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

// slotAround returns the shortest runs of uses that hold the same events, and reach a position
// on the first side. They are closed unless they hold events that one side alone has.
func slotAround(uses [2][]use, pos history.Pos) (slot [2][]use, closed bool) {
	sides := map[history.Dot]int{}
	for _, u := range slices.Concat(uses[:]...) {
		if !u.extra {
			sides[u.Dot]++
		}
	}
	paired := func(u use) bool { return !u.extra && sides[u.Dot] == 2 }
	waiting := map[history.Dot]bool{}
	for len(waiting) > 0 || len(slot[0]) == 0 || slot[0][len(slot[0])-1].Pos < pos {
		if len(waiting) == 0 {
			slot = [2][]use{}
		}
		if !slices.ContainsFunc(uses[0], paired) {
			return uses, false
		}
		for side := range uses {
			next := slices.IndexFunc(uses[side], paired)
			if dot := uses[side][next].Dot; waiting[dot] {
				delete(waiting, dot)
			} else {
				waiting[dot] = true
			}
			slot[side], uses[side] = append(slot[side], uses[side][:next+1]...), uses[side][next+1:]
		}
	}
	return slot, !slices.ContainsFunc(slices.Concat(slot[:]...), func(u use) bool { return !u.extra && !paired(u) })
}
