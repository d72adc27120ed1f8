package examine

import (
	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
)

// repeatsReach is how many ancestors of an event may be taken for repeats of events from a gap.
const repeatsReach = 256

// mayLieInGap reports whether side i, which doesn't show an event, may have
// applied it in the gap before its life: it follows nothing that came later.
func (a *aligner) mayLieInGap(i int, e *timeline.Entry) bool {
	if a.start == nil || a.sides[i].final.Has(e.Dot) || !a.Lives[i].FollowsGap() {
		return false
	}
	seen := map[history.Dot]bool{}
	for waiting := []*timeline.Entry{e}; len(waiting) > 0; waiting = waiting[1:] {
		for parent := range causes(waiting[0]) {
			if seen[parent] || a.start.Has(parent) || !a.sides[0].final.Has(parent) && !a.sides[1].final.Has(parent) {
				continue
			}
			repeat := a.asRepeat(i, parent, e)
			if seen[parent] = true; repeat == nil || len(seen) > repeatsReach {
				return false
			}
			waiting = append(waiting, repeat)
		}
	}
	// Once the gap is full, the side is only behind.
	return a.sides[i].final.Reaches(e.Dot) || a.start.CountOutside(a.sides[i].final) < a.Lives[i].Unseen()
}

// asRepeat returns side i's record of an event's ancestor, if that may repeat one from
// the gap: it changed nothing, or the side had already gone on from the descendant.
// A failed read returns nil, and fails again when the examination comes to that record.
func (a *aligner) asRepeat(i int, ancestor history.Dot, descendant *timeline.Entry) *timeline.Entry {
	life := a.Lives[i]
	if !a.sides[i].final.Has(ancestor) {
		return nil
	}
	pos, found, _ := life.Locate(life.Log.Room.Origins.ID(ancestor), a.sides[i].pos, false)
	if !found || pos <= life.Base {
		return nil
	}
	record, err := life.Log.At(pos)
	if err != nil {
		return nil
	}
	if named, found, _ := life.Locate(descendant.ID, pos, true); record.Changed() && (!found || named > pos) {
		return nil
	}
	return record
}
