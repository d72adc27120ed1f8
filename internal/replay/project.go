package replay

import (
	"bytes"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/timeline"
)

// Projection works out what a replica's state would be had it applied, in its
// own order, only the events of a cut. It is fed the replica's entries, each
// kept or left out, and replays only those whose keys a left-out event touched.
type Projection struct {
	replayer *Replayer
	// Keys holds the keys whose value at the cut is not the recorded one.
	Keys map[string]*Projected
}

// Projected is one key of a Projection.
type Projected struct {
	Value
	Since    history.Pos // the first entry whose recorded value is not the cut's
	recorded []byte      // after the last entry fed
	drifted  bool
}

// Project starts a projection.
func (r *Replayer) Project() *Projection { return &Projection{replayer: r} }

// LeaveOut feeds an entry that is outside the cut.
func (p *Projection) LeaveOut(e *timeline.Entry) {
	if e.Kind != history.Event {
		return
	}
	for i := range e.Changes {
		if p.follow(&e.Changes[i]) == nil {
			p.depart(e, i, BeforeKey(e, i))
		}
	}
}

// Pass feeds a repeat that changed nothing, and so is in no cut.
func (p *Projection) Pass(e *timeline.Entry) {
	for i := range e.Changes {
		p.follow(&e.Changes[i])
	}
}

// Keep feeds an entry that is inside the cut.
func (p *Projection) Keep(e *timeline.Entry) error {
	if e.Kind != history.Event {
		return nil
	}
	var before []Value
	for i := range e.Changes {
		key := p.follow(&e.Changes[i])
		if key == nil {
			continue
		}
		if key.drifted {
			key.Status = Unsure // there is no telling on which side of the cut it drifted
		}
		if before == nil && (e.Whole() || key.Status != Sure || !bytes.Equal(key.Seen, e.Changes[i].Before)) {
			before = Before(e)
		}
	}
	after, err := p.outcome(e, before)
	if err != nil {
		return err
	}
	for i := range e.Changes {
		value := Value{Seen: e.Changes[i].After}
		if after != nil {
			value = after[i]
		}
		if key := p.Keys[e.Changes[i].Key]; key != nil {
			key.Value = value
		} else if value.Status != Sure || !bytes.Equal(value.Seen, e.Changes[i].After) {
			p.depart(e, i, value)
		}
	}
	return nil
}

// outcome is nil where the recorded one stands.
func (p *Projection) outcome(e *timeline.Entry, before []Value) ([]Value, error) {
	if before == nil {
		return nil, nil
	}
	// The reducer stands in for the replica only on events that the replica got right.
	if verdict, err := p.replayer.Verify(e); verdict != Right {
		return failed(len(before), Unsure), err
	}
	for i := range e.Changes {
		if key := p.Keys[e.Changes[i].Key]; key != nil {
			before[i] = key.Value
		}
	}
	return p.replayer.Apply(e, before)
}

// follow notes a key's next recorded value.
func (p *Projection) follow(c *history.Change) *Projected {
	key := p.Keys[c.Key]
	if key != nil {
		key.drifted, key.recorded = key.drifted || !bytes.Equal(key.recorded, c.Before), c.After
	}
	return key
}

func (p *Projection) depart(e *timeline.Entry, i int, value Value) {
	if p.Keys == nil {
		p.Keys = map[string]*Projected{}
	}
	p.Keys[e.Changes[i].Key] = &Projected{Value: value, Since: e.Pos, recorded: e.Changes[i].After}
}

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
}

// HashAt constructs a life's state hash at a cut, from the nearest checkpoint.
// The hint is a position near the cut. Events that the life lacks are left out.
func (r *Replayer) HashAt(life *timeline.Life, cut *history.Cut, hint history.Pos) (AtCut, error) {
	from, err := life.Seek(hint, func(c *history.Cut) bool { return !cut.Contains(c) })
	if err != nil {
		return AtCut{}, err
	}
	return r.HashFrom(life, from, cut)
}

// HashFrom is HashAt, from a progress that lies inside the cut.
func (r *Replayer) HashFrom(life *timeline.Life, from *history.Progress, cut *history.Cut) (AtCut, error) {
	return r.construct(life, from, cut, AtCut{})
}

// StateAt is HashAt with every key's value. It reads the life from its start.
func (r *Replayer) StateAt(life *timeline.Life, cut *history.Cut) (AtCut, error) {
	from, err := life.First()
	if err != nil {
		return AtCut{}, err
	}
	at, err := r.StateThrough(life, life.Base)
	if err != nil {
		return AtCut{}, err
	}
	return r.construct(life, from, cut, at)
}

// StateThrough returns the values that a life's records up to pos left. It replays nothing.
func (r *Replayer) StateThrough(life *timeline.Life, pos history.Pos) (AtCut, error) {
	at, first := AtCut{Pos: pos, State: map[string][]byte{}, Doubtful: map[string]bool{}, Complete: life.Start == timeline.Born}, life.Base+1
	if life.Start == timeline.Restored {
		first = life.Base
	}
	for e, err := range life.Log.Scan(first, pos) {
		if err != nil {
			return AtCut{}, err
		}
		at.absorb(e)
	}
	return at, nil
}

func (r *Replayer) construct(life *timeline.Life, from *history.Progress, cut *history.Cut, at AtCut) (AtCut, error) {
	last, err := life.Last()
	if err != nil {
		return AtCut{}, err
	}
	at.Pos, at.Hash, at.Sure = from.Pos, from.State, !from.Blind && cut.Contains(from.Cut)
	applied, projection := from.Cut.Clone(), r.Project()
	lacking := cut.Intersect(last.Cut).CountOutside(applied)
	for cursor := life.Log.Cursor(from.Pos+1, life.End); lacking > 0; {
		e, err := cursor.Next()
		if e == nil {
			at.Sure = false
			return at, err
		}
		if at.Pos = e.Pos; e.Kind != history.Event {
			continue // a check may show a drift that came after the cut
		}
		if at.Hash = at.Hash.After(e.Record); len(projection.Keys) > 0 || !cut.Has(e.Dot) {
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
			if at.State[key] = p.Seen; p.Status != Sure || p.drifted {
				at.Doubtful[key] = true
			}
		}
	}
	return at, nil
}

// doubt notes the keys that an entry doesn't find as they were left.
func (at *AtCut) doubt(e *timeline.Entry) {
	for i := 0; at.State != nil && i < len(e.Changes); i++ {
		if left, known := at.State[e.Changes[i].Key]; (known || at.Complete) && !bytes.Equal(left, e.Changes[i].Before) {
			at.Doubtful[e.Changes[i].Key] = true
		}
	}
}

// absorb copies what it keeps, so that the state doesn't pin the blocks it was read from.
func (at *AtCut) absorb(e *timeline.Entry) {
	if at.State == nil {
		return
	}
	if e.Kind != history.Event && e.Extra.Listed {
		clear(at.State)
		at.Complete = true
	}
	if e.Kind != history.Event {
		at.Drift = history.StateHash{}
	}
	for _, c := range e.Changes {
		value, known := at.State[c.Key]
		if (known || at.Complete) && e.Kind == history.Event && !bytes.Equal(value, c.Before) {
			at.Drift = at.Drift.Replace(c.Key, value, c.Before)
		}
		if !known || !bytes.Equal(value, c.After) {
			at.State[strings.Clone(c.Key)] = append(value[:0], c.After...)
		}
	}
}
