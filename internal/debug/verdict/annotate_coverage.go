package verdict

import (
	"cmp"
	"slices"
	"sync"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/timeline"
)

// This file says how far an answer reaches: where its range begins after expiry, and up to where
// checks rule out a drift. It decides nothing, so a record that can't be read only leaves an entry out.

// checkSearch is how many records back a check is sought in a log whose lane the pass has let go.
const checkSearch = 256

func (d *decision) describeCoverage() {
	d.report.Begins = d.beginnings()
	if d.report.Outcome == report.Agree {
		d.report.LastChecks = fromEach(d.inUse, d.lastCheck)
	}
}

// fromEach asks about all the lineages at once, and keeps the answers that it gets, in their order.
func fromEach[T any](ends []*end, ask func(*end) *T) (answers []T) {
	byEnd := make(map[*end]*T, len(ends))
	var noting sync.Mutex
	_ = wait.Each(ends, func(e *end) error {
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

func (d *decision) lastCheck(e *end) *report.LastCheck {
	first := e.life.FirstRecord()
	if e.pos < first {
		return nil
	}
	checked, known := d.lastChecks[e.place()]
	if !known {
		records, err := e.life.Log.Suffix(max(first, e.pos-min(e.pos, checkSearch-1)), e.pos)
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
	last := &report.LastCheck{Replica: e.life.Log.Replica}
	if checked >= first {
		last.Pos, first = &checked, checked+1
	}
	if first <= e.pos {
		last.Unchecked = &[2]history.Pos{first, e.pos}
	}
	return last
}

func givesWholeState(e *timeline.Entry) bool {
	if e.Whole() {
		return len(e.Changes) > 0
	}
	return e.Kind != history.Event
}

// beginnings returns nothing unless it is retention that bounds the range.
func (d *decision) beginnings() []report.Beginning {
	lost, reachesExpiry := history.NewCut(d.origins), false
	for _, e := range d.extent.ends {
		if root := e.life.Root(); root.Start == timeline.AfterExpiry && e.lost != nil {
			first, err := d.extent.bounds.First(root.Log)
			lost, reachesExpiry = lost.Union(e.lost), reachesExpiry || err == nil && first <= root.FirstRecord()
		}
	}
	if !reachesExpiry {
		return nil
	}
	all := fromEach(d.inUse, func(e *end) *report.Beginning {
		at, err := firstHolding(e.life, e.pos, lost)
		switch {
		case err != nil:
			return nil
		case at.Replica == "":
			return &report.Beginning{Replica: e.life.Log.Replica}
		}
		return &report.Beginning{Replica: at.Replica, Pos: &at.Pos}
	})
	// Lineages that were copied from one log begin at one place in it.
	slices.SortStableFunc(all, func(a, b report.Beginning) int { return cmp.Compare(a.Replica, b.Replica) })
	return slices.CompactFunc(all, func(a, b report.Beginning) bool {
		return a.Replica == b.Replica && a.Pos != nil && b.Pos != nil && *a.Pos == *b.Pos
	})
}

// firstHolding returns the first place of a lineage at which it has all of some events, or none.
func firstHolding(life *lineage.Life, through history.Pos, events *history.Cut) (history.Place, error) {
	var stretches []end
	for ; life != nil; life, through = life.Source, life.From.Pos {
		stretches = append(stretches, end{life: life, pos: through})
	}
	for _, s := range slices.Backward(stretches) {
		pos, cut, err := s.life.LastInside(events, s.life.Base)
		if err != nil || cut != nil && pos <= s.pos {
			return s.life.Place(pos), err
		}
	}
	return history.Place{}, nil
}
