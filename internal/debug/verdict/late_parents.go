package verdict

import (
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/format/source"
)

// The pass takes each hole at the end of a lineage for a skip. It is none if the replica goes on
// to apply the event: past the range, after a rollback, under another name, or in a moment.

// lateParents finds the splits that rest on an event which only came late.
type lateParents struct {
	*facts
	graceEnds func(shown history.Place, left time.Duration) time.Time // when a hole will have lasted

	arrived     map[string]*history.Cut // by replica, the parents that came while the query waited
	sealedHoles []source.Missing        // the ends of sealed logs, past which a parent may have come

	lacked map[history.Place]*history.Cut    // by each side of some incidents
	late   map[[2]history.Place]*history.Cut // by a lineage's end and a side, those of lacked that its replica goes on to apply
	held   map[holding][]*end                // the answers of holders
}

// holding is what decides which lineages a side of an incident stands for.
type holding struct {
	at     history.Place
	ended  bool
	forked uint64
}

// awaitLateParents notes the events that the incidents' sides lack, and waits for those that may be on their way.
func awaitLateParents(f *facts, graceEnds func(history.Place, time.Duration) time.Time) (*lateParents, error) {
	x := &lateParents{
		facts: f, graceEnds: graceEnds,
		lacked: map[history.Place]*history.Cut{}, late: map[[2]history.Place]*history.Cut{}, held: map[holding][]*end{},
	}
	for _, incident := range f.closed {
		for _, split := range incident.Splits {
			lacks, err := x.lacks(split)
			if err != nil {
				return nil, err
			}
			for _, l := range lacks {
				at := incident.Sides[l.side]
				if x.lacked[at] == nil {
					x.lacked[at] = history.NewCut(x.origins)
				}
				x.lacked[at].Add(l.dot)
			}
		}
	}
	return x, x.awaitParents(f.closed)
}

// excuses reports whether a split rests on an event that each replica on its side went on to apply, or may have past a seal.
func (x *lateParents) excuses(split *judge.Split, incident *judge.Incident) (bool, error) {
	for side := 0; side < 2 && split.Kind == judge.Earlier && split.Side == judge.Neither; side++ {
		unmatched := x.movedUnmatched
		if incident.Healed() {
			unmatched = x.healedUnmatched
		}
		if excused, err := unmatched(incident, side); excused || err != nil {
			return excused, err
		}
	}
	lacks, err := x.lacks(split)
	for i := 0; i < len(lacks) && err == nil; i++ {
		var came bool
		if came, err = x.came(lacks[i], incident); came {
			return true, err
		}
	}
	return false, err
}

// staysInOneReplica reports whether a split rests on an event that came late for all on its side, but for the one replica
// that is on the other. A side stands for several if the pass had yet to come to their copies, and that depends on its rounds.
func (x *lateParents) staysInOneReplica(split *judge.Split, incident *judge.Incident) (bool, error) {
	lacks, err := x.lacks(split)
	if err != nil || len(x.States) > 0 { // a page may compare two lives of one replica
		return false, err
	}
	for _, l := range lacks {
		opponent, holders := x.owners(incident, 1-l.side), x.holders(incident, l.side)
		isOpponents := func(e *end) bool { return e.life.Begins.Replica == opponent.replica }
		if opponent.count != 1 || !slices.ContainsFunc(holders, isOpponents) {
			continue
		}
		others := slices.DeleteFunc(slices.Clone(holders), isOpponents)
		if came, err := x.cameFor(others, l, incident); came || err != nil {
			return came, err
		}
	}
	return false, nil
}

func (x *lateParents) came(l lack, incident *judge.Incident) (bool, error) {
	return x.cameFor(x.holders(incident, l.side), l, incident)
}

func (x *lateParents) cameFor(holders []*end, l lack, incident *judge.Incident) (bool, error) {
	if len(holders) == 0 || x.extent.At(incident.Sides[l.side]) == nil {
		return false, nil
	}
	var sealed []source.Missing
	for _, e := range holders {
		if got, err := x.got(e, l, incident); err != nil {
			return false, err
		} else if got {
			continue
		}
		lost, err := x.pastSeal(e, l)
		if len(lost) == 0 || len(x.States) > 0 {
			return false, err
		}
		if gone, err := x.leftBeforeRange(e); err != nil {
			return false, err
		} else if !gone {
			sealed = append(sealed, lost...)
		}
	}
	x.sealedHoles = append(x.sealedHoles, sealed...)
	return true, nil
}

// movedUnmatched reports whether one side moved while a parent was late. That end is no match, so what it seems to
// show of a blind start is left to its heir, which is compared in its place.
func (x *lateParents) movedUnmatched(incident *judge.Incident, side int) (bool, error) {
	holders := x.holders(incident, side)
	for _, e := range holders {
		cut, err := x.cutOf(e)
		if err != nil || e.inUse || !e.continued || x.endsEarly() {
			return false, err
		}
		if late, err := x.sequel().Applies(e.life, cut.Filled().Without(cut)); err != nil || late.Size() == 0 {
			return false, err
		}
	}
	return len(holders) > 0, nil
}

// healedUnmatched reports whether a difference from before a blind start was last seen while one side had yet to get
// a late parent that the other has lost. That event alone may have been the difference.
func (x *lateParents) healedUnmatched(incident *judge.Incident, side int) (bool, error) {
	at, others := incident.Apart[side], x.holders(incident, 1-side)
	life := x.extent.At(at)
	if life == nil || len(others) == 0 || others[0].lost == nil {
		return false, nil
	}
	late, err := x.sequel().Late(life, at.Pos)
	return err == nil && late.Intersect(others[0].lost).Size() > 0, err
}

// got reports whether one lineage's replica has a record of an event that its side lacked.
func (x *lateParents) got(e *end, l lack, incident *judge.Incident) (bool, error) {
	if cut, err := x.cutOf(e); err != nil || cut.Has(l.dot) {
		return err == nil, err
	} else if arrived, err := x.arrivedFor(e); err != nil || arrived.Has(l.dot) {
		return err == nil, err
	} else if !x.endsEarly() && x.staysAt(e) {
		return false, nil
	}
	return x.comes(e, incident.Sides[l.side], l.dot)
}

// holders returns the lineages on one side of an incident.
func (x *lateParents) holders(incident *judge.Incident, side int) []*end {
	key := holding{incident.Sides[side], incident.Ended[side], incident.Forked}
	if _, known := x.held[key]; !known {
		x.held[key] = slices.DeleteFunc(slices.Clone(x.extent.ends), func(e *end) bool { return !x.holds(e, incident, side) })
	}
	return x.held[key]
}

// comes reports whether a lineage's replica goes on to apply one of the events that a side lacked.
func (x *lateParents) comes(e *end, side history.Place, dot history.Dot) (bool, error) {
	key := [2]history.Place{e.place(), side}
	if x.late[key] == nil {
		late, err := x.sequel().Applies(e.life, x.lacked[side].Without(e.cut))
		if err != nil {
			return false, err
		}
		x.late[key] = late
	}
	return x.late[key].Has(dot), nil
}
