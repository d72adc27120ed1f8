package facts

import (
	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/timeline"
)

// A running hash is the last that a lineage stated, plus what its events have changed since. Past a snapshot of unknown source,
// or whose source has expired, it takes the value that an event first finds for the snapshot's. If that had drifted, the hash is of no state from then on.

// HashMayMissADrift reports whether the running hash at a place may be wrong in that way.
func (f *Facts) HashMayMissADrift(at history.Place) bool {
	life := f.Extent.At(at)
	if life == nil || life.Root().Start != timeline.Restored && (life.Root().Start != timeline.AfterExpiry || life.Source == nil) {
		return false
	}
	beganEmpty := f.Extent.Beginning(at).Complete
	return !beganEmpty && !f.RunningHashIsSound(at)
}

// RunningHashIsSound reports whether the running hash at a place takes in every value that events have found.
// A key's first record after a bare hash may find a drift, and only a later hash would tell.
func (f *Facts) RunningHashIsSound(at history.Place) bool {
	sound, err := f.soundHashes.Get(at, func() (bool, error) { return f.followRunningHash(at) })
	return sound && err == nil // nothing unread is a witness
}

// followRunningHash begins at the last place by which the hash is known to be sound. No earlier record matters but for the values that it left.
func (f *Facts) followRunningHash(at history.Place) (bool, error) {
	life := f.Extent.At(at)
	if life == nil {
		return true, nil
	}
	if whole, err := life.Root().Whole(); whole || err != nil {
		return whole, err
	}
	var running history.StateHash
	from, sound, values := history.Place{}, true, f.Extent.ValuesAtStart(at)
	if start := f.lastSoundState(life, at.Pos); start > 0 {
		from = life.Place(start)
		stated, err := f.Extent.Entry(from)
		if err == nil {
			running = stated.Extra.State
			values, err = f.Extent.ValuesAt(from)
		}
		if err != nil || stated.Whole() {
			return err == nil, err
		}
	}
	for r, err := range f.Extent.Between(from, at) {
		if err == nil && sound && r.Kind == history.Event {
			err = values.Prepare(f.Extent.Forest, r)
		}
		if err != nil {
			return false, err
		}
		switch {
		case r.Whole():
			return true, nil
		case r.Kind == history.Event:
			for _, c := range r.Changes {
				left, known := values.Of(c.Key)
				sound = sound && known && left == lineage.Hash(c.Key, c.Before)
				running = running.Sub(history.KeyHash(c.Key, c.Before)).Add(history.KeyHash(c.Key, c.After))
			}
		case r.Kind == history.Restore:
			running, sound = r.Extra.State, true
		default:
			sound = r.Extra.State == running
		}
		values.Skip(r)
	}
	return sound, nil
}

// lastSoundState returns the position of a life's restore or, if its log's index shows that each check since has borne
// the records out, of the last of those through some position. It is zero if the life begins with no restore.
func (f *Facts) lastSoundState(life *lineage.Life, through history.Pos) history.Pos {
	if life.Start != timeline.Restored {
		return 0
	}
	if first, err := f.Extent.Entry(life.Begins); err != nil || first.Kind != history.Restore { // the reading from the root meets any error
		return 0
	}
	index := f.Book.Indexes[life.Begins.Replica]
	if index == nil || index.Ledger.Unsure >= life.Base || index.Unread >= life.Base {
		return life.Base
	}
	through = min(through, index.Through)
	for _, drift := range index.Ledger.Drifts {
		if drift.Kind != history.Event && drift.Pos > life.Base {
			through = min(through, drift.Pos-1)
		}
	}
	for e, err := range life.Log.Backward(life.Base+1, min(through, index.Ledger.Checked)) {
		if err != nil {
			break
		} else if e.Kind == history.Check {
			return e.Pos
		}
	}
	return life.Base
}
