package verdict

import (
	"fmt"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/format/source"
)

// endsEarly reports whether the logs may go on past the range.
func (q *Query) endsEarly() bool { return !q.Until.IsZero() || len(q.States) > 0 }

// comesLate returns those of some events that a life goes on to apply. A gap on the way refuses a bound, but not a page.
func (f *findings) comesLate(life *lineage.Life, holes *history.Cut) (*history.Cut, error) {
	if len(f.States) > 0 {
		return scope.AppliesPastGaps(f.extent.Forest, life, holes)
	}
	return scope.Applies(life, holes)
}

// lack is an event that one side of a split had gone on without. If it only came late, there is no split.
type lack struct {
	side int
	dot  history.Dot
}

// lacks returns a skip's event or, of those by which the cuts of two own hashes differ, each origin's first and last.
func (f *findings) lacks(s sighting) (lacks []lack, err error) {
	if s.Kind == judge.Skip {
		return []lack{{s.Side, f.origins.Dot(s.ID)}}, nil
	}
	if s.Kind != judge.OwnDrift || s.Lacking == [2]bool{} || f.extent.expired(s.At[0]) || f.extent.expired(s.At[1]) {
		return nil, nil
	}
	var cuts [2]*history.Cut
	for side, at := range s.At {
		if cuts[side], err = f.extent.cutAt(at.Replica, at.Pos); err != nil {
			return nil, err
		}
	}
	for side, cut := range cuts {
		events := cuts[1-side].Without(cut)
		for _, dot := range slices.AppendSeq(slices.Collect(events.Tops()), events.Firsts()) {
			if events.Has(dot) {
				lacks = append(lacks, lack{side, dot})
			}
		}
	}
	return lacks, nil
}

// dropLateParents forgets the splits that rest on events which their logs go on to apply, past the end of the range.
func (f *findings) dropLateParents() (err error) {
	if !f.endsEarly() {
		return nil
	}
	late, lacked, lacks := map[history.Place]*history.Cut{}, history.NewCut(f.origins), map[*judge.Split][]lack{}
	for _, found := range f.all {
		for _, s := range found.sightings {
			if lacks[s.Split], err = f.lacks(s); err != nil {
				return err
			}
			for _, l := range lacks[s.Split] {
				lacked.Add(l.dot)
			}
		}
	}
	comes := func(s sighting) bool {
		return slices.ContainsFunc(lacks[s.Split], func(l lack) bool {
			at := s.incident.Sides[l.side]
			life := f.extent.At(at)
			if life == nil || err != nil {
				return false
			}
			if late[at] == nil {
				late[at], err = f.comesLate(life, lacked)
			}
			return err == nil && late[at].Has(l.dot)
		})
	}
	f.all = slices.DeleteFunc(f.all, func(found *finding) bool {
		found.sightings = slices.DeleteFunc(found.sightings, comes)
		return len(found.sightings) == 0
	})
	return err
}

// checkNeverCame refuses such a split if the records past the range may hold the event, and are missing.
// Later records can't refuse a page, whose state does lack the event, so its report says what it assumes.
func (f *findings) checkNeverCame(found *finding, report *Report) error {
	var missing []source.Missing
	var doubted lack
	for i := 0; i < len(found.sightings) && f.endsEarly(); i++ {
		s := found.sightings[i]
		lacks, err := f.lacks(s)
		if len(lacks) == 0 {
			return err
		}
		doubted = lacks[0]
		for _, e := range f.extent.ends {
			if !f.holds(e, s.incident, doubted.side) {
				continue
			}
			lacking, err := scope.MayHold(f.extent.Forest, e.life, doubted.dot)
			if missing = append(missing, lacking...); len(lacking) == 0 {
				return err
			}
		}
	}
	if len(missing) == 0 {
		return nil
	}
	r := refuse(scope.Sort(missing))
	r.detail += fmt.Sprintf(", and only those can say whether it skipped event %s or applied it late", f.origins.ID(doubted.dot))
	if len(f.States) == 0 {
		return r
	}
	report.Notes = append(report.Notes, r.detail+". It is assumed to have skipped it")
	return nil
}
