package verdict

import (
	"fmt"
	"math"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// Two lineages are compared only from where both are known. If one begins with a snapshot that no record at hand has
// made, its maker's records are part of it, and may hold an earlier split. A page, or a question that names its
// replicas, meets the maker's missing ranges in no other way.

// orphans lists the restores in the range with which one compared lineage begins later than another.
func (in *inquiry) orphans() (roots []*lineage.Life) {
	if len(in.States) == 0 && len(in.Replicas) == 0 {
		return nil
	}
	earliest := uint64(math.MaxUint64)
	for _, e := range in.extent.ends {
		earliest = min(earliest, e.life.Root().Size)
	}
	for _, e := range in.extent.ends {
		if root := e.life.Root(); root.Restored() && root.Size > earliest && !in.precedesRange(root) {
			roots = append(roots, root)
		}
	}
	return roots
}

// precedesRange reports whether a life is known to have begun before --since.
func (in *inquiry) precedesRange(life *lineage.Life) bool {
	if in.Since.IsZero() {
		return false
	}
	before, err := in.extent.bounds.Precedes(life.Place(life.Base))
	return before && err == nil
}

// runsBeforeOrphans lists those of a page that some recorder has not vouched since.
func (in *inquiry) runsBeforeOrphans() (runs []unheardRun) {
	if len(in.States) == 0 { // runsOfSources and runsBetween have them
		return nil
	}
	for _, root := range in.orphans() {
		load, err := root.Log.At(root.Base)
		if err != nil || root.Log.GivenBetween(load).Through.After(in.extent.Room.AllHeard.Add(-clockSkew)) {
			runs = append(runs, unheardRun{unflushedFrom(root.Log.Replica, root.Base), source.SomeSilent, source.Now})
		}
	}
	return runs
}

// missMakers refuses for one that a log may have made in what it lacks, or a page for one whose provenance is of a run that no node knows.
func (in *inquiry) missMakers() error {
	var places []source.Missing
	for _, root := range in.orphans() {
		makers, err := in.missingMakersOf(root)
		if err != nil {
			return err
		}
		if places = append(places, makers...); len(in.States) == 0 { // missBeforeLoads asks about the provenance
			continue
		}
		if unknown, err := in.extent.namesUnknownRun(root); err != nil {
			return err
		} else if unknown {
			places = append(places, unflushedFrom(root.Log.Replica, root.Base))
		}
	}
	if places = scope.Sort(places); len(places) == 0 {
		return nil
	}
	gravest := source.Gravest(places)
	return in.refuseOver(places, gravest.Reason, fmt.Sprintf(
		"a compared state goes back to a snapshot that no saved record has made, and %v; a later --since asks about the rest", gravest))
}

// missingMakersOf lists the missing ranges in which a snapshot with no `from` may have been made: it has all that their logs had before them.
func (in *inquiry) missingMakersOf(root *lineage.Life) (places []source.Missing, _ error) {
	if !root.Inferred {
		return nil, nil
	}
	first, err := root.First()
	if err != nil {
		return nil, err
	}
	loaded := first.Cut.Filled()
	for _, l := range in.extent.Room.Logs {
		for _, m := range in.rangesThatMayHoldAMaker(l) {
			if had, err := in.extent.cutAt(l.Replica, m.From-1); err != nil || loaded.Contains(had) {
				places = append(places, m)
			}
		}
	}
	return places, nil
}

// rangesThatMayHoldAMaker returns what a log lacks, unless another rule weighs that.
func (in *inquiry) rangesThatMayHoldAMaker(l *timeline.Log) []source.Missing {
	isPage := len(in.States) > 0
	if hasDeparted(l) || !isPage && slices.Contains(in.extent.replicas, l.Replica) {
		return nil
	}
	lacking := slices.Clone(l.Missing)
	for _, seal := range sealsOf(l) {
		lacking = append(lacking, lostAfter(l.Replica, seal))
	}
	if !isPage { // missSources has the silent
		return slices.DeleteFunc(lacking, func(m source.Missing) bool { return !in.mayChangeAfter(&comparedLog{Log: l}, m.From-1) })
	} else if l.Tail == source.Silent || l.Tail == source.Unreachable {
		lacking = append(lacking, scope.Tail(l, 0))
	}
	return lacking
}

// sealsOf returns the positions after which a seal has lost the rest of a run.
func sealsOf(l *timeline.Log) []history.Pos {
	if l.Tail == source.Sealed {
		return append(slices.Clip(l.Seals), l.End)
	}
	return l.Seals
}

func lostAfter(replica string, seal history.Pos) source.Missing {
	return source.Missing{Range: source.Range{Replica: replica, From: seal + 1}, Reason: source.Gap}
}
