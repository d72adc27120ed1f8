package verdict

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
)

// owners sums up the compared lineages that pass through some record.
type owners struct {
	count   int // of replicas, up to two
	replica string
	inUse   bool
}

func (o *owners) add(other owners) {
	if other.count == 0 {
		return
	}
	if o.count > 0 && o.replica != other.replica {
		other.count = 2
	}
	o.count, o.replica, o.inUse = max(o.count, other.count), other.replica, o.inUse || other.inUse
}

func (f *facts) owners(incident *judge.Incident, side int) owners {
	at := incident.Sides[side]
	life := f.extent.At(at)
	if life == nil { // it has expired, and the log may have gone on
		if lives := f.extent.Of(at.Replica); len(lives) > 0 && at.Pos < lives[0].Base && !incident.Ended[side] {
			return f.ownersFrom(lives[0], 0, &judge.Incident{}, 0)
		}
		return owners{}
	}
	return f.ownersFrom(life, at.Pos, incident, side)
}

func (f *facts) ownersFrom(life *lineage.Life, pos history.Pos, incident *judge.Incident, side int) (o owners) {
	for _, e := range f.endsOf[life] {
		if e.stop() >= pos {
			o.add(owners{1, life.Begins.Replica, e.inUse})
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

// holds reports whether what an incident says of one of its sides is true of a lineage.
func (f *facts) holds(e *end, incident *judge.Incident, side int) bool {
	at, root := incident.Sides[side], e.life.Root()
	switch life := f.extent.At(at); {
	case incident.Ended[side]:
		return e.life.Place(e.stop()) == at
	case life == nil: // it has expired
		return at.Pos < root.Base && at.Replica == root.Begins.Replica
	default:
		return e.life.Through(e.stop(), at) && !slices.ContainsFunc(life.Copies, func(next *lineage.Life) bool {
			return judgedApart(next, incident, side) && e.life.Through(e.stop(), next.Begins)
		})
	}
}

func (f *facts) between(i *judge.Incident, x, y *end) bool {
	xIsOn := func(side int) bool { return f.holds(x, i, side) && f.holds(y, i, 1-side) }
	return xIsOn(0) || xIsOn(1)
}

// holderInUse returns the first lineage in use on one side of an incident, or nil.
// A page's state may descend from the other, and so pass through both sides. One that is on this side alone comes first.
func (f *facts) holderInUse(incident *judge.Incident, side int) *end {
	var onBoth *end
	for _, e := range f.inUse {
		switch {
		case !f.holds(e, incident, side):
		case !f.holds(e, incident, 1-side):
			return e
		case onBoth == nil:
			onBoth = e
		}
	}
	return onBoth
}

// inSight reports whether one side of an incident is a lineage in use, or may be for all that is known.
func (f *facts) inSight(incident *judge.Incident, side int) bool {
	return f.owners(incident, side).inUse || f.outOfSight(incident.Sides[side])
}

// outOfSight reports whether a lineage runs into a gap, and nothing has told since where that replica stands.
func (f *facts) outOfSight(at history.Place) bool {
	return slices.ContainsFunc(f.inUse, func(e *end) bool { return e.life.Root().FollowsGap() && e.life.Root().Begins.Replica == at.Replica }) && f.runsIntoAGap(at)
}

// runsIntoAGap reports whether a log runs into a gap after some place, with no more than restarts on the way, and the range goes on past that.
func (f *facts) runsIntoAGap(at history.Place) bool {
	last := f.extent.At(at)
	for last != nil && last.Heir() != nil {
		last = last.Heir()
	}
	return last != nil && len(last.Log.Lacks(last.End+1, last.End+1)) > 0 && slices.ContainsFunc(f.extent.Of(at.Replica), func(next *lineage.Life) bool {
		return next.Compared && next.Base > last.End
	})
}

// withoutRepeat returns one of some lineages that has a record of an event and none of its repeats, or nil.
func (f *facts) withoutRepeat(among []*end, dot history.Dot, repeats []history.Place) (*end, error) {
	for _, e := range among {
		root := e.life.Root()
		if root.FollowsGap() || slices.ContainsFunc(repeats, func(at history.Place) bool { return e.life.Through(e.stop(), at) }) {
			continue
		}
		first, err := root.First()
		if err != nil {
			return nil, err
		}
		if cut, err := f.cutOf(e); err != nil || cut.Has(dot) && !first.Cut.Has(dot) {
			return e, err
		}
	}
	return nil, nil
}
