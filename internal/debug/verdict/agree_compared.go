package verdict

import (
	"fmt"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/format/source"
)

// requirePlaced refuses to say that replicas are equal where a gap leaves nothing to say which events one has.
func (f *facts) requirePlaced() error {
	for _, e := range f.extent.ends {
		root := e.life.Root()
		if !root.FollowsGap() {
			continue
		}
		// One that is out of use hides only what lies in the range.
		if before, err := f.beforeRange(e.place()); err != nil {
			return err
		} else if e.inUse || !before && e.pos > e.life.Base {
			return refuseAfterGap(root)
		}
	}
	return f.requireMatches()
}

func refuseAfterGap(root *lineage.Life) *refusal {
	lacking := root.Log.Lacks(root.Base, root.Base)
	return &refusal{reason: source.Gravest(lacking).Reason, missing: lacking, detail: fmt.Sprintf(
		"after a gap nothing says which events replica %q has, until a restore or a check with a cut", root.Begins.Replica)}
}

// requireMatches refuses unless matches lead from each lineage in use to each other. Two have none while one lacks events that the other has lost.
func (f *facts) requireMatches() error {
	if !slices.ContainsFunc(f.inUse, func(e *end) bool { return e.lost != nil }) {
		return nil
	}
	if err := f.learnCuts(f.inUse); err != nil {
		return err
	}
	all := history.NewCut(f.origins)
	for _, e := range f.inUse {
		all = all.Union(e.cut)
	}
	for _, e := range f.inUse {
		for i, asked := 0, e.cut.Filled(); e.lost != nil && !asked.Contains(all); i++ {
			if donor := f.inUse[i]; !asked.Contains(donor.cut) {
				if err := f.refuseOrphans(e, donor); err != nil {
					return err
				}
				asked = asked.Union(donor.cut)
			}
		}
	}
	written := slices.DeleteFunc(slices.Clone(f.inUse), func(e *end) bool { return unwritten(e.place()) })
	if len(written) == 0 {
		return nil
	} else if staying := slices.DeleteFunc(slices.Clone(written), f.hasOutlivedItsEvents); len(staying) >= 2 {
		written = staying
	}
	tied, rest := slices.Clone(written[:1]), slices.Clone(written[1:])
	for i := 0; i < len(tied); i++ {
		rest = slices.DeleteFunc(rest, func(e *end) bool {
			matched := e.matches(tied[i])
			if matched {
				tied = append(tied, e)
			}
			return matched
		})
	}
	if len(rest) == 0 {
		return nil
	}
	return f.blameRetention(&refusal{reason: source.Earlier, detail: fmt.Sprintf(
		"one of replicas %q and %q lacks events that the other applied before its records begin", tied[0].life.Begins.Replica, rest[0].life.Begins.Replica)})
}

// hasOutlivedItsEvents reports whether a closed log that wasn't asked for has only checks left. It has left the room, like one that has expired whole.
func (f *facts) hasOutlivedItsEvents(e *end) bool {
	l := e.life.Log
	if len(f.Replicas)+len(f.States) > 0 || l.Tail != source.Closed || l.Expired == 0 {
		return false
	}
	for record, err := range l.Backward(l.Expired+1, l.End) {
		if err != nil || record.Kind != history.Check {
			return false
		}
	}
	return true
}

// matches reports whether each of two lineages has the events that the other has lost.
func (e *end) matches(other *end) bool {
	reaches := func(x, y *end) bool { return y.lost == nil || x.cut != nil && x.cut.Filled().Contains(y.lost) }
	return reaches(e, other) && reaches(other, e)
}

// refuseOrphans refuses if a donor's records show that a lineage lacks a parent of an event which it has lost.
// A cut doesn't say what its events descend from, so that skip would pass for being behind.
func (f *facts) refuseOrphans(e, donor *end) error {
	lacking := donor.cut.Without(e.cut.Filled())
	if lacking.Size() == 0 {
		return nil
	}
	first, err := firstOf(donor, lacking)
	if err != nil {
		return err
	}
	if first == nil && donor.lost == nil { // the sweeper has compared them on records that are gone
		return f.blameRetention(&refusal{reason: source.Earlier, detail: fmt.Sprintf("replica %q lacks events whose records have expired", e.life.Begins.Replica)})
	}
	from := donor.life.Root().Begins
	if first != nil {
		from = history.Place{Replica: first.Log.Replica, Pos: first.Pos - 1}
	}
	applied, err := f.extent.cutAt(from.Replica, from.Pos)
	if err != nil {
		return err
	}
	ahead := e.lost.Intersect(donor.cut).Without(applied)
	left := ahead.Size()
	for record, err := range f.extent.Between(from, donor.place()) {
		if err != nil || left == 0 {
			return err
		}
		if record.Kind != history.Event || !ahead.Has(record.Dot) || applied.Has(record.Dot) {
			continue
		}
		if i := slices.IndexFunc(record.ParentDots, lacking.Has); i >= 0 {
			return f.blameRetention(&refusal{reason: source.Earlier, detail: fmt.Sprintf(
				"replica %q had gone on without event %q before its records begin", e.life.Begins.Replica, f.origins.ID(record.ParentDots[i]))})
		}
		applied.Add(record.Dot)
		left--
	}
	return nil
}

// refuseSealedLacks refuses where the answer rests on a sealed replica that lacks events: one that was named, or without which
// fewer than two remain. It may have applied them in the part of its log that was lost.
func (d *decision) refuseSealedLacks() error {
	remaining := 0
	for _, e := range d.inUse {
		remaining += count(e.life.Log.Tail != source.Sealed || e.pos < e.life.Log.End)
	}
	if lost := scope.Sort(d.lateParents.sealedHoles); len(lost) > 0 {
		return &refusal{reason: source.Gap, missing: lost, detail: fmt.Sprintf("the log of replica %q was sealed while a parent may have been on its way", lost[0].Replica)}
	}
	if len(d.Replicas) == 0 && remaining >= 2 {
		return nil
	}
	var lost []source.Missing
	for _, l := range d.extent.logs {
		last := slices.IndexFunc(d.extent.ends, func(e *end) bool { return e.life.Log == l.Log && e.pos == l.End })
		if !l.sealed() || last < 0 || d.extent.ends[last].continued {
			continue
		}
		own, err := d.cutOf(d.extent.ends[last])
		if err != nil {
			return err
		}
		for _, other := range d.extent.ends {
			cut, err := d.cutOf(other)
			if err != nil {
				return err
			}
			if d.extent.until != nil {
				cut = cut.Intersect(d.extent.until)
			}
			if other.life.Log != l.Log && !own.Filled().Contains(cut) {
				lost = append(lost, scope.Tail(l.Log, 0))
				break
			}
		}
	}
	if len(lost) == 0 {
		return nil
	}
	return &refusal{reason: source.Gap, missing: lost, detail: fmt.Sprintf("the log of replica %q was sealed, and lacks events that another has", lost[0].Replica)}
}

// requireCompared refuses to agree where a replica wasn't really compared.
func (d *decision) requireCompared() error {
	x := d.extent
	if !slices.ContainsFunc(x.ends, func(e *end) bool { return e.pos > e.life.Log.Expired }) {
		var expired []source.Missing
		for _, l := range x.logs {
			if l.Expired > 0 {
				expired = append(expired, l.Lacks(1, 1)[0])
			}
		}
		if len(expired) > 0 {
			return &refusal{reason: source.Expired, missing: expired, detail: "all of the range has expired, so nothing was compared"}
		} else if len(x.ends) == 0 || !d.Until.IsZero() {
			return &refusal{reason: source.Disjoint, detail: "no replica has a record in the range, so nothing was compared"}
		}
	}
	if err := d.refuseSealedLacks(); err != nil {
		return err
	} else if err := d.requireWholeStatesCompared(); err != nil {
		return err
	}
	if len(d.States) == 0 && !slices.ContainsFunc(x.ends, func(e *end) bool { return e.life.Log != x.ends[0].life.Log }) {
		return d.blameRetention(&refusal{reason: source.Disjoint, detail: fmt.Sprintf("only replica %q has records in the range, so it was never compared", x.ends[0].life.Begins.Replica)})
	}
	if err := d.requireTwoWritten(); err != nil {
		return err
	}
	return d.refuseDisjoint()
}

// refuseDisjoint refuses if some replica's lineage has events, and shares none with another's.
func (d *decision) refuseDisjoint() error {
	x := d.extent
	trees := map[*lineage.Life]*end{} // a lineage with events that is the only replica's in its tree, or else nil
	roots := make([]*lineage.Life, len(x.ends))
	for i, e := range x.ends {
		root := e.life // of those that gave it events
		for root.Source != nil && root.Size > 0 {
			root = root.Source
		}
		if other, seen := trees[root]; !seen {
			trees[root] = e
		} else if other != nil && (other.life.Log != e.life.Log || len(d.States) > 0) {
			trees[root] = nil
		}
		roots[i] = root
	}
	tied, inUse := map[string]bool{}, map[string]*end{} // a replica's lineage in use, which is its last, speaks for it
	for i, e := range x.ends {
		replica := e.life.Begins.Replica
		tiedEarlier := tied[replica] && !e.inUse
		tied[replica] = tiedEarlier || trees[roots[i]] == nil
		if e.inUse {
			inUse[replica] = e
		}
	}
	if !slices.ContainsFunc(x.replicas, func(replica string) bool { return !tied[replica] }) {
		return nil
	}
	if err := d.learnCuts(x.ends); err != nil {
		return err
	}
	var once, twice *history.Cut // the events that one replica has, and that two have
	cuts := map[string]*history.Cut{}
	for _, e := range x.ends {
		cut := e.cut
		if own := cuts[e.life.Begins.Replica]; own != nil {
			cut = cut.Union(own)
		}
		cuts[e.life.Begins.Replica] = cut
	}
	if d.othersJustLoaded() {
		return nil
	}
	once, twice = history.NewCut(d.origins), history.NewCut(d.origins)
	for _, cut := range cuts {
		once, twice = once.Union(cut), twice.Union(once.Intersect(cut))
	}
	for _, replica := range x.replicas {
		cut := cuts[replica]
		if e := inUse[replica]; e != nil && e.cut.Size() > 0 {
			cut = e.cut
		}
		if cut != nil && !tied[replica] && cut.Size() > 0 && cut.Intersect(twice).Size() == 0 {
			return &refusal{reason: source.Disjoint, detail: fmt.Sprintf("replica %q shares no event with another, so it was never compared", replica)}
		}
	}
	return nil
}

// requireNamedMatched refuses to agree on a replica that was named, though out of use, if it has no match with another.
func (d *decision) requireNamedMatched() error {
	ends := d.extent.ends
	if len(d.Replicas) == 0 || len(d.States) > 0 || !slices.ContainsFunc(ends, func(e *end) bool { return e.lost != nil }) {
		return nil
	}
	if err := d.learnCuts(ends); err != nil {
		return err
	}
	for _, e := range ends {
		matches := func(other *end) bool { return other.life.Log != e.life.Log && e.matches(other) }
		replica := e.life.Begins.Replica
		hasLeft := !e.inUse && !e.continued && e.pos == e.life.Log.End
		if hasLeft && slices.Contains(d.Replicas, replica) && !slices.ContainsFunc(ends, matches) {
			return d.blameRetention(&refusal{reason: source.Earlier, detail: fmt.Sprintf("the log of replica %q ends before the others' records begin, so it was never compared", replica)})
		}
	}
	return nil
}
