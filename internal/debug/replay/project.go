package replay

import (
	"bytes"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
)

// Projection works out what a replica's state would be had it applied, in its
// own order, only the events of a cut. It is fed the replica's entries, each
// kept or left out, and replays only those whose keys a left-out event touched.
type Projection struct {
	replayer *Replayer
	// Keys holds the keys whose value at the cut is not the recorded one.
	Keys map[string]*Projected

	lookout *lookout // nil unless the state is to be shown as a fact
	isShown bool     // so its keys note what rounding may have taken
}

// Projected is one key of a Projection.
type Projected struct {
	Value
	recorded []byte // after the last entry fed
	drifted  bool
	rounded  largest // among the values that its replays were given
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
	if err == nil && p.lookout != nil {
		err = p.lookout.check(e, after)
	}
	if err != nil {
		return err
	}
	rounded := p.largestRounded(e, before)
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
		if key := p.Keys[e.Changes[i].Key]; key != nil {
			key.rounded = rounded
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
	p.Keys[e.Changes[i].Key] = &Projected{Value: value, recorded: e.Changes[i].After}
}
