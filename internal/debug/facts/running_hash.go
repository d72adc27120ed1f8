package facts

import (
	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/timeline"
)

// A running hash is the last that a lineage stated, plus what its events have changed since. Past a snapshot of unknown source
// it takes the value that an event first finds for the snapshot's. If that had drifted, the hash is of no state from then on.

// HashMayMissADrift reports whether the running hash at a place may be wrong in that way.
func (f *Facts) HashMayMissADrift(at history.Place) bool {
	life := f.Extent.At(at)
	if life == nil || life.Root().Start != timeline.Restored {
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

func (f *Facts) followRunningHash(at history.Place) (bool, error) {
	state, sound := f.Extent.Beginning(at), true
	var running history.StateHash
	for r, err := range f.Extent.Between(history.Place{}, at) {
		if err != nil {
			return false, err
		}
		switch {
		case r.Whole():
			return true, nil
		case r.Kind == history.Event:
			for _, c := range r.Changes {
				left, given := state.Values[c.Key]
				known := given || state.Complete
				sound = sound && known && left == lineage.Hash(c.Key, c.Before)
				running = running.Sub(history.KeyHash(c.Key, c.Before)).Add(history.KeyHash(c.Key, c.After))
			}
		case r.Kind == history.Restore:
			running, sound = r.Extra.State, true
		default:
			sound = r.Extra.State == running
		}
		state.Take(r, nil)
	}
	return sound, nil
}
