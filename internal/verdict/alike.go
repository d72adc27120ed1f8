package verdict

import (
	"bytes"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/examine"
	"example.com/splitpoint/internal/timeline"
)

// alikeReach is how many positions to either side of a drift driftedAlike reads.
const alikeReach = examine.DefaultWindow

// use is one event's use of the key that drifted.
type use struct {
	*timeline.Entry
	before, after []byte
	drifted       bool
	repeat        bool
}

// driftedAlike reports whether a lead is a drift that the other side matched
// before the two next held the same events for its key. A window sees that by
// itself only if no edge falls nearby, so this goes by the logs alone.
func (l *lead) driftedAlike() (bool, error) {
	if l.Kind != examine.Drift || l.ID.Seq == 0 || !l.Healed() {
		return false, nil
	}
	var uses [2][]use
	for side, life := range l.thread.Lives {
		var err error
		if uses[side], err = l.usesNear(life); err != nil {
			return false, err
		}
	}
	end, err := l.thread.End()
	if err != nil {
		return false, err
	}
	slot, closed := slotAround(uses, end, l.Side, l.At[l.Side])
	own, other := slot[l.Side], slot[1-l.Side]
	if len(own) == 0 || !slices.ContainsFunc(other, func(u use) bool { return u.drifted }) {
		return false, nil
	}
	if own[0].drifted && other[0].drifted && !bytes.Equal(own[0].before, other[0].before) {
		return false, nil // they were seen to differ
	}
	return !closed || bytes.Equal(own[len(own)-1].after, other[len(other)-1].after), nil
}

// usesNear lists a life's uses of a drift's key, around the event that found it.
func (l *lead) usesNear(life *timeline.Life) (uses []use, err error) {
	at, found := l.At[l.Side], true
	if life != l.life() {
		if at, found, err = life.Locate(l.ID, at, true); err != nil {
			return nil, err
		} else if !found {
			at = life.End
		}
	}
	from := max(life.Base, at-min(at, alikeReach))
	var left []byte
	known, seen := from == 0 && life.Start == timeline.Born, map[history.Dot]bool{}
	for e, err := range life.Log.Scan(from+1, min(life.End, at+alikeReach)) {
		if err != nil {
			return nil, err
		}
		if c := e.Change(l.Keys[0]); c != nil && e.Kind == history.Event {
			uses = append(uses, use{e, c.Before, c.After, known && !bytes.Equal(left, c.Before), seen[e.Dot]})
			left, known, seen[e.Dot] = c.After, true, true
		}
	}
	return uses, nil
}

// slotAround returns the shortest runs of uses that hold one side's position and the
// same events of a cut. They are closed if they hold no other events, so that their ends compare.
func slotAround(uses [2][]use, cut *history.Cut, side int, pos history.Pos) (slot [2][]use, closed bool) {
	sides := map[history.Dot]int{}
	for _, u := range slices.Concat(uses[:]...) {
		if !u.repeat && cut.Has(u.Dot) {
			sides[u.Dot]++
		}
	}
	paired := func(u use) bool { return !u.repeat && sides[u.Dot] == 2 }
	waiting := map[history.Dot]bool{}
	for closed = true; ; {
		for i := range uses {
			next := slices.IndexFunc(uses[i], paired)
			if next < 0 {
				return [2][]use{append(slot[0], uses[0]...), append(slot[1], uses[1]...)}, false
			}
			closed = closed && !slices.ContainsFunc(uses[i][:next], func(u use) bool { return !u.repeat })
			if dot := uses[i][next].Dot; waiting[dot] {
				delete(waiting, dot)
			} else {
				waiting[dot] = true
			}
			slot[i], uses[i] = append(slot[i], uses[i][:next+1]...), uses[i][next+1:]
		}
		if len(waiting) > 0 {
			continue
		}
		if slot[side][len(slot[side])-1].Pos >= pos {
			return slot, closed
		}
		slot, closed = [2][]use{}, true
	}
}
