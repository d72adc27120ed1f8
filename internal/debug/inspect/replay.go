package inspect

import (
	"bytes"
	"fmt"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
)

// Replay visits a range of a log with the state hashes that the reducer gives.
// It keeps a state of its own, so after a wrong outcome in the log its hashes
// stay apart from the recorded ones for as long as the damage lasts. It stops
// at the first missing position.
//
// Where it doesn't start from the empty state, which is after a restore or
// partway through the log, a key starts with the value that its next event found.
func Replay(log *timeline.Log, from, to history.Pos, r *replay.Replayer, visit Visit) error {
	recorded, err := log.ProgressAt(from - 1)
	if err != nil {
		return err
	}
	p := run{Replayer: r, hash: recorded.State, values: map[string]*replay.Value{}, complete: from == 1}
	for e, err := range log.Scan(from, to) {
		if err != nil {
			return err
		}
		before, blind := recorded.State, recorded.Blind
		repeat, err := recorded.Advance(e.Record)
		switch {
		case err != nil:
		case e.Kind == history.Restore:
			p.restore(e.Record)
		case e.Kind == history.Check && blind: // it supplies what the starting hash lacked
			p.hash = p.hash.Sub(before).Add(recorded.State)
		case e.Kind == history.Event && (!repeat || e.Changed()):
			err = p.apply(e)
		}
		if err != nil {
			return fmt.Errorf("position %d: %w", e.Pos, err)
		}
		if err := visit(e, p.hash); err != nil {
			return err
		}
	}
	return nil
}

// run is the state of a replay.
type run struct {
	*replay.Replayer
	hash     history.StateHash
	values   map[string]*replay.Value // copies, so that they hold on to no page of the log
	complete bool                     // a key that is not in values is absent
	before   []replay.Value
}

func (p *run) restore(r *history.Record) {
	clear(p.values)
	p.hash, p.complete = r.Extra.State, r.Extra.Listed
	for _, c := range r.Changes {
		if c.Key != history.WholeKey { // that state comes with the next event
			p.set(c.Key, replay.Value{Seen: c.After})
		}
	}
}

func (p *run) apply(e *timeline.Entry) error {
	p.before = p.before[:0]
	for i, c := range e.Changes {
		var value replay.Value
		if own := p.values[c.Key]; own != nil {
			value = *own
		} else if !p.complete || e.Whole() {
			value = replay.BeforeKey(e, i)
		}
		p.before = append(p.before, value)
	}
	after, err := p.Apply(e, p.before)
	if err != nil {
		return err
	}
	for i, c := range e.Changes {
		switch after[i].Status {
		case replay.Rejected:
			return fmt.Errorf("the reducer rejects event %q; is it the one that this room's replicas run?", e.ID)
		case replay.Unsure:
			return fmt.Errorf("no snapshot of the whole state leads to event %q", e.ID)
		case replay.Sure:
			p.hash = p.hash.Replace(c.Key, p.before[i].Seen, after[i].Seen)
			p.set(c.Key, after[i])
		}
	}
	return nil
}

func (p *run) set(key string, value replay.Value) {
	value.Seen = bytes.Clone(value.Seen)
	own := p.values[key]
	switch {
	case len(value.Seen) == 0 && p.complete:
		delete(p.values, key)
	case own == nil:
		p.values[strings.Clone(key)] = new(value)
	default:
		*own = value
	}
}
