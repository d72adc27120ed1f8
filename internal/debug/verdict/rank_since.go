package verdict

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/timeline"
)

func (r *ranking) hasRetained() bool { return slices.ContainsFunc(r.all, r.isRetained) }

func (r *ranking) isRetained(found *finding) bool {
	return !r.causeIsUnrecorded(found) && !r.extent.expired(found.Shown())
}

// precedes reports whether a split lies before --since. It does only if a range that ended
// there would hold all that shows it, so that no split falls between two ranges.
func (r *ranking) precedes(found *finding) (bool, error) {
	if r.Since.IsZero() {
		return false, nil
	}
	if r.agreedBefore {
		if differed, err := r.differedAtStart(found); differed || err != nil || r.isRetained(found) {
			return false, err
		}
	}
	// Where no side is wrong, a later record may be the wrong one. And an event that the bound's log applies again is in the range.
	noSideIsWrong := found.Kind == judge.Disputed || found.Kind == judge.Content
	mayComeAgain := found.Kind == judge.Misapplied && r.extent.since != nil
	every := noSideIsWrong || mayComeAgain
	for _, s := range found.sightings {
		if before, err := r.shownBefore(s); err != nil || before != every {
			return before, err
		}
	}
	return every, nil
}

// shownBefore reports whether two lineages had shown a split before --since.
func (r *ranking) shownBefore(s sighting) (bool, error) {
	x := r.extent
	ofEvent := s.ID.Seq != 0 && s.Kind != judge.Duplicate && !s.Again
	pastTheCut := func(id history.ID) bool { return x.since != nil && id.Seq != 0 && !x.since.Has(r.origins.Dot(id)) }
	if pastTheCut(s.ID) || pastTheCut(s.With) {
		return false, nil
	}
	if s.Kind == judge.Skip && x.since != nil {
		if shown, err := r.skipPrecedes(s); !shown || err != nil {
			return false, err
		}
	}
	for _, at := range slices.Concat(s.At[:], s.WithAt[:]) {
		// By position an event's place on another log doesn't matter. On the bound's own it may come again, after a rollback.
		onAnotherLog := x.since != nil && at.Replica != r.Since.Replica
		isTheWitness := s.ID.Seq != 0 && at != s.Shown()
		byEvent := onAnotherLog && (ofEvent || isTheWitness)
		if at.Replica == "" || byEvent {
			continue
		}
		if before, err := x.bounds.Precedes(at); !before || err != nil {
			return false, err
		}
	}
	if x.since != nil || s.ID.Seq == 0 || s.Side == judge.Neither || s.At[1-s.Side].Replica != "" {
		return true, nil
	}
	return r.hadBefore(s.incident.Sides[1-s.Side], s.ID)
}

// hadBefore reports whether the lineage of a place had heard of an event before --since.
func (r *ranking) hadBefore(at history.Place, id history.ID) (bool, error) {
	for life, through := r.extent.At(at), at.Pos; life != nil; life, through = life.Source, life.From.Pos {
		first, err := r.extent.bounds.FirstIn(life)
		if err != nil {
			return false, err
		} else if first == life.Base && life.Source != nil {
			continue
		}
		last := life.Place(max(min(first-1, through), life.Base))
		cut, err := r.extent.early.Get(last, func() (*history.Cut, error) { return r.extent.cutAt(last.Replica, last.Pos) })
		return err == nil && cut.Has(r.origins.Dot(id)), err
	}
	return true, nil
}

// differedAtStart reports whether an older split still had two replicas apart where the range begins.
func (r *ranking) differedAtStart(found *finding) (bool, error) {
	if !r.damage.seemsHealed(found) {
		return true, nil
	}
	for _, s := range found.sightings {
		if apart, err := r.apartAtStart(s); apart || err != nil {
			return apart, err
		}
	}
	return false, nil
}

// apartAtStart reports whether two lineages were both there when the range began, and had yet to be equal again.
func (r *ranking) apartAtStart(s sighting) (bool, error) {
	if s.Aside {
		return false, nil
	}
	if !s.incident.Healed() {
		for side := range s.incident.Sides {
			if gone, err := r.sideGone(s.incident, side); gone || err != nil {
				return false, err
			}
		}
		return true, nil
	}
	for _, by := range s.incident.By {
		if by.Replica == "" {
			continue
		}
		if before, err := r.beforeRange(by); err != nil {
			return false, err
		} else if before {
			continue
		}
		if healed, err := r.healedByTheCut(s.incident); healed || err != nil {
			return false, err
		}
		return r.apartBeforeHealing(s)
	}
	return false, nil
}

// sideGone reports whether every lineage on one side of an incident had ended, and was out of use, before the range.
func (r *ranking) sideGone(incident *judge.Incident, side int) (bool, error) {
	for _, e := range r.extent.ends {
		if !r.holds(e, incident, side) {
			continue
		}
		if gone, err := r.goneBefore(e.place()); e.inUse || !gone || err != nil {
			return false, err
		}
	}
	return true, nil
}

// goneBefore reports whether a place lies before the range, and so does the restore that replaced its state, if one did.
// A life with no retained record is gone in any case.
func (r *ranking) goneBefore(at history.Place) (bool, error) {
	life := r.extent.At(at)
	endsInALoad := life != nil && life.End == at.Pos && life.Replaced && life.Heir() == nil && !r.extent.expired(at)
	if endsInALoad && replacedInRange(r.extent.At(life.Place(at.Pos+1))) {
		at.Pos++
	}
	return r.beforeRange(at)
}

func replacedInRange(next *lineage.Life) bool {
	return next != nil && next.Start == timeline.Restored && next.Compared
}
