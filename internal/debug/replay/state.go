package replay

import (
	"iter"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
)

// AtCut is a life's state at a constructed cut.
type AtCut struct {
	history.Place // the last record that the cut needs
	Hash          history.StateHash
	Sure          bool // whether Hash can be compared
	Rebased       bool // whether Rebase found a record of a whole state to go by
	// Keys holds the keys whose value at the cut is not the one recorded at Pos.
	Keys map[string]*Projected
	// Stray is set if an event may need keys at the cut which it doesn't list, so that any key may be wrong. Only StateAlong sets it.
	Stray Stray
}

// Rebase makes the hash of a whole state depend on the product's alone. A log's running
// hash lacks its first state's until a check or a restore, so two logs' can't be compared.
func (at *AtCut) Rebase(life *timeline.Life) error {
	pos := min(max(at.Pos, life.Base+1), life.End)
	if !at.Sure || pos == 0 || len(life.Log.Lacks(pos, pos)) > 0 {
		return nil
	}
	e, err := life.Log.At(pos)
	if err != nil || !e.Whole() {
		return err
	}
	at.Rebased = true
	switch projected := at.Keys[history.WholeKey]; {
	case projected != nil:
		at.Hash = history.KeyHash(history.WholeKey, projected.Seen)
	case len(e.Changes) == 0:
		at.Sure = false
	case pos > at.Pos && e.Kind == history.Event:
		at.Hash = history.KeyHash(history.WholeKey, e.Changes[0].Before)
	default:
		at.Hash = history.KeyHash(history.WholeKey, e.Changes[0].After)
	}
	return nil
}

// HashAt constructs a life's state hash at a cut, from the nearest checkpoint.
// The hint is a position near the cut. Events that the life lacks are left out.
func (r *Replayer) HashAt(life *timeline.Life, cut *history.Cut, hint history.Pos) (AtCut, error) {
	from, err := life.Seek(hint, func(c *history.Cut) bool { return !cut.Contains(c) })
	if err != nil {
		return AtCut{}, err
	}
	last, err := life.Last()
	if err != nil {
		return AtCut{}, err
	}
	return r.HashAlong(life.Log, from, life.Log.Scan(from.Pos+1, life.End), last.Cut, cut)
}

// HashAlong is HashAt, from a log's progress and over the records of a lineage that goes on from there and ends with some events.
func (r *Replayer) HashAlong(log *timeline.Log, from *history.Progress, records iter.Seq2[*timeline.Entry, error], last, cut *history.Cut) (AtCut, error) {
	return r.Project().along(log, from, records, last, cut)
}

// StateAlong is HashAlong for a state that is shown as a fact. It spends further reducer calls to set Stray, unless recall is nil.
func (r *Replayer) StateAlong(log *timeline.Log, from *history.Progress, records iter.Seq2[*timeline.Entry, error], last, cut *history.Cut, recall Recall) (AtCut, error) {
	p := r.Project()
	if p.isShown = true; recall != nil {
		p.lookout = &lookout{Projection: p, recall: recall}
	}
	return p.along(log, from, records, last, cut)
}

func (p *Projection) along(log *timeline.Log, from *history.Progress, records iter.Seq2[*timeline.Entry, error], last, cut *history.Cut) (AtCut, error) {
	at := AtCut{Place: history.Place{Replica: log.Replica, Pos: from.Pos}, Hash: from.State, Sure: !from.Blind && cut.Contains(from.Cut)}
	applied := from.Cut.Clone()
	lacking, departed := cut.Intersect(last).CountOutside(applied), false
	if lacking == 0 {
		return at, nil
	}
	for e, err := range records {
		if err != nil {
			return AtCut{}, err
		}
		if at.Place = (history.Place{Replica: e.Log.Replica, Pos: e.Pos}); e.Kind != history.Event {
			if !departed { // or it may show a drift that came after the cut
				at.Hash = at.Hash.After(e.Record)
			}
			p.lookout.take(e)
			continue
		}
		if at.Hash = at.Hash.After(e.Record); !cut.Has(e.Dot) {
			departed = true
			p.LeaveOut(e)
		} else if applied.Add(e.Dot) {
			lacking, err = lacking-1, p.Keep(e)
		} else if e.Changed() {
			err = p.Keep(e)
		} else {
			p.Pass(e)
		}
		if err != nil {
			return AtCut{}, err
		} else if lacking == 0 {
			break
		}
		p.lookout.take(e)
	}
	if p.lookout != nil {
		at.Stray = p.lookout.stray
	}
	at.Keys, at.Sure = p.Keys, at.Sure && lacking == 0 && at.Stray == ""
	for name, key := range at.Keys {
		at.Hash, at.Sure = at.Hash.Replace(name, key.recorded, key.Seen), at.Sure && key.Status == Sure && !key.drifted
	}
	return at, nil
}
