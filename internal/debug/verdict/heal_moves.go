package verdict

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
)

// A move with no `from` may be linked to another replica that held the same state. With no members to say
// otherwise, the old log then passes for in use, though nobody may be left in its last state.

// mayHaveMoved reports whether a log has ended, no members line keeps it, and a compared one may have opened with its last state.
func (h *healer) mayHaveMoved(e *end) bool {
	if len(h.States) > 0 || e.pos < e.life.Log.End || h.staysAt(e) {
		return false
	}
	if _, known := h.movers[e]; !known {
		if h.movers == nil {
			h.movers = map[*end]bool{}
		}
		heirs, err := e.life.MayHaveLoaded()
		opensWithIt := func(heir *lineage.Life) bool { return h.mayOpenWith(heir, e) }
		h.movers[e] = err != nil || slices.ContainsFunc(heirs, opensWithIt) || h.movedUnlinked(e) // nothing unread is a witness
	}
	return h.movers[e]
}

// movedUnlinked reports whether a lineage passes for in use only because the `from` that names its end can't be borne out.
func (f *facts) movedUnlinked(e *end) bool {
	if len(f.States) > 0 || e.pos < e.life.Log.End || f.staysAt(e) {
		return false
	}
	named, err := e.life.NamedUnlinked()
	return named || err != nil
}

// mayOpenWith reports whether a life that fits a lineage's last cut opens a compared log, with what may be that very state.
func (h *healer) mayOpenWith(heir *lineage.Life, e *end) bool {
	if !heir.Needed || heir.Base != 1 || heir.Guessed {
		return false
	} else if heir.Size <= e.life.Size { // two idle copies of one snapshot can't each have moved to the other
		return false
	}
	return h.mayShareOwnHash(e.place(), heir.Begins)
}

// mayShareOwnHash reports whether a restore's own hash doesn't rule out that it is the state at some place.
func (h *healer) mayShareOwnHash(state, restore history.Place) bool {
	left, loaded := h.ownHash(state), h.ownHash(restore)
	return left == "" || loaded == "" || left == loaded
}

// ownHash returns that of a record, or nothing if it gives none or can't be read.
func (h *healer) ownHash(at history.Place) string {
	record, _ := h.retained(at)
	if record == nil || record.Extra == nil {
		return ""
	}
	return record.Extra.OwnHash
}
