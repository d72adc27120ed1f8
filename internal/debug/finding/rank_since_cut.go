package finding

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/judge"
)

// A --since position stands for a cut. On the other logs, later events may have overtaken
// some of the cut's, so no one position there parts the range from the range before it.

// skipPrecedes reports whether a skip of one of the cut's events lies before the range. If the first record to
// show it lies past the cut, only the range before can say: that reads other records, so it may try the event on another state.
func (r *ranking) skipPrecedes(s Sighting) (bool, error) {
	if s.Descendant.Seq != 0 && r.Extent.Since.Has(r.Origins.Dot(s.Descendant)) {
		return true, nil
	}
	if before, err := r.Extent.Bounds.Precedes(s.Shown()); before || err != nil {
		return before, err
	}
	splits, err := r.splitsBefore()
	return slices.ContainsFunc(splits, func(other *Finding) bool {
		sameLineage := other.Shown() == s.Shown() || r.LeadsTo(s.Shown(), other.Shown())
		return other.Kind == judge.Skip && other.ID == s.ID && sameLineage
	}), err
}

// healedByTheCut reports whether the events before a --since position healed an incident, although later ones had overtaken them.
// A later one can have had a part in that only if both sides had applied it by then, and found other values.
func (r *ranking) healedByTheCut(incident *judge.Incident) (bool, error) {
	x := r.Extent
	if x.Since == nil {
		return false, nil
	}
	overtakers := map[history.Dot][]history.Change{}
	for _, by := range incident.By {
		start, known, err := lastBefore(x, by)
		if !known || err != nil {
			return false, err
		}
		if start != by { // the last record mostly settles it, and may lie days past the first
			if healer, err := x.Entry(by); err != nil || healer.Kind != history.Event || !x.Since.Has(healer.Dot) {
				return false, err
			}
		}
		for e, err := range x.Between(start, by) {
			if err != nil {
				return false, err
			}
			overtakes := e.Kind == history.Event && !x.Since.Has(e.Dot)
			switch {
			case e.Log.Replica == r.Since.Replica: // on the bound's own log, the position decides
				return false, nil
			case !overtakes:
				continue
			}
			if theirs, both := overtakers[e.Dot]; both && !slices.EqualFunc(theirs, e.Changes, facts.FoundAlike) {
				return false, nil
			}
			overtakers[e.Dot] = e.Changes
		}
	}
	return true, nil
}

// lastBefore returns the last place before --since in a record's lineage, unless that begins inside the range.
func lastBefore(x *facts.Extent, at history.Place) (_ history.Place, known bool, _ error) {
	for life, through := x.At(at), at.Pos; life != nil; life, through = life.Source, life.From.Pos {
		first, err := x.Bounds.FirstIn(life)
		if err != nil {
			return history.Place{}, false, err
		} else if first > life.Base {
			return life.Place(min(first-1, through)), true, nil
		}
	}
	return history.Place{}, false, nil
}
