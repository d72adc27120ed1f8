package lineage

import (
	"bytes"
	"iter"
	"maps"
	"slices"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
)

// A log with no opening restore may have begun in a running room. This file weighs the signs of that: the log lacks an
// event that may precede its capture, and yet finds a value in that event's key. DoubtStart then settles it.

// Signs are what a reader has seen of a root's lineage that an empty start wouldn't explain.
type Signs struct {
	Unseen  *history.Cut    // events that it lacks, of which no split says what they changed
	Skips   []Skip          // those of which one does
	Found   map[string]bool // keys in which it found a value that it hadn't written
	Differs bool            // it starts unequal to another on some key
}

// Skip is an event that a lineage seems to have skipped, with the keys that this left different.
type Skip struct {
	Event *timeline.Entry // another log's record of it, or nil
	Keys  []string
}

// ProbeStart is DoubtStart for a reader that makes no pass, and so has no split to go by.
func (f *Forest) ProbeStart(root *Life) error {
	if root.Start != timeline.Born || root.Blind() {
		return nil
	}
	lacked, err := root.LackedFirsts()
	if err != nil || lacked.Size() == 0 {
		return err
	}
	occupied, err := f.findsSkippedKeysWritten(root, Signs{Unseen: lacked})
	if err == nil {
		_, err = f.DoubtStart(root, nil, occupied, root.Version)
	}
	return err
}

// WasOccupied reports whether some signs show that a root didn't begin empty.
func (f *Forest) WasOccupied(root *Life, signs Signs) (bool, error) {
	if whole, err := root.Whole(); whole || err != nil { // then any event that it lacks has the key
		return len(signs.Found) > 0 || signs.Differs, err
	}
	return f.findsSkippedKeysWritten(root, signs)
}

// findsSkippedKeysWritten reports whether a root's first use of a lacked event's key finds a value, however far on it lies.
func (f *Forest) findsSkippedKeysWritten(root *Life, signs Signs) (bool, error) {
	skipped, err := f.KeysChangedBy(signs.Unseen, root)
	if err != nil {
		return false, err
	}
	last, err := root.Last()
	if err != nil {
		return false, err
	}
	for _, skip := range signs.Skips {
		if skip.Event != nil && root.Start == timeline.Born && descends(skip.Event, last.Cut) {
			continue
		}
		for _, key := range skip.Keys {
			skipped[key] = true
		}
	}
	for key := range signs.Found {
		if skipped[key] {
			return true, nil
		}
	}
	written, err := root.ValuesFound(skipped, 0)
	return len(written) > 0, err
}

// descends reports whether an event is the child of one of some. If those came after a log's capture began, so did it.
func descends(e *timeline.Entry, from *history.Cut) bool {
	previous := history.Dot{Origin: e.Dot.Origin, Seq: e.Dot.Seq - 1}
	return previous.Seq > 0 && from.Has(previous) || slices.ContainsFunc(e.ParentDots, from.Has)
}

// LackedFirsts returns the origins' first events that a life has heard of by its end, and never applies.
func (life *Life) LackedFirsts() (*history.Cut, error) {
	last, err := life.Last()
	if err != nil {
		return nil, err
	}
	lacked := history.NewCut(last.Cut.Origins())
	for first, through := range last.Cut.Holes() {
		if first.Seq == 1 {
			lacked.AddThrough(history.Dot{Origin: first.Origin, Seq: through})
		}
	}
	return lacked, nil
}

// KeysChangedBy returns the keys that some events which a root lacks changed, in a log that holds them.
// It leaves out those that descend from one of the root's records, since they can't precede its capture.
func (f *Forest) KeysChangedBy(events *history.Cut, root *Life) (map[string]bool, error) {
	keys := map[string]bool{}
	if events.Size() == 0 {
		return keys, nil
	}
	last, err := root.Last()
	if err != nil {
		return nil, err
	}
	later := last.Cut.Clone()
	for i := 0; i < len(f.Lives) && events.Size() > 0; i++ {
		taken := history.NewCut(events.Origins())
		for e, err := range f.Lives[i].RecordsOf(events) {
			if err != nil {
				return nil, err
			}
			taken.Add(e.Dot)
			if descends(e, later) {
				later.Add(e.Dot)
			}
			for _, c := range e.Changes {
				if !later.Has(e.Dot) && !bytes.Equal(c.Before, c.After) {
					keys[strings.Clone(c.Key)] = true
				}
			}
		}
		events = events.Without(taken)
	}
	return keys, nil
}

// drySpell is how many records are read in vain before the checkpoints are asked where the next event lies.
const drySpell = 1 << 13

// RecordsOf yields the life's first record of each of some events, in order.
func (life *Life) RecordsOf(events *history.Cut) iter.Seq2[*timeline.Entry, error] {
	return func(yield func(*timeline.Entry, error) bool) {
		if err := life.visitRecordsOf(events, func(e *timeline.Entry) bool { return yield(e, nil) }); err != nil {
			yield(nil, err)
		}
	}
}

func (life *Life) visitRecordsOf(events *history.Cut, visit func(*timeline.Entry) (more bool)) error {
	first, err := life.First()
	if err != nil {
		return err
	}
	last, err := life.Last()
	if err != nil {
		return err
	}
	held, taken := last.Cut.Without(first.Cut).Intersect(events), history.NewCut(events.Origins())
	for read, left := life.Base, held.Size(); left > 0 && read < life.End; {
		awaited := held.Without(taken)
		hint := life.End
		for next := range awaited.Firsts() {
			hint = min(hint, life.Guess(next, last.Cut))
		}
		before, err := life.Seek(max(read, hint), func(c *history.Cut) bool { return c.Intersect(awaited).Size() > 0 })
		if err != nil {
			return err
		}
		read = max(read, before.Pos)
		for cursor, patience := life.Log.Cursor(read+1, life.End), read+drySpell; left > 0 && read < min(patience, life.End); read++ {
			e, err := cursor.Next()
			if err != nil {
				return err
			} else if e.Kind != history.Event || !held.Has(e.Dot) || !taken.Add(e.Dot) {
				continue
			}
			if !visit(e) {
				return nil
			}
			left, patience = left-1, e.Pos+drySpell
		}
	}
	return nil
}

// ValuesFound returns those of some keys in which a root's first record past a position shows a value from before it. It uses the keys up.
func (life *Life) ValuesFound(keys map[string]bool, past history.Pos) (map[string]bool, error) {
	found := map[string]bool{}
	for ; life != nil && len(keys) > 0; life = life.Restart() {
		for e, err := range life.Log.ScanFor(max(life.Base, past)+1, life.End, func() []string { return slices.Collect(maps.Keys(keys)) }) {
			if err != nil || len(keys) == 0 {
				return found, err
			}
			for _, c := range e.Changes {
				if keys[c.Key] && (e.Kind != history.Event || len(c.Before) > 0) {
					found[strings.Clone(c.Key)] = true
				}
				delete(keys, c.Key)
			}
		}
	}
	return found, nil
}
