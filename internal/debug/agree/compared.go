package agree

import (
	"fmt"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/ruling"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/format/source"
)

// refuseSealedLacks refuses where the answer rests on a sealed replica that lacks events: one that was named, or without which
// fewer than two remain. It may have applied them in the part of its log that was lost.
func (a *Agreement) refuseSealedLacks() error {
	remaining := 0
	for _, e := range a.InUse {
		remaining += facts.Count(e.Life.Log.Tail != source.Sealed || e.Pos < e.Life.Log.End)
	}
	if lost := scope.Sort(a.SealedHoles); len(lost) > 0 {
		return &ruling.Doubt{Reason: source.Gap, Missing: lost, Detail: fmt.Sprintf("the log of replica %q was sealed while a parent may have been on its way", lost[0].Replica)}
	}
	if len(a.Replicas) == 0 && remaining >= 2 {
		return nil
	}
	var lost, unknown []source.Missing
	for _, l := range a.Extent.Logs {
		last := slices.IndexFunc(a.Extent.Ends, func(e *facts.End) bool { return e.Life.Log == l.Log && e.Pos == l.End })
		if !l.Sealed() || last < 0 || a.Extent.Ends[last].Continued {
			continue
		}
		unknown = append(unknown, scope.Tail(l.Log, 0))
		own, err := a.CutOf(a.Extent.Ends[last])
		if err != nil {
			return err
		}
		for _, other := range a.Extent.Ends {
			cut, err := a.CutOf(other)
			if err != nil {
				return err
			}
			if a.Extent.Until != nil {
				cut = cut.Intersect(a.Extent.Until)
			}
			if other.Life.Log != l.Log && !own.Filled().Contains(cut) {
				lost = append(lost, scope.Tail(l.Log, 0))
				break
			}
		}
	}
	if len(lost) == 0 {
		return nil
	}
	detail := fmt.Sprintf("the log of replica %q was sealed, and lacks events that another has", lost[0].Replica)
	if isWholeHistory := a.Since.IsZero() && !a.EndsEarly(); isWholeHistory { // each of the other seals would refuse it next
		lost = unknown
	}
	return &ruling.Doubt{Reason: source.Gap, Missing: lost, Detail: detail}
}

// requireCompared refuses to agree where a replica wasn't really compared.
func (a *Agreement) requireCompared() error {
	x := a.Extent
	if !slices.ContainsFunc(x.Ends, func(e *facts.End) bool { return e.Pos > e.Life.Log.Expired }) {
		var expired []source.Missing
		for _, l := range x.Logs {
			if l.Expired > 0 {
				expired = append(expired, l.Lacks(1, 1)[0])
			}
		}
		if len(expired) > 0 {
			return &ruling.Doubt{Reason: source.Expired, Missing: expired, Detail: "all of the range has expired, so nothing was compared"}
		} else if len(x.Ends) == 0 || !a.Until.IsZero() {
			return &ruling.Doubt{Reason: source.Disjoint, Detail: "no replica has a record in the range, so nothing was compared"}
		}
	}
	if err := a.refuseSealedLacks(); err != nil {
		return err
	} else if err := a.requireWholeStatesCompared(); err != nil {
		return err
	}
	if len(a.States) == 0 && !slices.ContainsFunc(x.Ends, func(e *facts.End) bool { return e.Life.Log != x.Ends[0].Life.Log }) {
		return a.BlameRetention(&ruling.Doubt{Reason: source.Disjoint, Detail: fmt.Sprintf("only replica %q has records in the range, so it was never compared", x.Ends[0].Life.Begins.Replica)})
	}
	if err := a.requireTwoWritten(); err != nil {
		return err
	}
	return a.refuseDisjoint()
}

// refuseDisjoint refuses if some replica's lineage has events, and shares none with another's.
func (a *Agreement) refuseDisjoint() error {
	x := a.Extent
	trees := map[*lineage.Life]*facts.End{} // a lineage with events that is the only replica's in its tree, or else nil
	roots := make([]*lineage.Life, len(x.Ends))
	for i, e := range x.Ends {
		root := e.Life // of those that gave it events
		for root.Source != nil && root.Size > 0 {
			root = root.Source
		}
		if other, seen := trees[root]; !seen {
			trees[root] = e
		} else if other != nil && (other.Life.Log != e.Life.Log || len(a.States) > 0) {
			trees[root] = nil
		}
		roots[i] = root
	}
	tied, inUse := map[string]bool{}, map[string]*facts.End{} // a replica's lineage in use, which is its last, speaks for it
	for i, e := range x.Ends {
		replica := e.Life.Begins.Replica
		tiedEarlier := tied[replica] && !e.InUse
		tied[replica] = tiedEarlier || trees[roots[i]] == nil
		if e.InUse {
			inUse[replica] = e
		}
	}
	if !slices.ContainsFunc(x.Replicas, func(replica string) bool { return !tied[replica] }) {
		return nil
	}
	if err := a.LearnCuts(x.Ends); err != nil {
		return err
	}
	var once, twice *history.Cut // the events that one replica has, and that two have
	cuts := map[string]*history.Cut{}
	for _, e := range x.Ends {
		cut := e.Cut
		if own := cuts[e.Life.Begins.Replica]; own != nil {
			cut = cut.Union(own)
		}
		cuts[e.Life.Begins.Replica] = cut
	}
	if a.othersJustLoaded() {
		return nil
	}
	once, twice = history.NewCut(a.Origins), history.NewCut(a.Origins)
	for _, cut := range cuts {
		once, twice = once.Union(cut), twice.Union(once.Intersect(cut))
	}
	for _, replica := range x.Replicas {
		cut := cuts[replica]
		if e := inUse[replica]; e != nil && e.Cut.Size() > 0 {
			cut = e.Cut
		}
		if cut != nil && !tied[replica] && cut.Size() > 0 && cut.Intersect(twice).Size() == 0 {
			return &ruling.Doubt{Reason: source.Disjoint, Detail: fmt.Sprintf("replica %q shares no event with another, so it was never compared", replica)}
		}
	}
	return nil
}

// RequireNamedMatched refuses to agree on a replica that was named, though out of use, if it has no match with another.
func (a *Agreement) RequireNamedMatched() error {
	ends := a.Extent.Ends
	if len(a.Replicas) == 0 || len(a.States) > 0 || !slices.ContainsFunc(ends, func(e *facts.End) bool { return e.Lost != nil }) {
		return nil
	}
	if err := a.LearnCuts(ends); err != nil {
		return err
	}
	for _, e := range ends {
		matches := func(other *facts.End) bool { return other.Life.Log != e.Life.Log && e.Matches(other) }
		replica := e.Life.Begins.Replica
		hasLeft := !e.InUse && !e.Continued && e.Pos == e.Life.Log.End
		if hasLeft && slices.Contains(a.Replicas, replica) && !slices.ContainsFunc(ends, matches) {
			return a.BlameRetention(&ruling.Doubt{Reason: source.Earlier, Detail: fmt.Sprintf("the log of replica %q ends before the others' records begin, so it was never compared", replica)})
		}
	}
	return nil
}
