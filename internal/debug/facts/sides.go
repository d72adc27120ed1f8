package facts

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
)

// owners sums up the compared lineages that pass through some record.
type owners struct {
	Count   int // of replicas, up to two
	Replica string
	InUse   bool
}

func (o *owners) add(other owners) {
	if other.Count == 0 {
		return
	}
	if o.Count > 0 && o.Replica != other.Replica {
		other.Count = 2
	}
	o.Count, o.Replica, o.InUse = max(o.Count, other.Count), other.Replica, o.InUse || other.InUse
}

// Owners sums up the compared lineages on one side of an incident.
func (f *Facts) Owners(incident *judge.Incident, side int) owners {
	at := incident.Sides[side]
	life := f.Extent.At(at)
	if life == nil { // it has expired, and the log may have gone on
		if lives := f.Extent.Of(at.Replica); len(lives) > 0 && at.Pos < lives[0].Base && !incident.Ended[side] {
			return f.ownersFrom(lives[0], 0, &judge.Incident{}, 0)
		}
		return owners{}
	}
	return f.ownersFrom(life, at.Pos, incident, side)
}

func (f *Facts) ownersFrom(life *lineage.Life, pos history.Pos, incident *judge.Incident, side int) (o owners) {
	for _, e := range f.endsOf[life] {
		if e.Stop() >= pos {
			o.add(owners{1, life.Begins.Replica, e.InUse})
		}
	}
	for _, next := range life.Copies {
		if next.Needed && next.From.Pos >= pos && !incident.Ended[side] && !judgedApart(next, incident, side) {
			if _, known := f.below[next]; !known {
				f.below[next] = f.ownersFrom(next, 0, &judge.Incident{}, 0)
			}
			o.add(f.below[next])
		}
	}
	return o
}

// judgedApart reports whether a copy already had a lane of its own when an incident's other side ended.
func judgedApart(copied *lineage.Life, incident *judge.Incident, side int) bool {
	return copied.From == incident.Sides[side] && copied.Version <= incident.Forked && incident.Forked != 0
}

// Holds reports whether what an incident says of one of its sides is true of a lineage.
func (f *Facts) Holds(e *End, incident *judge.Incident, side int) bool {
	at, root := incident.Sides[side], e.Life.Root()
	if incident.Ended[side] {
		return e.Stop() == at.Pos && e.Life.Begins.Replica == at.Replica
	}
	lives := Remembered(&f.sideLives, incident, func() [2]*lineage.Life {
		return [2]*lineage.Life{f.Extent.At(incident.Sides[0]), f.Extent.At(incident.Sides[1])}
	})
	life := lives[side]
	if life == nil { // it has expired
		return at.Pos < root.Base && at.Replica == root.Begins.Replica
	}
	return e.Life.Passes(e.Stop(), life, at.Pos) && !slices.ContainsFunc(life.Copies, func(next *lineage.Life) bool {
		return judgedApart(next, incident, side) && e.Life.Passes(e.Stop(), next, next.Base)
	})
}

// Between reports whether two lineages are on an incident's two sides.
func (f *Facts) Between(i *judge.Incident, x, y *End) bool {
	xIsOn := func(side int) bool { return f.Holds(x, i, side) && f.Holds(y, i, 1-side) }
	return xIsOn(0) || xIsOn(1)
}

// HolderInUse returns the first lineage in use on one side of an incident, or nil.
// A page's state may descend from the other, and so pass through both sides. One that is on this side alone comes first.
// So does one whose range goes as far, before one whose lane was read on only for a copy.
func (f *Facts) HolderInUse(incident *judge.Incident, side int) *End {
	var other *End
	for _, e := range f.InUse {
		endsSooner := e.Pos < e.Stop() && !e.Life.Through(e.Pos, incident.Sides[side])
		switch {
		case !f.Holds(e, incident, side):
		case !f.Holds(e, incident, 1-side) && !endsSooner:
			return e
		case other == nil:
			other = e
		}
	}
	return other
}

// InSight reports whether one side of an incident is a lineage in use, or may be for all that is known.
func (f *Facts) InSight(incident *judge.Incident, side int) bool {
	return f.Owners(incident, side).InUse || f.OutOfSight(incident.Sides[side])
}

// OutOfSight reports whether a lineage runs into a gap, and nothing has told since where that replica stands.
func (f *Facts) OutOfSight(at history.Place) bool {
	return slices.ContainsFunc(f.InUse, func(e *End) bool { return e.Life.Root().FollowsGap() && e.Life.Root().Begins.Replica == at.Replica }) && f.RunsIntoAGap(at)
}

// RunsIntoAGap reports whether a log runs into a gap after some place, with no more than restarts on the way, and the range goes on past that.
func (f *Facts) RunsIntoAGap(at history.Place) bool {
	last := f.Extent.At(at)
	for last != nil && last.Heir() != nil {
		last = last.Heir()
	}
	return last != nil && len(last.Log.Lacks(last.End+1, last.End+1)) > 0 && slices.ContainsFunc(f.Extent.Of(at.Replica), func(next *lineage.Life) bool {
		return next.Compared && next.Base > last.End
	})
}

// WithoutRepeat returns one of some lineages that has a record of an event and none of its repeats, or nil.
func (f *Facts) WithoutRepeat(among []*End, dot history.Dot, repeats []history.Place) (*End, error) {
	for _, e := range among {
		root := e.Life.Root()
		if root.FollowsGap() || slices.ContainsFunc(repeats, func(at history.Place) bool { return e.Life.Through(e.Stop(), at) }) {
			continue
		}
		first, err := root.First()
		if err != nil {
			return nil, err
		}
		if cut, err := f.CutOf(e); err != nil || cut.Has(dot) && !first.Cut.Has(dot) {
			return e, err
		}
	}
	return nil, nil
}

// LacksEvent reports whether a lineage isn't known to have come as far as an event.
func (f *Facts) LacksEvent(e *End, id history.ID) bool {
	cut, err := f.CutOf(e)
	return err != nil || !cut.Reaches(f.Origins.Dot(id)) // nothing unread heals
}
