package verdict

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/proof"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/format/source"
)

// agree gives the verdict on a range with no split of its own.
func (d *decision) agree(older []*finding) error {
	for _, found := range older {
		if differed, err := d.ranking.differedAtStart(found); err != nil {
			return err
		} else if differed {
			return cmp.Or(d.requirePlaced(), d.refuseOlder(found))
		}
	}
	d.report.Outcome = report.Agree
	if err := cmp.Or(d.requirePlaced(), d.requireCompared(), d.compareWithoutLateParents(), d.requireAbandonedEqual()); err != nil {
		return err
	}
	if err := cmp.Or(d.requireEqualLastWords(), d.requireChecksCompared()); err != nil {
		return err
	}
	ends, err := d.lineUp()
	if err != nil || len(ends) < 2 {
		return err
	}
	doubts, pairs := make([]error, len(ends)-1), make([]int, len(ends)-1)
	for i := range pairs {
		pairs[i] = i
	}
	_ = wait.Each(pairs, func(i int) error { // so that the same pair is always named
		doubts[i] = d.requireCrossedEndsReplayed([2]*end(ends[i:]))
		return nil
	})
	return cmp.Or(doubts...)
}

// compareWithoutLateParents refuses if a late parent has hidden an older difference. Past an unknown start only hashes show one
// on an idle key, and the pass compares none while two lineages differ anyway. So they are compared here, without that parent.
func (d *decision) compareWithoutLateParents() error {
	compared := map[[2]*end]bool{}
	for _, incident := range d.incidents {
		cameLate := func(s *judge.Split) bool {
			return d.bySplit[s] == nil && (s.Kind == judge.Skip || s.Kind == judge.OwnDrift)
		}
		if incident.Healed() || !slices.ContainsFunc(incident.Splits, cameLate) {
			continue
		}
		pair := [2]*end{d.holderInUse(incident, 0), d.holderInUse(incident, 1)}
		if pair[0] == nil || pair[1] == nil || compared[pair] {
			continue
		}
		compared[pair] = true
		x, y := pair[0].life.Root(), pair[1].life.Root()
		if x == y || !x.Blind() && !y.Blind() {
			continue
		}
		p, err := d.construct(pair, allEvents, (*history.Cut).Clone)
		if err != nil {
			return err
		} else if p.sure() && !p.equal() {
			sums := &judge.Split{Kind: judge.Earlier, Side: judge.Neither}
			return d.refuseOlder(&finding{Split: sums, sightings: []sighting{{sums, incident, judge.Neither}}})
		}
	}
	return nil
}

// lineUp returns the lineages in use that can be compared, in an order in which neighbours share the most.
func (d *decision) lineUp() ([]*end, error) {
	ends := slices.DeleteFunc(slices.Clone(d.inUse), func(e *end) bool { return e.life.Root().FollowsGap() })
	if err := d.learnCuts(ends); err != nil {
		return nil, err
	}
	slices.SortStableFunc(ends, func(x, y *end) int { return cmp.Compare(x.cut.Filled().Size(), y.cut.Filled().Size()) })
	return ends, nil
}

// requireEqualLastWords fails if two lineages in use end with records that contradict each other.
func (d *decision) requireEqualLastWords() error {
	ends, err := d.lineUp()
	if err != nil {
		return err
	}
	var pairs []int
	for i := 1; i < len(ends); i++ {
		pairs = append(pairs, i-1)
	}
	differences := make([]string, len(pairs))
	if err := wait.Each(pairs, func(i int) (err error) {
		differences[i], err = d.lastDifference(ends[i], ends[i+1])
		return err
	}); err != nil {
		return err
	}
	i := slices.IndexFunc(differences, func(what string) bool { return what != "" })
	if i < 0 {
		return nil
	}
	detail := fmt.Sprintf("the last records of replicas %q and %q differ %s, and no split in the range accounts for that", ends[i].life.Begins.Replica, ends[i+1].life.Begins.Replica, differences[i])
	if ends[i].cut.Size() == 0 || ends[i].life.Root().Blind() || ends[i+1].life.Root().Blind() {
		return d.blameRetention(&refusal{reason: source.Earlier, detail: detail})
	} else if d.report.Background.Examined == 0 { // or else the marks may be at fault, and the query goes on without them
		return undecided("%s", detail)
	}
	return proof.Unproved(detail)
}

// requireKnownStarts refuses to agree where a split may lie before the records.
func (d *decision) requireKnownStarts() error {
	if err := d.refuseInherited(); err != nil {
		return err
	}
	r, err := d.gate.doubtEquality()
	if r == nil && err == nil {
		r, err = d.gate.doubtLateSnapshots()
	}
	if r == nil && err == nil {
		r, err = d.gate.doubtIgnored(d.gate.lacksItsEffect)
	}
	if r == nil && err == nil {
		r, err = d.gate.doubtUnreachedRepeats()
	}
	if r == nil || err != nil {
		return err
	}
	return r
}

func (d *decision) refuseInherited() error {
	if w := d.extent.Room.Window; w != nil && w.Inherits {
		return &refusal{reason: source.Earlier, detail: "a split may lie before the file's range: ask its source, or export with the reducer and an earlier --since"}
	}
	return nil
}

// requireWholeEdges refuses to agree over what is missing at the very cut of --until. A split is named all the same, with a note.
func (in *inquiry) requireWholeEdges() error {
	edges := in.extent.edges
	if len(edges) == 0 {
		return nil
	}
	r := refuse(edges)
	r.detail += ", which may hold a repeat, a check or a restore at the cut of --until"
	if in.report.Outcome == report.Agree {
		return r
	}
	in.report.Notes = append(in.report.Notes, r.detail)
	return nil
}
