package verdict

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/scope"
)

// dropLateParents forgets the skips of events that their logs go on to apply, past --until.
func (f *findings) dropLateParents() (err error) {
	if f.Until.IsZero() {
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
			late[at], err = scope.Late(life, at.Pos, skipped)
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
