package verdict

import (
	"cmp"
	"slices"
	"sync"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/debug/agree"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/timeline"
)

// This file says how far an answer reaches: where its range begins after expiry, and up to where
// checks rule out a drift. It decides nothing, so a record that can't be read only leaves an entry out.

// checkSearch is how many records back a check is sought in a log whose lane the pass has let go.
const checkSearch = 256

// fromEach asks about all the lineages at once, and keeps the answers that it gets, in their order.
func fromEach[T any](ends []*facts.End, ask func(*facts.End) *T) (answers []T) {
	byEnd := make(map[*facts.End]*T, len(ends))
	var noting sync.Mutex
	_ = wait.Each(ends, func(e *facts.End) error {
		answer := ask(e)
		noting.Lock()
		defer noting.Unlock()
		byEnd[e] = answer
		return nil
	})
	for _, e := range ends {
		if byEnd[e] != nil {
			answers = append(answers, *byEnd[e])
		}
	}
	return answers
}

func (d *draft) lastCheck(e *facts.End) *report.LastCheck {
	first := e.Life.FirstRecord()
	if e.Pos < first {
		return nil
	}
	checked, known := d.LastChecks[e.Place()]
	if !known {
		records, err := e.Life.Log.Suffix(max(first, e.Pos-min(e.Pos, checkSearch-1)), e.Pos)
		if err != nil || len(records) == 0 {
			return nil
		}
		first = records[0].Pos
		for _, record := range records {
			if givesWholeState(record) {
				checked = record.Pos
			}
		}
	}
	last := &report.LastCheck{Replica: e.Life.Log.Replica}
	if checked >= first {
		last.Pos, first = &checked, checked+1
	}
	if first <= e.Pos {
		last.Unchecked = &[2]history.Pos{first, e.Pos}
	}
	return last
}

func givesWholeState(e *timeline.Entry) bool {
	if e.Whole() {
		return len(e.Changes) > 0
	}
	return e.Kind != history.Event
}

// beginnings returns nothing unless it is retention that bounds the range. It is given any events that count as lost besides.
func (d *draft) beginnings(lost *history.Cut) []report.Beginning {
	reachesExpiry := false
	for _, e := range d.Extent.Ends {
		if root := e.Life.Root(); root.Start == timeline.AfterExpiry && e.Lost != nil {
			first, err := d.Extent.Bounds.First(root.Log)
			lost, reachesExpiry = lost.Union(e.Lost), reachesExpiry || err == nil && first <= root.FirstRecord()
		}
	}
	if !reachesExpiry {
		return nil
	}
	all := fromEach(d.InUse, func(e *facts.End) *report.Beginning {
		at, err := firstHolding(e.Life, e.Pos, lost)
		switch {
		case err != nil:
			return nil
		case at.Replica == "":
			return &report.Beginning{Replica: e.Life.Log.Replica}
		}
		return &report.Beginning{Replica: at.Replica, Pos: &at.Pos}
	})
	// Lineages that were copied from one log begin at one place in it.
	slices.SortStableFunc(all, func(a, b report.Beginning) int { return cmp.Compare(a.Replica, b.Replica) })
	return slices.CompactFunc(all, func(a, b report.Beginning) bool {
		return a.Replica == b.Replica && a.Pos != nil && b.Pos != nil && *a.Pos == *b.Pos
	})
}

// passedOver returns the events that an agreement has left out for want of a snapshot, which expiry has taken.
func (d *draft) passedOver() (*history.Cut, error) {
	events := history.NewCut(d.Origins)
	for _, life := range d.Extent.Lives {
		if pos, err := agree.PassedOver(d.Facts, life); err != nil {
			return nil, err
		} else if pos > 0 {
			cut, err := d.Extent.CutAt(life.Log.Replica, pos)
			if err != nil {
				return nil, err
			}
			events = events.Union(cut)
		}
	}
	return events, nil
}

// firstHolding returns the first place of a lineage at which it has all of some events, or none.
func firstHolding(life *lineage.Life, through history.Pos, events *history.Cut) (history.Place, error) {
	var stretches []facts.End
	for ; life != nil; life, through = life.Source, life.From.Pos {
		stretches = append(stretches, facts.End{Life: life, Pos: through})
	}
	for _, s := range slices.Backward(stretches) {
		pos, cut, err := s.Life.LastInside(events, s.Life.Base)
		if err != nil || cut != nil && pos <= s.Pos {
			return s.Life.Place(pos), err
		}
	}
	return history.Place{}, nil
}
