package agree

import (
	"bytes"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/ruling"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/canon"
)

// requireExplainedSnapshots refuses to agree if a replica's last word is a whole state with no hash, and replay gives another.
// Where replay gives none, it is held against the other such states at its cut. That is no proof of a drift, since one state may have many texts.
func (a *Agreement) requireExplainedSnapshots() error {
	type word struct {
		*timeline.Entry
		explained bool
	}
	type lastState struct {
		end            *facts.End
		stated, hashed *timeline.Entry
	}
	lasts := make([]*lastState, len(a.InUse))
	for i, e := range a.InUse {
		lasts[i] = &lastState{end: e}
	}
	if err := wait.Each(lasts, func(l *lastState) (err error) { l.stated, l.hashed, err = lastHashlessState(l.end); return err }); err != nil {
		return err
	}
	firsts := map[string]word{} // by cut
	for _, last := range lasts {
		end, stated, hashed := last.end, last.stated, last.hashed
		if stated == nil {
			continue
		}
		explained, err := a.requireLeftBy(end, hashed, stated)
		if err != nil {
			return err
		}
		cut, err := a.CutOf(end)
		if err != nil {
			return err
		}
		first, met := firsts[string(cut.Bytes())]
		if !met {
			firsts[string(cut.Bytes())] = word{stated, explained}
		} else if both := explained && first.explained; !both && !a.spellOneState(end, first.Extra.Snapshot, stated.Extra.Snapshot) {
			return ruling.Undecided("the last states of replicas %q and %q differ with the same events: a hash on each of those records settles it", first.Log.Replica, stated.Log.Replica)
		}
	}
	return nil
}

// spellOneState reports whether two texts are equal, or the reducer hashes them alike after a lineage's last event.
func (a *Agreement) spellOneState(end *facts.End, x, y []byte) bool {
	if bytes.Equal(x, y) {
		return true
	}
	for life, pos := end.Life, end.Pos; life != nil; life, pos = life.Source, life.From.Pos {
		for e, err := range life.Log.Backward(life.FirstRecord(), pos) {
			if err != nil || e.Kind == history.Event {
				return err == nil && e.Whole() && a.Replayer.SpellOneState(e, x, y)
			}
		}
	}
	return false
}

// lastHashlessState returns a lineage's last whole state if no hash follows that, and the last record that has a hash. Each may be nil.
func lastHashlessState(end *facts.End) (stated, hashed *timeline.Entry, _ error) {
	for life, pos := end.Life, end.Pos; ; life, pos = life.Source, life.From.Pos {
		if whole, err := life.Whole(); err != nil || !whole {
			return stated, nil, err
		}
		for e, err := range life.Log.Backward(life.FirstRecord(), pos) {
			switch {
			case err != nil || !e.Whole():
				return stated, nil, err
			case len(e.Changes) > 0:
				return stated, e, nil
			case stated == nil && e.Extra.Snapshot != nil:
				stated = e
			}
		}
		if copies, err := copiesItsSource(life); !copies {
			return stated, nil, err
		}
	}
}

// copiesItsSource reports whether a life's restore is kept, and has just the events of a record of its source that is kept too.
func copiesItsSource(life *lineage.Life) (bool, error) {
	if life.Source == nil || !life.Restored() || life.From.Pos > life.Source.Log.End {
		return false, nil
	}
	if len(life.Log.Lacks(life.Base, life.Base)) > 0 || len(life.Source.Log.Lacks(life.From.Pos, life.From.Pos)) > 0 {
		return false, nil
	}
	taken, err := life.Source.Log.ProgressAt(life.From.Pos)
	if err != nil {
		return false, err
	}
	first, err := life.First()
	return err == nil && bytes.Equal(first.Cut.Bytes(), taken.Cut.Bytes()), err
}

// requireLeftBy fails if a record left another state than one that is stated. It reports whether that is known.
func (a *Agreement) requireLeftBy(end *facts.End, hashed, stated *timeline.Entry) (known bool, err error) {
	if hashed == nil {
		return false, nil
	}
	value, err := a.Replayer.AfterKey(hashed, 0)
	if err != nil {
		return false, err
	}
	left, known, err := a.Replayer.State(value)
	if !known {
		return false, err
	} else if left, err = min(stated.Rounding, canon.Short).Append(nil, left); err != nil || a.spellOneState(end, left, stated.Extra.Snapshot) {
		return true, err
	}
	return true, ruling.Undecided("the state at position %d of replica %q isn't the one that its events give: a hash on that record settles it", stated.Pos, stated.Log.Replica)
}
