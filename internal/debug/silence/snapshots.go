package silence

import (
	"fmt"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/format/source"
)

// This file suspects a run just before an opening restore, which may have made its snapshot.

// beforeBadLoad lists the opening restore at which a culprit is a drift, though that may be a
// faithful load of an unheard run's snapshot. It would blame the wrong replica, so any silence refuses.
func (r *Review) beforeBadLoad(c *report.Culprit) Suspicions {
	if c == nil || c.Kind != report.Drift || c.Between == nil {
		return nil
	}
	at := history.Place{Replica: c.Evidence.Pair[1], Pos: c.Between[1]}
	if !MayHaveLoadedUnheard(r.x.Forest, at) {
		return nil
	}
	return Suspicions{{scope.UnflushedFrom(at.Replica, at.Pos), source.SomeSilent, source.LastRun}}
}

// MayHaveLoadedUnheard reports whether a place is a run's opening restore, and no provenance ties it to a record at hand.
func MayHaveLoadedUnheard(forest *lineage.Forest, at history.Place) bool {
	log, err := forest.Room.Log(at.Replica)
	if err != nil || !slices.Contains(log.Resumes, at.Pos) {
		return false
	}
	life := forest.At(at)
	if life == nil || life.Source == nil {
		return true
	}
	restore, err := log.At(at.Pos)
	return err != nil || restore.Extra.Taken.Run == 0 || restore.Extra.From != life.From
}

// namesUnknownRun reports whether a life's provenance is of a run that no node knows, and that can't have expired.
func (r *Review) namesUnknownRun(life *lineage.Life) (bool, error) {
	if life.Source != nil && !life.Inferred {
		return false, nil
	}
	restore, err := life.Log.At(life.Base)
	if err != nil || restore.Extra.Taken.Run == 0 || restore.Extra.Taken.Number == 0 || restore.Extra.From.Pos != 0 {
		return false, err
	}
	if maker, err := r.x.Room.Log(restore.Extra.Taken.Replica); err == nil {
		return maker.Expired == 0, nil
	}
	return true, nil
}

// traceLoads doubts a run that begins with a snapshot which points to a run that no node knows.
func (r *Review) traceLoads() error {
	var places []source.Missing
	for _, l := range r.x.Logs {
		for _, pos := range l.Resumes {
			life := r.lifeAt(l, pos)
			if inside, err := r.takesIn(l, r.x.Parts[l], pos); err != nil {
				return err
			} else if !inside || life == nil || life.Base != pos {
				continue
			}
			traced, err := r.namesUnknownRun(life)
			if err == nil && !traced && pos-1 > l.Expired {
				traced, err = r.origins.RanBefore(l, pos)
			}
			if err != nil {
				return err
			} else if traced && r.mayChangeAfter(l, pos-1) {
				places = append(places, scope.UnflushedFrom(l.Replica, pos))
			}
		}
	}
	if len(places) == 0 {
		return nil
	}
	return r.doubtOver(places, source.Unflushed, fmt.Sprintf(
		"the snapshot at position %d of replica %q was taken after records that aren't saved, or has events of its own that its log lacks; two hashes or a later --since ask about the rest",
		places[0].From, places[0].Replica))
}
