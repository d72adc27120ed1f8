package silence

import (
	"fmt"
	"math"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// A snapshot that no record at hand has made may be of what a replica has yet to send, or has lost. Those records
// would then be part of its lineage, also if the question doesn't name that replica, and may hold an earlier split.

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

// sourcesInDoubt returns those of Compared.Sources whose further records could change the answer.
func (r *Review) sourcesInDoubt() []*timeline.Log {
	return slices.DeleteFunc(slices.Clone(r.sources), func(l *timeline.Log) bool { return !r.mayChangeAfter(l, l.End) })
}

func isUnvouched(l *timeline.Log) bool {
	return l.Tail == source.Silent || l.Tail == source.Unreachable
}

// traceSources doubts an answer for the silent ones.
func (r *Review) traceSources() error {
	var places []source.Missing
	for _, l := range r.sourcesInDoubt() {
		if isUnvouched(l) {
			places = append(places, scope.Tail(l, 0))
		}
	}
	if len(places) == 0 {
		return nil
	}
	return r.doubtOver(places, places[0].Reason, fmt.Sprintf(
		"a snapshot in the range may come from replica %q, which lacks positions from %d on", places[0].Replica, places[0].From))
}

// afterSources lists the ends of those with no writer, which may have gone on to make the snapshot.
func (r *Review) afterSources() (all Suspicions) {
	for _, l := range r.sourcesInDoubt() {
		if l.Unwritten() {
			all = append(all, after(l, source.SomeSilent))
		}
	}
	return all
}

// orphans lists the restores in the range with which one compared lineage begins later than another. The two are compared
// only from there on. A page, or a question that names its replicas, meets the maker's missing ranges in no other way.
func (r *Review) orphans() (roots []*lineage.Life) {
	if len(r.q.Named) == 0 {
		return nil
	}
	earliest := uint64(math.MaxUint64)
	for _, e := range r.ends {
		earliest = min(earliest, e.Life.Root().Size)
	}
	for _, e := range r.ends {
		if root := e.Life.Root(); root.Restored() && root.Size > earliest && !r.precedesRange(root) {
			roots = append(roots, root)
		}
	}
	return roots
}

// precedesRange reports whether a life is known to have begun before --since.
func (r *Review) precedesRange(life *lineage.Life) bool {
	if r.q.Since.IsZero() {
		return false
	}
	precedes, err := r.x.Bounds.Precedes(life.Place(life.Base))
	return precedes && err == nil
}

// beforeOrphans lists those of a page that some recorder has not vouched since.
func (r *Review) beforeOrphans() (all Suspicions) {
	if !r.x.IsPage { // afterSources and inPauses have them
		return nil
	}
	for _, root := range r.orphans() {
		load, err := root.Log.At(root.Base)
		if err != nil || root.Log.GivenBetween(load).Through.After(r.x.Room.AllHeard.Add(-scope.ClockSkew)) {
			all = append(all, Suspicion{scope.UnflushedFrom(root.Log.Replica, root.Base), source.SomeSilent, source.Now})
		}
	}
	return all
}

// traceMakers doubts an answer for one that a log may have made in what it lacks, and a page for one whose provenance is of a run that no node knows.
func (r *Review) traceMakers() error {
	var places []source.Missing
	for _, root := range r.orphans() {
		makers, err := r.missingMakersOf(root)
		if err != nil {
			return err
		}
		if places = append(places, makers...); !r.x.IsPage { // traceLoads asks about the provenance
			continue
		}
		if unknown, err := r.namesUnknownRun(root); err != nil {
			return err
		} else if unknown {
			places = append(places, scope.UnflushedFrom(root.Log.Replica, root.Base))
		}
	}
	if places = scope.Sort(places); len(places) == 0 {
		return nil
	}
	gravest := source.Gravest(places)
	return r.doubtOver(places, gravest.Reason, fmt.Sprintf(
		"a compared state goes back to a snapshot that no saved record has made, and %v; a later --since asks about the rest", gravest))
}

// missingMakersOf lists the missing ranges in which a snapshot with no `from` may have been made: it has all that their logs had before them.
func (r *Review) missingMakersOf(root *lineage.Life) (places []source.Missing, _ error) {
	if !root.Inferred {
		return nil, nil
	}
	first, err := root.First()
	if err != nil {
		return nil, err
	}
	loaded := first.Cut.Filled()
	for _, l := range r.x.Room.Logs {
		for _, m := range r.rangesThatMayHoldAMaker(l) {
			if had, err := r.x.CutAt(l, m.From-1); err != nil || loaded.Contains(had) {
				places = append(places, m)
			}
		}
	}
	return places, nil
}

// rangesThatMayHoldAMaker returns what a log lacks, unless another rule weighs that.
func (r *Review) rangesThatMayHoldAMaker(l *timeline.Log) []source.Missing {
	if l.HasDeparted() || !r.x.IsPage && r.x.Compares(l.Replica) {
		return nil
	}
	lacking := slices.Clone(l.Missing)
	for _, seal := range sealsOf(l) {
		lacking = append(lacking, lostAfter(l, seal))
	}
	if !r.x.IsPage { // traceSources has the silent
		return slices.DeleteFunc(lacking, func(m source.Missing) bool { return !r.mayChangeAfter(l, m.From-1) })
	} else if isUnvouched(l) {
		lacking = append(lacking, scope.Tail(l, 0))
	}
	return lacking
}
