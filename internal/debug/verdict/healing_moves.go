package verdict

import (
	"slices"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
)

// A move with no `from` may be linked to another replica that held the same state. With no members to say
// otherwise, the old log then passes for in use, though nobody may be left in its last state.

// onlyAMoverDiffers reports whether a side of an incident is in use only by logs that may have moved, and no two that stay differ on its keys.
func (f *findings) onlyAMoverDiffers(incident *judge.Incident) bool {
	mayHaveGone := func(side int) bool { return f.holderInUse(incident, side) != nil && !f.heldByAStayer(incident, side) }
	if !mayHaveGone(0) && !mayHaveGone(1) {
		return false
	}
	keyless := func(i *judge.Incident) bool { return strings.HasPrefix(i.Damage[0], anyKey) }
	return !slices.ContainsFunc(f.incidents, func(other *judge.Incident) bool {
		if other.Healed() {
			return false
		}
		sameKeys := keyless(incident) || keyless(other) || overlap(incident.Damage, other.Damage)
		return sameKeys && f.heldByAStayer(other, 0) && f.heldByAStayer(other, 1)
	})
}

func (f *findings) heldByAStayer(incident *judge.Incident, side int) bool {
	return slices.ContainsFunc(f.inUse, func(e *end) bool { return f.holds(e, incident, side) && !f.mayHaveMoved(e) })
}

// mayHaveMoved reports whether a log has ended, no members line keeps it, and a compared one may have opened with its last state.
func (f *findings) mayHaveMoved(e *end) bool {
	if len(f.States) > 0 || e.pos < e.life.Log.End || f.staysAt(e) {
		return false
	}
	if _, known := f.movers[e]; !known {
		if f.movers == nil {
			f.movers = map[*end]bool{}
		}
		heirs, err := e.life.MayHaveLoaded()
		opensWithIt := func(heir *lineage.Life) bool { return f.mayOpenWith(heir, e) }
		f.movers[e] = err != nil || slices.ContainsFunc(heirs, opensWithIt) // nothing unread is a witness
	}
	return f.movers[e]
}

// mayOpenWith reports whether a life that fits a lineage's last cut opens a compared log, with what may be that very state.
func (f *findings) mayOpenWith(heir *lineage.Life, e *end) bool {
	if !heir.Needed || heir.Base != 1 || heir.Guessed {
		return false
	} else if heir.Size <= e.life.Size { // two idle copies of one snapshot can't each have moved to the other
		return false
	}
	ownHash := func(at history.Place) string {
		record, _ := f.retained(at) // one that is unread rules nothing out
		if record == nil || record.Extra == nil {
			return ""
		}
		return record.Extra.OwnHash
	}
	left, loaded := ownHash(e.place()), ownHash(heir.Begins)
	return left == "" || loaded == "" || left == loaded
}
