package finding

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/timeline"
)

// HasRetained reports whether the records of some split and its cause are still there.
func (r *ranking) HasRetained() bool { return slices.ContainsFunc(r.All, r.isRetained) }

func (r *ranking) isRetained(found *Finding) bool {
	return !r.CauseIsUnrecorded(found) && !r.Extent.HasExpired(found.Shown())
}

// precedes reports whether a split lies before --since. It does only if a range that ended
// there would hold all that shows it, so that no split falls between two ranges.
func (r *ranking) precedes(found *Finding) (bool, error) {
	if r.Since.IsZero() {
		return false, nil
	}
	// Where no side is wrong, a later record may be the wrong one. And an event that the bound's log applies again is in the range.
	noSideIsWrong := found.Kind == judge.Disputed || found.Kind == judge.Content
	mayComeAgain := found.Kind == judge.Misapplied && r.Extent.Since != nil
	every := noSideIsWrong || mayComeAgain
	for _, s := range found.Sightings {
		if before, err := r.shownBefore(s); err != nil || before != every {
			return before, err
		}
	}
	return every, nil
}

// shownBefore reports whether two lineages had shown a split before --since.
func (r *ranking) shownBefore(s Sighting) (bool, error) {
	x := r.Extent
	pastTheCut := func(id history.ID) bool { return x.Since != nil && id.Seq != 0 && !x.Since.Has(r.Origins.Dot(id)) }
	if pastTheCut(s.ID) || pastTheCut(s.With) {
		return false, nil
	}
	if s.Kind == judge.Skip && x.Since != nil {
		if shown, err := r.skipPrecedes(s); !shown || err != nil {
			return false, err
		}
	}
	for _, at := range s.records() {
		if before, err := s.recordPrecedes(x, at); !before || err != nil {
			return false, err
		}
	}
	if x.Since != nil || s.ID.Seq == 0 || s.Side == judge.Neither || s.At[1-s.Side].Replica != "" {
		return true, nil
	}
	return r.hadBefore(s.Incident.Sides[1-s.Side], s.ID)
}

// MayPrecede is for a split that only two of the compared lineages were asked about, as by bisection.
// If any of its records lies before --since, another two may show all of it there.
func MayPrecede(x *facts.Extent, found *Finding) (bool, error) {
	if x.Bounds.Since.IsZero() {
		return false, nil
	}
	for _, s := range found.Sightings {
		for _, at := range s.records() {
			if before, err := s.recordPrecedes(x, at); before || err != nil {
				return before, err
			}
		}
	}
	return false, nil
}

// records returns the places that show a split.
func (s Sighting) records() []history.Place {
	return slices.DeleteFunc(slices.Concat(s.At[:], s.WithAt[:]), func(at history.Place) bool { return at.Replica == "" })
}

// recordPrecedes reports whether one of those lies before --since. By position, an event's place on
// another log doesn't matter. On the bound's own it may come again, after a rollback.
func (s Sighting) recordPrecedes(x *facts.Extent, at history.Place) (bool, error) {
	onAnotherLog := x.Since != nil && at.Replica != x.Bounds.Since.Replica
	firstApplies := s.Kind != judge.Duplicate && !s.Again || at != s.Shown()
	if onAnotherLog && s.ID.Seq != 0 && firstApplies {
		return x.Since.Has(x.Room.Origins.Dot(s.ID)), nil
	}
	return x.Bounds.Precedes(at)
}

// hadBefore reports whether the lineage of a place had heard of an event before --since.
func (r *ranking) hadBefore(at history.Place, id history.ID) (bool, error) {
	for life, through := r.Extent.At(at), at.Pos; life != nil; life, through = life.Source, life.From.Pos {
		first, err := r.Extent.Bounds.FirstIn(life)
		if err != nil {
			return false, err
		} else if first == life.Base && life.Source != nil {
			continue
		}
		last := life.Place(max(min(first-1, through), life.Base))
		cut, err := r.early.Get(last, func() (*history.Cut, error) { return r.Extent.CutAt(last.Replica, last.Pos) })
		return err == nil && cut.Has(r.Origins.Dot(id)), err
	}
	return true, nil
}

// DifferedAtStart reports whether an older split still had two replicas apart where the range begins.
func (r *ranking) DifferedAtStart(found *Finding) (bool, error) {
	if !r.damage.SeemsHealed(found) {
		return true, nil
	}
	for _, s := range found.Sightings {
		if apart, err := r.ApartAtStart(s); apart || err != nil {
			return apart, err
		}
	}
	return false, nil
}

// ApartAtStart reports whether two lineages were both there when the range began, and had yet to be equal again.
func (r *ranking) ApartAtStart(s Sighting) (bool, error) {
	if s.Aside {
		return false, nil
	}
	if !s.Incident.Healed() {
		for side := range s.Incident.Sides {
			if gone, err := r.sideGone(s.Incident, side); gone || err != nil {
				return false, err
			}
		}
		return true, nil
	}
	for _, by := range s.Incident.By {
		if by.Replica == "" {
			continue
		}
		if before, err := r.BeforeRange(by); err != nil {
			return false, err
		} else if before {
			continue
		}
		if healed, err := r.healedByTheCut(s.Incident); healed || err != nil {
			return false, err
		}
		return r.apartBeforeHealing(s)
	}
	return false, nil
}

// sideGone reports whether every lineage on one side of an incident had ended, and was out of use, before the range.
func (r *ranking) sideGone(incident *judge.Incident, side int) (bool, error) {
	for _, e := range r.Extent.Ends {
		if !r.Holds(e, incident, side) {
			continue
		}
		if gone, err := r.GoneBefore(e.Place()); e.InUse || !gone || err != nil {
			return false, err
		}
	}
	return true, nil
}

// GoneBefore reports whether a place lies before the range, and so does the restore that replaced its state, if one did.
// A life with no retained record is gone in any case.
func (r *ranking) GoneBefore(at history.Place) (bool, error) {
	life := r.Extent.At(at)
	endsInALoad := life != nil && life.End == at.Pos && life.Replaced && life.Heir() == nil && !r.Extent.HasExpired(at)
	if endsInALoad && replacedInRange(r.Extent.At(life.Place(at.Pos+1))) {
		at.Pos++
	}
	return r.BeforeRange(at)
}

func replacedInRange(next *lineage.Life) bool {
	return next != nil && next.Start == timeline.Restored && next.Compared
}
