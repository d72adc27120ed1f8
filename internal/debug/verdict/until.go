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

// dropLateParents forgets the skips of events that their logs go on to apply, past the end of the range.
func (f *findings) dropLateParents() (err error) {
	if !f.endsEarly() {
		return nil
	}
	late, skipped := map[history.Place]*history.Cut{}, history.NewCut(f.origins)
	for _, found := range f.all {
		if found.Kind == judge.Skip {
			skipped.Add(f.origins.Dot(found.ID))
		}
	}
	comes := func(s sighting) bool {
		at := s.incident.Sides[s.Side]
		life := f.extent.At(at)
		if life == nil || err != nil {
			return false
		}
		if late[at] == nil {
			late[at], err = f.comesLate(life, skipped)
		}
		return err == nil && late[at].Has(f.origins.Dot(s.ID))
	}
	f.all = slices.DeleteFunc(f.all, func(found *finding) bool {
		if found.Kind != judge.Skip {
			return false
		}
		found.sightings = slices.DeleteFunc(found.sightings, comes)
		return len(found.sightings) == 0
	})
	return err
}

// checkNeverCame refuses a skip if the records past the range may hold its event, and are missing.
// Later records can't refuse a page, whose state does lack the event, so its report says what it assumes.
func (f *findings) checkNeverCame(found *finding, report *Report) error {
	var missing []source.Missing
	for i := 0; i < len(found.sightings) && found.Kind == judge.Skip && f.endsEarly(); i++ {
		s := found.sightings[i]
		for _, e := range f.extent.ends {
			if !f.holds(e, s.incident, s.Side) {
				continue
			}
			lacking, err := scope.MayHold(f.extent.Forest, e.life, f.origins.Dot(s.ID))
			if missing = append(missing, lacking...); len(lacking) == 0 {
				return err
			}
		}
	}
	if len(missing) == 0 {
		return nil
	}
	r := refuse(scope.Sort(missing))
	r.detail += fmt.Sprintf(", and only those can say whether it skipped event %s or applied it late", found.ID)
	if len(f.States) == 0 {
		return r
	}
	report.Notes = append(report.Notes, r.detail+". It is assumed to have skipped it")
	return nil
}
