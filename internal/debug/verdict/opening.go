package verdict

import (
	"bytes"
	"cmp"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/examine"
	"example.com/splitpoint/internal/debug/timeline"
)

// An opening is a difference that two lives begin with. Not all of its keys need be the restore's doing.

// openings returns the thread's first finding of a difference at its start, if it has one.
func (t *thread) openings() ([]*examine.Finding, error) {
	return t.find(filter{page: anyPage, finding: isOpening}, 0)
}

func isOpening(_ *thread, f *examine.Finding) bool {
	return f.Kind == examine.Opening && f.Standing != examine.Void
}

// unhealedPart is a lead without the keys that have healed.
func (l *lead) unhealedPart() *lead {
	part := *l.Finding
	part.Keys = slices.DeleteFunc(slices.Clone(l.Keys), func(key string) bool {
		return !slices.ContainsFunc(l.Damage, func(d examine.Damage) bool { return d.Key == key && d.Until == examine.Never })
	})
	return &lead{&part, l.thread}
}

// ownKeys returns an opening's keys, less those that the other side had too.
func (l *lead) ownKeys() (keys []string, err error) {
	for _, key := range l.Keys {
		if shared, err := l.foundOnOtherSide(key); err != nil {
			return nil, err
		} else if !shared {
			keys = append(keys, key)
		}
	}
	return keys, nil
}

// asBlamed is an opening as a report gives it: with the keys that nothing else accounts for,
// and at the restore that first brought its snapshot to the replica, if later ones only rolled back to that.
func (l *lead) asBlamed() (*examine.Finding, error) {
	keys, err := l.ownKeys()
	if err != nil {
		return nil, err
	}
	start, _, _, err := l.thread.Bounds()
	if err != nil {
		return nil, err
	}
	f := *l.Finding
	f.Keys = slices.DeleteFunc(slices.Clone(keys), func(key string) bool {
		known, failure := l.thread.in.causeKnown(key, start)
		written, writeFailure := l.thread.WroteBefore(l.Side, key, start) // so its order may be to blame
		err = cmp.Or(err, failure, writeFailure)
		return known || written
	})
	if len(f.Keys) == 0 {
		f.Keys = keys
	}
	for life := l.life(); err == nil; {
		if life, err = l.thread.Replayer.RolledBackInto(life); life == nil || life.Start != timeline.Restored {
			break
		}
		f.At[f.Side] = life.Base
	}
	return &f, err
}

// foundOnOtherSide reports whether a restore's wrong key healed because the
// other side was found to hold the same, though its own log had left something else there.
func (l *lead) foundOnOtherSide(key string) (bool, error) {
	i := slices.IndexFunc(l.Damage, func(d examine.Damage) bool { return d.Key == key })
	if i < 0 || l.Damage[i].Until == examine.Never || l.HealedBy.Seq == 0 || l.life().Start != timeline.Restored {
		return false, nil
	}
	other := l.thread.Lives[1-l.Side]
	restore, err := l.life().Log.At(l.life().Base)
	if err != nil || !restore.Extra.Listed {
		return false, err
	}
	healed, applied, err := other.Locate(l.HealedBy, l.Rank.Pos, false)
	if !applied {
		return false, err
	}
	start, _, _, err := l.thread.Bounds()
	if err != nil {
		return false, err
	}
	reached, _, err := other.LastInside(start, healed) // a repeat may have found it, long after its original
	if err != nil {
		return false, err
	}
	restored := afterOf(restore.Change(key))
	var next []byte
	same, later, uses := false, false, 0
	for e, err := range other.Log.BackwardFor(other.Base+1, min(max(healed, reached)+slotReach, other.End), func() ([]string, history.Pos) { return []string{key}, 0 }) {
		if err != nil {
			return false, err
		}
		c := e.Change(key)
		if c == nil || e.Kind != history.Event {
			continue
		}
		if same && !bytes.Equal(c.After, next) {
			return true, nil
		}
		if uses++; uses > slotReach {
			return false, nil
		}
		next, same, later = c.Before, l.Damage[i].Ever.Agree(c.Before, restored), !start.Has(e.Dot)
	}
	return same && (later || len(next) > 0 && other.Start == timeline.Born), nil
}

// slotReach is how many uses of a key foundOnOtherSide looks through.
const slotReach = 64
