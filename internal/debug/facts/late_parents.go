package facts

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/format/source"
)

// The pass takes each hole at the end of a lineage for a skip. It is none if the replica goes on
// to apply the event: past the range, after a rollback, under another name, or in a moment.

// lateParents is what is known of the events that seem skipped, and may only have come late.
type lateParents struct {
	arrived     map[string]*history.Cut // by replica, the parents that came while the query waited
	SealedHoles []source.Missing        // the ends of sealed logs, past which a parent may have come

	lacked map[history.Place]*history.Cut    // by each side of some incidents
	late   map[[2]history.Place]*history.Cut // by a lineage's end and a side, those of lacked that its replica goes on to apply
	held   map[holding][]*End                // the answers of holders
}

// holding is what decides which lineages a side of an incident stands for.
type holding struct {
	at     history.Place
	ended  bool
	forked uint64
}

// awaitLateParents notes the events that the incidents' sides lack, and waits for those that may be on their way.
func (f *Facts) awaitLateParents() error {
	f.lateParents = lateParents{lacked: map[history.Place]*history.Cut{}, late: map[[2]history.Place]*history.Cut{}, held: map[holding][]*End{}}
	for _, incident := range f.Closed {
		for _, split := range incident.Splits {
			lacks, err := f.Lacks(split)
			if err != nil {
				return err
			}
			for _, l := range lacks {
				at := incident.Sides[l.Side]
				if f.lacked[at] == nil {
					f.lacked[at] = history.NewCut(f.Origins)
				}
				f.lacked[at].Add(l.Dot)
			}
		}
	}
	return f.awaitParents(f.Closed)
}

// Excuses reports whether a split rests on an event that each replica on its side went on to apply, or may have past a seal.
func (f *Facts) Excuses(split *judge.Split, incident *judge.Incident) (bool, error) {
	for side := 0; side < 2 && split.Kind == judge.Earlier && split.Side == judge.Neither; side++ {
		unmatched := f.movedUnmatched
		if incident.Healed() {
			unmatched = f.healedUnmatched
		}
		if excused, err := unmatched(incident, side); excused || err != nil {
			return excused, err
		}
	}
	lacks, err := f.Lacks(split)
	for i := 0; i < len(lacks) && err == nil; i++ {
		var came bool
		if came, err = f.came(lacks[i], incident); came {
			return true, err
		}
	}
	return false, err
}

// StaysInOneReplica reports whether a split rests on an event that came late for all on its side, but for the one replica
// that is on the other. A side stands for several if the pass had yet to come to their copies, and that depends on its rounds.
func (f *Facts) StaysInOneReplica(split *judge.Split, incident *judge.Incident) (bool, error) {
	lacks, err := f.Lacks(split)
	if err != nil || len(f.States) > 0 { // a page may compare two lives of one replica
		return false, err
	}
	for _, l := range lacks {
		opponent, holders := f.Owners(incident, 1-l.Side), f.holders(incident, l.Side)
		isOpponents := func(e *End) bool { return e.Life.Begins.Replica == opponent.Replica }
		if opponent.Count != 1 || !slices.ContainsFunc(holders, isOpponents) {
			continue
		}
		others := slices.DeleteFunc(slices.Clone(holders), isOpponents)
		if came, err := f.cameFor(others, l, incident); came || err != nil {
			return came, err
		}
	}
	return false, nil
}

// ShowsAlone reports whether a lineage's hole would be a split if no other shared its side of an incident, which depends on the pass's rounds.
// It wouldn't if the event came late for it, or if only its own replica is on the other side.
func (f *Facts) ShowsAlone(e *End, l Lack, incident *judge.Incident) (bool, error) {
	if opponent := f.Owners(incident, 1-l.Side); len(f.States) == 0 && opponent.Count == 1 && opponent.Replica == e.Life.Begins.Replica {
		return false, nil
	}
	got, err := f.got(e, l, incident)
	return !got, err
}

func (f *Facts) came(l Lack, incident *judge.Incident) (bool, error) {
	return f.cameFor(f.holders(incident, l.Side), l, incident)
}

func (f *Facts) cameFor(holders []*End, l Lack, incident *judge.Incident) (bool, error) {
	if len(holders) == 0 || f.Extent.At(incident.Sides[l.Side]) == nil {
		return false, nil
	}
	var sealed []source.Missing
	for _, e := range holders {
		if got, err := f.got(e, l, incident); err != nil {
			return false, err
		} else if got {
			continue
		}
		lost, err := f.PastSeal(e, l)
		if len(lost) == 0 || len(f.States) > 0 {
			return false, err
		}
		if gone, err := f.leftBeforeRange(e); err != nil {
			return false, err
		} else if !gone {
			sealed = append(sealed, lost...)
		}
	}
	f.SealedHoles = append(f.SealedHoles, sealed...)
	return true, nil
}

// movedUnmatched reports whether one side moved while a parent was late. That end is no match, so what it seems to
// show of a blind start is left to its heir, which is compared in its place.
func (f *Facts) movedUnmatched(incident *judge.Incident, side int) (bool, error) {
	holders := f.holders(incident, side)
	for _, e := range holders {
		cut, err := f.CutOf(e)
		if err != nil || e.InUse || !e.Continued || f.EndsEarly() {
			return false, err
		}
		if late, err := f.Sequel().Applies(e.Life, cut.Filled().Without(cut)); err != nil || late.Size() == 0 {
			return false, err
		}
	}
	return len(holders) > 0, nil
}

// healedUnmatched reports whether a difference from before a blind start was last seen while one side had yet to get
// a late parent that the other has lost. That event alone may have been the difference.
func (f *Facts) healedUnmatched(incident *judge.Incident, side int) (bool, error) {
	at, others := incident.Apart[side], f.holders(incident, 1-side)
	life := f.Extent.At(at)
	if life == nil || len(others) == 0 || others[0].Lost == nil {
		return false, nil
	}
	late, err := f.Sequel().Late(life, at.Pos)
	return err == nil && late.Intersect(others[0].Lost).Size() > 0, err
}

// got reports whether one lineage's replica has a record of an event that its side lacked.
func (f *Facts) got(e *End, l Lack, incident *judge.Incident) (bool, error) {
	if cut, err := f.CutOf(e); err != nil || cut.Has(l.Dot) {
		return err == nil, err
	} else if arrived, err := f.ArrivedFor(e); err != nil || arrived.Has(l.Dot) {
		return err == nil, err
	} else if !f.EndsEarly() && f.StaysAt(e) {
		return false, nil
	}
	return f.comes(e, incident.Sides[l.Side], l.Dot)
}

// holders returns the lineages on one side of an incident.
func (f *Facts) holders(incident *judge.Incident, side int) []*End {
	key := holding{incident.Sides[side], incident.Ended[side], incident.Forked}
	if _, known := f.held[key]; !known {
		f.held[key] = slices.DeleteFunc(slices.Clone(f.Extent.Ends), func(e *End) bool { return !f.Holds(e, incident, side) })
	}
	return f.held[key]
}

// comes reports whether a lineage's replica goes on to apply one of the events that a side lacked.
func (f *Facts) comes(e *End, side history.Place, dot history.Dot) (bool, error) {
	key := [2]history.Place{e.Place(), side}
	if f.late[key] == nil {
		late, err := f.Sequel().Applies(e.Life, f.lacked[side].Without(e.Cut))
		if err != nil {
			return false, err
		}
		f.late[key] = late
	}
	return f.late[key].Has(dot), nil
}
