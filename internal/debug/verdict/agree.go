package verdict

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/proof"
	"example.com/splitpoint/internal/format/source"
)

// agree gives the verdict on a range with no split of its own.
func (f *findings) agree(older []*finding) error {
	for _, found := range older {
		if differed, err := f.differedAtStart(found); err != nil {
			return err
		} else if differed {
			return cmp.Or(f.checkPlaced(), f.refuseOlder(found))
		}
	}
	f.report.Outcome = Agree
	if err := cmp.Or(f.checkPlaced(), f.checkCompared(), f.checkBehindLateParents()); err != nil {
		return err
	}
	return f.checkLastWords()
}

// checkBehindLateParents refuses if a late parent has hidden an older difference. Past an unknown start only hashes show one
// on an idle key, and the pass compares none while two lineages differ anyway. So they are compared here, without that parent.
func (f *findings) checkBehindLateParents() error {
	compared := map[[2]*end]bool{}
	for _, incident := range f.incidents {
		cameLate := func(s *judge.Split) bool {
			return f.bySplit[s] == nil && (s.Kind == judge.Skip || s.Kind == judge.OwnDrift)
		}
		if incident.Healed() || !slices.ContainsFunc(incident.Splits, cameLate) {
			continue
		}
		pair := [2]*end{f.holderInUse(incident, 0), f.holderInUse(incident, 1)}
		if pair[0] == nil || pair[1] == nil || compared[pair] {
			continue
		}
		compared[pair] = true
		x, y := pair[0].life.Root(), pair[1].life.Root()
		if x == y || !x.Blind() && !y.Blind() {
			continue
		}
		p, err := f.construct(pair, allEvents, (*history.Cut).Clone)
		if err != nil {
			return err
		} else if p.sure() && !p.equal() {
			sums := &judge.Split{Kind: judge.Earlier, Side: judge.Neither}
			return f.refuseOlder(&finding{Split: sums, sightings: []sighting{{sums, incident, judge.Neither}}})
		}
	}
	return nil
}

// checkLastWords fails if two lineages in use end with records that contradict each other.
func (f *findings) checkLastWords() error {
	ends := slices.DeleteFunc(slices.Clone(f.inUse), func(e *end) bool { return e.life.Root().FollowsGap() })
	if err := each(ends, func(e *end) error { _, err := f.cutOf(e); return err }); err != nil {
		return err
	}
	// Neighbours in this order share the most.
	slices.SortStableFunc(ends, func(x, y *end) int { return cmp.Compare(x.cut.Filled().Size(), y.cut.Filled().Size()) })
	var pairs []int
	for i := 1; i < len(ends); i++ {
		pairs = append(pairs, i-1)
	}
	differences := make([]string, len(pairs))
	if err := each(pairs, func(i int) (err error) {
		differences[i], err = f.lastDifference(ends[i], ends[i+1])
		return err
	}); err != nil {
		return err
	}
	i := slices.IndexFunc(differences, func(what string) bool { return what != "" })
	if i < 0 {
		return nil
	}
	detail := fmt.Sprintf("the last records of replicas %q and %q differ %s, and no split in the range accounts for that", ends[i].life.Begins.Replica, ends[i+1].life.Begins.Replica, differences[i])
	if ends[i].life.Root().Blind() || ends[i+1].life.Root().Blind() {
		return f.blameRetention(&refusal{reason: source.Earlier, detail: detail})
	}
	return proof.Unproved(detail)
}

// checkStarts refuses to agree where a split may lie before the records.
func (f *findings) checkStarts() error {
	if err := f.checkInherited(); err != nil {
		return err
	}
	r, err := f.doubtEquality()
	if r == nil && err == nil {
		r, err = f.doubtLateSnapshots()
	}
	if r == nil && err == nil {
		r, err = f.doubtIgnored(f.lacksItsEffect)
	}
	if r == nil && err == nil {
		r, err = f.doubtUnreachedRepeats()
	}
	if r == nil || err != nil {
		return err
	}
	return r
}

func (f *findings) checkInherited() error {
	if w := f.extent.Room.Window; w != nil && w.Inherits {
		return &refusal{reason: source.Earlier, detail: "a split may lie before the file's range: ask its source, or export with the reducer and an earlier --since"}
	}
	return nil
}
