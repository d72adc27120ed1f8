package examine

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
)

// trail is one side's walk back through a key's touches.
type trail struct {
	w     *window
	side  int
	touch int32

	pos   history.Pos // of the earliest touch so far
	found []byte      // the value before it
	drift *Finding    // the finding, should that be where it drifted
	end   trailEnd
	known bool // an untouched one: the life is known to have begun so
}

type trailEnd uint8

const (
	unbroken trailEnd = iota // an event left what the next one found
	broken
	untouched // the life began with the key as it was found
)

func (l *Ledger) trace(side int, doubts []*doubt) error {
	life := l.stretch.Lives[side]
	waiting := slices.SortedFunc(slices.Values(doubts), func(x, y *doubt) int {
		return cmp.Compare(y.trails[side].pos, x.trails[side].pos)
	})
	active := map[string][]*doubt{}
	sought := func() (keys []string, floor history.Pos) {
		if len(waiting) > 0 {
			floor = waiting[0].trails[side].pos
		}
		return slices.Collect(maps.Keys(active)), floor
	}
	for len(waiting) > 0 {
		for e, err := range life.Log.BackwardFor(life.Base+1, waiting[0].trails[side].pos, sought) {
			if err != nil {
				return err
			}
			for i := range e.Changes {
				if key := e.Changes[i].Key; active[key] != nil {
					if active[key] = slices.DeleteFunc(active[key], func(d *doubt) bool { return d.trails[side].follow(e, &e.Changes[i]) }); len(active[key]) == 0 {
						delete(active, key)
					}
				}
			}
			for ; len(waiting) > 0 && waiting[0].trails[side].pos >= e.Pos; waiting = waiting[1:] {
				active[waiting[0].key] = append(active[waiting[0].key], waiting[0])
			}
			if len(active) == 0 {
				break
			}
		}
	}
	if len(active) == 0 {
		return nil
	}
	base, err := l.stretch.Replayer.StateThrough(life, life.Base)
	if err != nil {
		return err
	}
	for key, doubts := range active {
		for _, d := range doubts {
			t := &d.trails[side]
			if left, known := base.Value(key); known && !bytes.Equal(left, t.found) {
				t.breakAt(life.Base, key, left)
			} else if life.Start != timeline.Born {
				t.end, t.known = untouched, known
			}
		}
	}
	return nil
}

// follow takes the key's previous touch, and reports whether the trail ends
// there. It goes on past one that changed nothing, such as a check or a harmless
// repeat, which the other side has no record to compare with.
func (t *trail) follow(e *timeline.Entry, c *history.Change) bool {
	if !bytes.Equal(c.After, t.found) {
		if e.Kind != history.Event {
			return false // as in a window, a drift dates from the last event
		}
		t.breakAt(e.Pos, c.Key, c.After)
		return true
	}
	if e.Kind == history.Event && !bytes.Equal(c.Before, c.After) {
		return true
	}
	t.pos = e.Pos
	return false
}

func (t *trail) breakAt(since history.Pos, key string, left []byte) {
	t.end, t.drift.Since, t.drift.At[t.side] = broken, since, t.pos
	t.drift.Witness = []Witness{{Key: key, Value: bytes.Clone(left)}, {Key: key, Value: t.found}}
}

// relabel names the event that a trail broke at, which may come before the one that it set out from.
func (t *trail) relabel(life *timeline.Life) error {
	e, err := life.Log.At(t.pos)
	if err != nil || e.Kind != history.Event || e.ID == t.drift.ID {
		return err
	}
	f := t.drift
	if f.ID, f.After, f.At[1-t.side] = e.ID, (history.ID{}), 0; repeated(e) {
		f.After, err = lastNewBefore(life, e.Pos)
	}
	f.ID.Origin, f.After.Origin = strings.Clone(f.ID.Origin), strings.Clone(f.After.Origin)
	return err
}

// settleByCheck breaks a trail that runs back to a life's start, if a later check shows that drift's trace on its side.
func (l *Ledger) settleByCheck(d *doubt) {
	for _, check := range l.skewed {
		t, other := &d.trails[check.Side], d.values[1-check.Side]
		if check.Kind == Drift && t.end == untouched && check.At[check.Side] > t.pos && check.Skew == (history.StateHash{}).Replace(d.key, other, t.found) {
			t.breakAt(l.stretch.Lives[check.Side].Base, d.key, other)
		}
	}
}

// beginning is what Begin found.
type beginning struct {
	even    bool
	opening *Finding
}

// clearRestore turns a trail that runs back to a restore into a drift since then, if the other
// side's trail is sound and other keys account for all that the restore's hash was wrong by.
func (l *Ledger) clearRestore(d *doubt, begin func() (beginning, error)) error {
	for side, life := range l.stretch.Lives {
		t, other := &d.trails[side], &d.trails[1-side]
		restored := life.Start == timeline.Restored || life.Start == timeline.AfterExpiry && l.stretch.Lives[1-side].Start == timeline.Restored
		if t.end != untouched || !restored || d.second || other.end != unbroken && (!other.known || t.known) {
			continue
		}
		b, err := begin()
		if err != nil {
			return err
		}
		// An opening that the ledger wasn't given has healed.
		accounted := b.opening != nil && !slices.Contains(b.opening.Keys, d.key) && !b.opening.Veiled && (l.opening == nil || l.opening.Complete())
		if b.even || accounted {
			t.breakAt(life.Base, d.key, d.values[1-side])
		}
	}
	return nil
}

// clearBothRestores breaks one of two trails that run back to snapshots with the same hash, which
// can't have differed. If neither's values are known, it is that of the likelier side to be wrong.
func (l *Ledger) clearBothRestores(d *doubt, begin func() (beginning, error)) error {
	if d.second || d.trails[0].end != untouched || d.trails[1].end != untouched || l.stretch.afterExpiry() || l.stretch.afterGap() {
		return nil
	}
	if b, err := begin(); !b.even {
		return err
	}
	suspect, err := l.stretch.newOpening()
	if err == nil {
		d.trails[suspect.Side].breakAt(l.stretch.Lives[suspect.Side].Base, d.key, d.values[1-suspect.Side])
	}
	return err
}
