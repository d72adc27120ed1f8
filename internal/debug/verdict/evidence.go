package verdict

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/examine"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
)

func (in *inquiry) showMisapplied(e *timeline.Entry) ([]Value, error) {
	if e == nil {
		return nil, errUnproved
	}
	verdict, expected, err := in.prover.Check(e)
	if verdict != replay.Wrong {
		return nil, unproved(err, "the reducer gives what the replica recorded")
	}
	var values []Value
	for i, c := range e.Changes {
		if expected[i].Status != replay.Sure || !bytes.Equal(expected[i].Seen, c.After) {
			values = append(values, newValue(c.Key, c.Before, expected[i].Seen, c.After))
		}
	}
	return values, nil
}

// unproved gives the reason that a proof failed, unless an error stopped it.
func unproved(err error, reason string) error {
	if err != nil {
		return err
	}
	return fmt.Errorf("%w: %s", errUnproved, reason)
}

func (in *inquiry) showContent(f *examine.Finding, entries [2]*timeline.Entry) ([]Value, error) {
	const same = "the two payloads have the same effect"
	if entries[0] == nil || entries[1] == nil {
		return nil, errUnproved
	}
	if len(f.Witness) > 0 {
		return in.showWitness(f, same, entries[:1], entries[1:])
	}
	outcomes, err := examine.Contrast(in.prover, entries)
	return showOutcomes(outcomes, err, same)
}

func (in *inquiry) showOrder(logs [2]*timeline.Log, f *examine.Finding, entries [2]*timeline.Entry, c *Culprit) ([]Value, error) {
	others, err := readEvent(logs, f.With, f.WithAt)
	if err != nil {
		return nil, err
	}
	var pair []*timeline.Entry
	for _, records := range [][2]*timeline.Entry{entries, others} {
		if i := slices.IndexFunc(records[:], func(e *timeline.Entry) bool { return e != nil }); i >= 0 {
			pair = append(pair, records[i])
		}
	}
	if len(pair) < 2 || f.At[0] < f.WithAt[0] == (f.At[1] < f.WithAt[1]) {
		return nil, unproved(nil, "the replicas applied the two events in the same order")
	}
	if c.With, c.Evidence.WithPayload = &f.With, pair[1].Payload; f.At[0] > f.WithAt[0] {
		slices.Reverse(pair)
	}
	return in.showWitness(f, "the two events commute", pair, []*timeline.Entry{pair[1], pair[0]})
}

// showWitness replays two lists of events from the finding's state.
func (in *inquiry) showWitness(f *examine.Finding, ifEqual string, first, second []*timeline.Entry) ([]Value, error) {
	state := map[string]replay.Value{}
	for _, w := range f.Witness {
		if state[w.Key] = (replay.Value{Seen: w.Value}); first[0].Whole() {
			state[w.Key] = replay.WholeValue(w.Value, w.State)
		}
	}
	for _, e := range slices.Concat(first, second) {
		if slices.ContainsFunc(e.Changes, func(c history.Change) bool { _, given := state[c.Key]; return !given }) {
			return nil, errUnproved
		}
	}
	outcomes, err := examine.Diverge(in.prover, state, first, second)
	return showOutcomes(outcomes, err, ifEqual)
}

func showOutcomes(outcomes []examine.Outcome, err error, ifNone string) ([]Value, error) {
	if len(outcomes) == 0 {
		return nil, unproved(err, ifNone)
	}
	var values []Value
	for _, o := range outcomes {
		values = append(values, newValue(o.Key, o.Before.Seen, o.Values[0].Seen, o.Values[1].Seen))
	}
	return values, nil
}

// showExtra checks a repeat or a skip against the cut of the replica at fault.
func showExtra(logs [2]*timeline.Log, f *examine.Finding, entries [2]*timeline.Entry, c *Culprit) ([]Value, error) {
	e, log := entries[f.Side], logs[f.Side]
	if c.Kind == Skipped {
		e = entries[1-f.Side]
	} else if c.Original = f.Since; f.Since > log.Expired {
		if _, err := readEvent([2]*timeline.Log{log, log}, f.ID, [2]history.Pos{f.Since, f.At[f.Side]}); err != nil || f.Since >= f.At[f.Side] {
			return nil, unproved(err, "the event was not applied before")
		}
	}
	if e == nil || !e.Changed() {
		return nil, unproved(nil, "the event changed nothing")
	}
	var values []Value
	for _, change := range e.Changes {
		if bytes.Equal(change.Before, change.After) {
			continue
		}
		if c.Kind == Skipped {
			values = append(values, newValue(change.Key, change.Before, change.After, change.Before))
		} else {
			values = append(values, newValue(change.Key, change.Before, change.Before, change.After))
		}
	}
	return values, nil
}

func showDrift(log *timeline.Log, f *examine.Finding, c *Culprit) ([]Value, error) {
	at := f.At[f.Side]
	found, err := log.At(at)
	if err != nil {
		return nil, err
	}
	c.Between, c.Positions[log.Replica] = &[2]history.Pos{f.Since, at}, at
	if found.Kind != history.Event {
		if c.Cause = "check"; found.Kind == history.Restore {
			c.Cause = "restore"
		}
		if f.Kind == examine.Opening {
			c.Between[0] = at - 1
		}
		var values []Value
		for _, expected := range f.Witness {
			if change := found.Change(expected.Key); (change != nil || found.Extra.Listed) && !bytes.Equal(expected.Value, afterOf(change)) {
				values = append(values, newValue(expected.Key, expected.Value, expected.Value, afterOf(change)))
			}
		}
		return values, nil
	}
	var left []byte
	if len(f.Keys) != 1 || found.Change(f.Keys[0]) == nil {
		return nil, errUnproved
	}
	if f.Since > 0 {
		previous, err := log.At(f.Since)
		switch {
		case err == nil && previous.Kind == history.Restore && len(f.Witness) > 0:
			left = f.Witness[0].Value // the other replica's: the restore gives only a hash
		case err == nil && previous.Kind == history.Check && previous.Extra.Listed:
			left = afterOf(previous.Change(f.Keys[0]))
		case err != nil || previous.Change(f.Keys[0]) == nil:
			return nil, unproved(err, "the earlier record doesn't touch the key")
		default:
			left = previous.Change(f.Keys[0]).After
		}
	}
	if actual := found.Change(f.Keys[0]).Before; !bytes.Equal(left, actual) {
		return []Value{newValue(f.Keys[0], left, left, actual)}, nil
	}
	return nil, unproved(nil, "the key held its value")
}

func afterOf(c *history.Change) []byte {
	if c == nil {
		return nil
	}
	return c.After
}

// newValue keeps an absent value nil, which is written as null.
func newValue(key string, before, expected, actual []byte) Value {
	raw := func(value []byte) json.RawMessage { return append(json.RawMessage(nil), value...) }
	return Value{Key: key, Before: raw(before), Expected: raw(expected), Actual: raw(actual)}
}
