package facts

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// LeavesOut reports whether the room has retained records that a question doesn't compare, other than those past --until.
func (x *Extent) LeavesOut() bool {
	return slices.ContainsFunc(x.Lives, func(life *lineage.Life) bool {
		return life.Log.End > life.Log.Expired && !x.hearsAllOf(life.Log) && (!life.Compared || life.Stop < life.End)
	})
}

// hearsAllOf reports whether a log is compared by its name, and not just as far as one of its states.
func (x *Extent) hearsAllOf(log *timeline.Log) bool {
	return slices.ContainsFunc(x.Logs, func(l *ComparedLog) bool { return l.Replica == log.Replica && l.Part != nil })
}

// MayHideAVoice reports whether a log that a narrower range leaves out may have a record of some place's events which can't be read.
// That may lie in a gap, or be on its way from a recorder that nobody has waited for.
func (f *Facts) MayHideAVoice(at history.Place, narrow *Extent) bool {
	events := f.EventsAt(at)
	return slices.ContainsFunc(f.Extent.Logs, func(l *ComparedLog) bool {
		if narrow.hearsAllOf(l.Log) {
			return false
		}
		inAGap := slices.ContainsFunc(l.Missing, func(gap source.Missing) bool {
			standsAgain := func(life *lineage.Life) bool { return life.Base > gap.To && life.Restored() && life.Size <= events }
			return f.EventsAt(PlaceBefore(gap)) <= events && !slices.ContainsFunc(f.Extent.Of(l.Replica), standsAgain)
		})
		wasFlushed := slices.Contains(narrow.Replicas, l.Replica)
		return inAGap || l.Tail == source.Live && !wasFlushed && l.End > 0 && !f.hasReached(l.Log, at)
	})
}

// hasReached reports whether a log ends with all of a place's events. If that can't be read, it doesn't.
func (f *Facts) hasReached(l *timeline.Log, at history.Place) bool {
	wanted, failed := f.Extent.CutAt(at.Replica, at.Pos)
	last, err := f.Extent.CutAt(l.Replica, l.End)
	return failed == nil && err == nil && last.Contains(wanted)
}
