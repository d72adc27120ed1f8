package verdict

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/examine"
	"example.com/splitpoint/internal/marks"
	"example.com/splitpoint/internal/replay"
	"example.com/splitpoint/internal/source"
	"example.com/splitpoint/internal/timeline"
)

// proof is what it takes to prove a culprit again: where to look, not what is there.
type proof struct {
	Version  int
	Replicas [2]string
	Finding  *examine.Finding
}

const proofVersion = 1

// errUnproved says that the records and the reducer don't bear a finding out.
var errUnproved = errors.New("the split could not be proved again")

var kinds = map[examine.Kind]Kind{
	examine.Opening: Drift, examine.Drift: Drift, examine.Content: Content, examine.Misapplied: Misapplied,
	examine.Skipped: Skipped, examine.Duplicate: Duplicate, examine.Order: Order,
}

// name proves a lead, and writes it up.
func (in *inquiry) name(l *lead) (*Culprit, error) {
	logs := [2]*timeline.Log{l.thread.logs[0].Log, l.thread.logs[1].Log}
	if l.Kind == examine.Unexplained {
		reason := source.Reducer
		if l.thread.start != nil {
			reason = source.Earlier // the cause may lie in the gap
		} else if logs[0].Expired+logs[1].Expired > 0 {
			reason = source.Expired
		}
		return nil, &refusal{reason: reason, detail: fmt.Sprintf("replicas %q and %q differ on key %q at event %q, and replay can't say why",
			logs[0].Replica, logs[1].Replica, l.Keys[0], l.ID)}
	}
	c, err := in.prove(logs, l.Finding)
	if errors.Is(err, errUnproved) && l.Clock < l.thread.swept() {
		return nil, fmt.Errorf("%w: %w", marks.ErrUnusable, err)
	} else if errors.Is(err, errUnproved) {
		return nil, fmt.Errorf("event %q: the reducer isn't deterministic: %w", l.ID, err)
	} else if err != nil {
		return nil, err
	}
	if c.Healed, err = in.healed(l); err != nil || c.Kind == Drift {
		return c, err
	}
	for _, twin := range in.twins(l) {
		in.remember(twin.thread, []*examine.Finding{twin.Finding})
	}
	c.Positions, err = in.positions(l, l.ID, l.At)
	if err == nil && c.With != nil {
		c.WithPositions, err = in.positions(l, l.With, l.WithAt)
	}
	return c, err
}

// Prove proves a culprit from an earlier report again, reading only near it.
// The outcome is a split if it stands, and agree if under this reducer its
// events are no split. That it is the earliest, and whether it healed, are taken as given.
func Prove(ctx context.Context, src source.Source, q Query, culprit *Culprit) (*Report, error) {
	var p proof
	if err := json.Unmarshal(culprit.Proof, &p); err != nil || p.Version != proofVersion || p.Finding == nil || p.Finding.Side&^1 != 0 {
		return nil, errors.New("the culprit's proof is missing, or from another version")
	}
	in := newInquiry(ctx, src, q)
	return in.conclude(func() error {
		room, err := timeline.Open(ctx, src, q.Room)
		if err != nil {
			return err
		}
		var logs [2]*timeline.Log
		for side, replica := range p.Replicas {
			if logs[side], err = room.Log(replica); err != nil {
				return err
			}
		}
		proved, err := in.prove(logs, p.Finding)
		if errors.Is(err, errUnproved) {
			in.report.Outcome, in.report.Detail = Agree, err.Error()
			return nil
		} else if err != nil {
			return err
		}
		proved.Positions, proved.WithPositions, proved.Healed = culprit.Positions, culprit.WithPositions, culprit.Healed
		in.report.Outcome, in.report.Culprit = Split, proved
		return nil
	})
}

// prove rereads a finding's records, and replays what shows it.
func (in *inquiry) prove(logs [2]*timeline.Log, f *examine.Finding) (*Culprit, error) {
	c := &Culprit{Kind: kinds[f.Kind], Keys: append([]string{}, f.Keys...), Positions: map[string]history.Pos{}}
	c.Evidence = Evidence{Pair: [2]string{logs[1-f.Side].Replica, logs[f.Side].Replica}}
	var entries [2]*timeline.Entry
	var err error
	if c.Kind != Drift {
		c.ID, c.Evidence.Payloads, c.Evidence.Builds = &f.ID, map[string]json.RawMessage{}, map[string]string{}
		if entries, err = readEvent(logs, f.ID, f.At); err != nil {
			return nil, err
		}
		for side, e := range entries {
			if e != nil {
				c.Evidence.Payloads[logs[side].Replica], c.Evidence.Builds[logs[side].Replica] = e.Payload, e.Build()
			}
		}
	}
	if c.Kind == Order || c.Kind == Content {
		c.Evidence.Pair = [2]string{logs[0].Replica, logs[1].Replica}
	} else {
		c.Replica = logs[f.Side].Replica
	}

	show := func() (values []Value, err error) {
		switch c.Kind {
		case Misapplied:
			return in.showMisapplied(entries[f.Side])
		case Content:
			return in.showContent(entries)
		case Order:
			return in.showOrder(logs, f, entries, c)
		case Drift:
			return showDrift(logs[f.Side], f, c)
		}
		if len(f.Witness) > 0 && entries[1-f.Side] != nil {
			return in.showWitness(f, "the event changes nothing", []*timeline.Entry{entries[1-f.Side]}, nil)
		}
		return showExtra(logs, f, entries, c)
	}
	if c.Evidence.Values, err = show(); err != nil {
		return nil, err
	}
	again, err := show()
	if err != nil || !slices.EqualFunc(again, c.Evidence.Values, func(x, y Value) bool { return bytes.Equal(x.Expected, y.Expected) && bytes.Equal(x.Actual, y.Actual) }) {
		return nil, errors.Join(fmt.Errorf("the reducer isn't deterministic: two replays of event %q differ", f.ID), err)
	}
	if c.Evidence.Reproduced, err = in.tryReducer(logs, f, entries); err != nil {
		return nil, err
	}
	kept := *f
	kept.Damage = nil
	c.Proof, err = json.Marshal(proof{proofVersion, [2]string{logs[0].Replica, logs[1].Replica}, &kept})
	return c, err
}

func readEvent(logs [2]*timeline.Log, id history.ID, at [2]history.Pos) (entries [2]*timeline.Entry, err error) {
	for side, log := range logs {
		if at[side] == 0 || len(log.Lacks(at[side], at[side])) > 0 && at[1-side] > 0 {
			continue
		}
		e, err := log.At(at[side])
		if err != nil {
			return entries, err
		}
		if e.ID == id {
			entries[side] = e
		} else if e.Kind != history.Restore { // which held the event
			return entries, fmt.Errorf("%w: position %d of %q is not event %q", errUnproved, at[side], log.Replica, id)
		}
	}
	return entries, nil
}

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

func (in *inquiry) showContent(entries [2]*timeline.Entry) ([]Value, error) {
	if entries[0] == nil || entries[1] == nil {
		return nil, errUnproved
	}
	outcomes, err := examine.Contrast(in.prover, entries)
	return showOutcomes(outcomes, err, "the two payloads have the same effect")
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

// showWitness replays two lists of events from the finding's state. The first holds all the events.
func (in *inquiry) showWitness(f *examine.Finding, ifEqual string, first, second []*timeline.Entry) ([]Value, error) {
	state := map[string]replay.Value{}
	for _, w := range f.Witness {
		if state[w.Key] = (replay.Value{Seen: w.Value}); first[0].Whole() {
			state[w.Key] = replay.WholeValue(w.Value, w.State)
		}
	}
	for _, e := range first {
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
			if change := found.Change(expected.Key); change != nil || found.Extra.Listed {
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
