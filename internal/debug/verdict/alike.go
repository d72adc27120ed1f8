package verdict

import (
	"bytes"
	"cmp"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/examine"
	"example.com/splitpoint/internal/debug/replay"
)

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
	if l.thread.inHand(l.isExpiredTwin) != nil {
		return true, nil
	}
	for _, key := range l.Keys {
		slots, err := l.slots(key)
		if err != nil {
			return false, err
		}
		if matched, err := l.matched(key, slots[0].uses, slots[0].closed); !matched || err != nil {
			return false, err
		}
	}
	return true, nil
}

// isExpiredTwin reports whether a finding is the same drift on the other side, which only the marks remember.
func (l *lead) isExpiredTwin(f *examine.Finding) bool {
	alike := f.Kind == examine.Drift && f.Side != l.Side && l.Healed() && f.HealedBy == l.HealedBy && slices.Equal(f.Keys, l.Keys)
	if !alike || !l.thread.expired(f) || len(f.Witness) != 2 || len(l.Witness) != 2 {
		return false
	}
	same := examine.Difference(l.Witness[0].Value, l.Witness[1].Value).Agree
	return same(l.Witness[0].Value, f.Witness[0].Value) && same(l.Witness[1].Value, f.Witness[1].Value)
}

// foundLater returns the drift that a check shows as the nearby event that finds it, or nil.
// No window notes that event if it finds the same value on both sides.
func (l *lead) foundLater() (*lead, error) {
	life, at, left := l.life(), l.At[l.Side], map[string][]byte{}
	for e, err := range life.Log.Scan(max(life.Base, at-min(at, usesReach))+1, min(life.End, at+usesReach)) {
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
	uses, err := l.usesNear(1-l.Side, l.Keys[0])
	own, ownErr := l.usesNear(l.Side, l.Keys[0])
	own = slices.DeleteFunc(own, func(u use) bool { return !twin(u) || u.Pos >= l.At[l.Side] })
	// Each of the other side's repeats matches only one.
	if uses = slices.DeleteFunc(uses, func(u use) bool { return !twin(u) }); len(uses) <= len(own) || ownErr != nil {
		return false, cmp.Or(err, ownErr)
	}
	slots, err := l.slots(l.Keys[0])
	s := slots[0]
	if !s.closed || !slices.ContainsFunc(s.uses[1], twin) || s.any(func(u use) bool { return u.drift() != 0 }) {
		return true, err
	}
	alone := l.thread.inHand(func(f *examine.Finding) bool {
		inside := func(side int) bool {
			return slices.ContainsFunc(s.uses[side], func(u use) bool { return u.Pos == f.At[side^l.Side] })
		}
		return f.Standing == examine.Firm && f.Kind != examine.Duplicate && shareKey(f, l.Finding) && (inside(0) || inside(1))
	}) == nil
	parted := bytes.Equal(s.uses[0][0].before, s.uses[1][0].before) && !bytes.Equal(s.last(0).after, s.last(1).after)
	return !alone || !parted, err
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
	for side := range l.thread.Lives {
		uses, err := l.usesNear(side, l.Keys[0])
		if err != nil || slices.ContainsFunc(uses, func(u use) bool { return u.drift() != 0 }) {
			return err == nil, err
		}
	}
	return false, nil
}

// caughtUp reports whether a drift or a restore's change has healed by a like one on the other side.
// No window sees that if only a check or a repeat found the second.
func (l *lead) caughtUp() (bool, error) {
	t := l.thread
	answers := func(f *examine.Finding) bool {
		return (f.Kind == examine.Drift || f.Kind == examine.Opening) && f.Side != l.Side && (len(l.Keys) == 0 || len(f.Keys) == 0 || shareKey(f, l.Finding))
	}
	if l.Kind != examine.Drift && l.Kind != examine.Opening || t.inHand(answers) == nil {
		return false, nil
	}
	if len(l.Damage) == 1 && l.Kind == examine.Drift {
		slots, err := l.slots(l.Damage[0].Key)
		if err != nil {
			return false, err
		}
		if slots[0].closed { // the key's next event, even if it is past the range, may have found them equal
			own, other := slots[0].last(0), slots[0].last(1)
			if own.Dot == other.Dot && l.Damage[0].Ever.Agree(own.before, other.before) {
				return true, nil
			}
		}
	}
	return t.EndEqualIn(l.Damage)
}
