package inspect

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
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
	anchored := false // by a restore or a check, or it has been asked
	for e, err := range log.Scan(from, to) {
		if err != nil {
			return err
		}
		before, blind := recorded.State, recorded.Blind
		repeat, err := recorded.Advance(e.Record)
		if err == nil && !anchored && (p.surprised(e) || e.Kind == history.Check && before != recorded.State) {
			var late bool
			if late, err = lacksKeys(log, recorded.Cut, from); late {
				p.complete, blind = false, true
			}
			anchored = !late
		}
		anchored = anchored || anchors(e)
		switch {
		case err != nil:
		case e.Kind == history.Restore, e.Kind == history.Check && e.Pos == 1:
			p.restore(e.Record)
		case e.Kind == history.Check && (p.whole || e.Whole()):
			p.checkWhole(e.Record)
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

// anchors reports whether a record gives the running hash all of the state's keys.
func anchors(e *timeline.Entry) bool {
	return e.Kind == history.Check || e.Kind == history.Restore && (e.Pos > 1 || e.Extra.State != history.StateHash{})
}

// lacksKeys reports whether a log began in a running room, and has no record that anchors it before a position.
// Where its start has expired, a later cut that is whole shows that it has lacked no event, and so no key.
func lacksKeys(log *timeline.Log, cut *history.Cut, before history.Pos) (bool, error) {
	forest, err := lineage.Grow(log.Room, nil, 0)
	if err != nil {
		return false, err
	}
	first := forest.Of(log.Replica)[0]
	if err := forest.ProbeStart(first); err != nil {
		return false, err
	} else if !first.Attached && (first.Start != timeline.AfterExpiry || !cut.HasHoles()) {
		return false, nil
	}
	for _, saved := range log.Saved(log.Expired+1, before-1) {
		for e, err := range log.Scan(saved.From, saved.To) {
			if err != nil || anchors(e) {
				return false, err
			}
		}
	}
	if !first.Attached {
		return false, fmt.Errorf("its check shows a drift, or else keys from before capture began: %w", Lacking(log.Lacks(1, 1)))
	}
	return true, nil
}

// run is the state of a replay.
type run struct {
	*replay.Replayer
	hash     history.StateHash
	values   map[string]*replay.Value // copies, so that they hold on to no page of the log
	complete bool                     // a key that is not in values is absent
	whole    bool                     // the last event's reducer can't be split by key
	departed bool                     // some event has come out otherwise than recorded
	before   []replay.Value
}

// surprised reports whether an event found a key that a complete state lacks.
func (p *run) surprised(e *timeline.Entry) bool {
	return p.complete && e.Kind == history.Event && slices.ContainsFunc(e.Changes, func(c history.Change) bool { return len(c.Before) > 0 && p.values[c.Key] == nil })
}

// checkWhole takes a check's hash, for the state that replay has reached. A log's running hash lacks its first whole state until then.
func (p *run) checkWhole(check *history.Record) {
	p.hash = check.Extra.State
	if own, stated := p.values[history.WholeKey], check.Change(history.WholeKey); own != nil && stated != nil {
		p.hash = p.hash.Replace(history.WholeKey, stated.After, own.Seen)
	}
}

func (p *run) restore(r *history.Record) {
	clear(p.values)
	p.hash, p.complete = r.Extra.State, r.Extra.Listed
	for _, c := range r.Changes {
		if !r.Whole() { // that state comes with the next event
			p.set(c.Key, replay.Value{Seen: c.After})
		}
	}
}

func (p *run) apply(e *timeline.Entry) error {
	p.before, p.whole = p.before[:0], e.Whole()
	for i, c := range e.Changes {
		var value replay.Value
		if own := p.values[c.Key]; own != nil {
			value = *own
		} else if !p.complete || e.Whole() {
			value = replay.BeforeKey(e, i)
		}
		p.before = append(p.before, value)
	}
	result, err := p.Run(e, p.before)
	if err == nil && !p.departed && result.Status == replay.Sure && len(result.Departures()) > 0 {
		p.departed, err = true, p.RequireOneOutcome(result, time.Time{})
	}
	if err != nil {
		return err
	}
	after := result.After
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
