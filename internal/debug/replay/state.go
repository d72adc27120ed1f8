package replay

import (
	"bytes"
	"slices"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
)

// AtCut is a life's state at a constructed cut.
type AtCut struct {
	Pos  history.Pos // the last record that the cut needs
	Hash history.StateHash
	Sure bool // whether Hash can be compared
	// Keys holds the keys whose value at the cut is not the one recorded at Pos.
	Keys map[string]*Projected
	// State holds the keys' values, if they were asked for. Unless Complete,
	// keys that the life neither began with nor touched are unknown, not absent.
	State    map[string][]byte
	Complete bool
	// Doubtful lists keys of State that can't be placed: they drifted, or were misapplied, next to the cut.
	Doubtful map[string]bool
	// Drift is what the running hash has missed since the last check, because events found keys changed.
	Drift history.StateHash
	// Hidden is what checks have shown to have changed, in keys that no record has named since.
	Hidden history.StateHash
}

// Value returns a key's value, if that is known. No log states the hash of a whole state that is still empty.
func (at *AtCut) Value(key string) (value []byte, known bool) {
	value, known = at.State[key]
	return value, known || at.Complete && key != history.WholeKey
}

// Held is the hash of what the life really held. The running hash goes by the
// values that events found, so it keeps a trace of each drift for good.
func (at *AtCut) Held() history.StateHash {
	if !at.Complete {
		return at.Hash.Add(at.Drift)
	}
	sum := at.Hidden
	for key, value := range at.State {
		sum = sum.Add(history.KeyHash(key, value))
	}
	return sum
}

// HashAt constructs a life's state hash at a cut, from the nearest checkpoint.
// The hint is a position near the cut. Events that the life lacks are left out.
func (r *Replayer) HashAt(life *timeline.Life, cut *history.Cut, hint history.Pos) (AtCut, error) {
	from, err := life.Seek(hint, func(c *history.Cut) bool { return !cut.Contains(c) })
	if err != nil {
		return AtCut{}, err
	}
	return r.construct(life, from, cut, AtCut{})
}

// StateAt is HashAt with every key's value. It reads the life from its start.
func (r *Replayer) StateAt(life *timeline.Life, cut *history.Cut) (AtCut, error) {
	return r.stateAt(life, cut, nil)
}

func (r *Replayer) stateAt(life *timeline.Life, cut *history.Cut, heirs []*timeline.Life) (AtCut, error) {
	from, err := life.First()
	if err != nil {
		return AtCut{}, err
	}
	at, err := r.base(life, heirs)
	if err != nil {
		return AtCut{}, err
	}
	return r.construct(life, from, cut, at)
}

func (r *Replayer) construct(life *timeline.Life, from *history.Progress, cut *history.Cut, at AtCut) (AtCut, error) {
	last, err := life.Last()
	if err != nil {
		return AtCut{}, err
	}
	at.Pos, at.Hash, at.Sure = from.Pos, from.State, !from.Blind && cut.Contains(from.Cut)
	applied, projection := from.Cut.Clone(), r.Project()
	lacking, departed := cut.Intersect(last.Cut).CountOutside(applied), false
	for cursor := life.Log.Cursor(from.Pos+1, life.End); lacking > 0; {
		e, err := cursor.Next()
		if e == nil {
			at.Sure = false
			return at, err
		}
		if at.Pos = e.Pos; e.Kind != history.Event {
			if !departed { // or it may show a drift that came after the cut
				at.absorb(e)
			}
			continue
		}
		if departed = departed || !cut.Has(e.Dot); departed {
			at.doubt(e)
		}
		at.absorb(e)
		if !cut.Has(e.Dot) {
			projection.LeaveOut(e)
		} else if applied.Add(e.Dot) {
			lacking, err = lacking-1, projection.Keep(e)
		} else if e.Changed() {
			err = projection.Keep(e)
		} else {
			projection.Pass(e)
		}
		if err != nil {
			return AtCut{}, err
		}
	}
	at.Keys = projection.Keys
	for key, p := range at.Keys {
		at.Hash, at.Sure = at.Hash.Replace(key, p.recorded, p.Seen), at.Sure && p.Status == Sure && !p.drifted
		if at.State != nil {
			if at.State[key] = bytes.Clone(p.Seen); p.Status != Sure || p.drifted {
				at.Doubtful[key] = true
			}
		}
	}
	return at, nil
}

// Follow takes in a repeat or a check that comes directly after the cut.
func (at *AtCut) Follow(e *timeline.Entry) {
	if !slices.ContainsFunc(e.Changes, func(c history.Change) bool { return at.Keys[c.Key] != nil }) {
		at.absorb(e)
	} else if e.Changed() {
		at.Sure = false // it was applied to another value than the cut's
	}
}

// doubt notes the keys that an entry doesn't find as they were left.
func (at *AtCut) doubt(e *timeline.Entry) {
	for i := 0; at.State != nil && i < len(e.Changes); i++ {
		if left, known := at.Value(e.Changes[i].Key); known && !bytes.Equal(left, e.Changes[i].Before) {
			at.Doubtful[e.Changes[i].Key] = true
		}
	}
}

// absorb copies what it keeps, so that the state doesn't pin the blocks it was read from.
func (at *AtCut) absorb(e *timeline.Entry) {
	if at.State != nil && e.Kind != history.Event {
		at.Hidden, at.Drift = at.Hidden.Add(e.Extra.State.Sub(at.Held())), history.StateHash{}
		if e.Extra.Listed {
			clear(at.State)
			at.Complete, at.Hidden = true, history.StateHash{}
		}
	}
	at.Hash = at.Hash.After(e.Record)
	for i := 0; at.State != nil && i < len(e.Changes); i++ {
		c := &e.Changes[i]
		value, known := at.Value(c.Key)
		if known && e.Kind == history.Event && !bytes.Equal(value, c.Before) {
			at.find(history.StateHash{}.Replace(c.Key, value, c.Before))
		}
		if !known || !bytes.Equal(value, c.After) {
			at.State[strings.Clone(c.Key)] = append(value[:0], c.After...)
		}
	}
}

// find notes that an event found a key changed, unless a check has put just that into the running hash.
func (at *AtCut) find(change history.StateHash) {
	if change == at.Hidden {
		at.Hidden = history.StateHash{}
	} else {
		at.Drift = at.Drift.Add(change)
	}
}
