package verdict

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// This file is the checker. It reads a culprit's records again and replays what
// shows the split, and uses nothing of packages judge, pass and lineage.

const proofVersion = 2

// errUnproved says that the records and the reducer don't bear a split out.
var errUnproved = errors.New("the split could not be proved again")

func unproved(reason string) error { return fmt.Errorf("%w: %s", errUnproved, reason) }

// claim is what it takes to prove a culprit: where to look, not what is there. It is a culprit's Proof.
type claim struct {
	Version  int
	Kind     Kind
	ID, With history.ID `json:",omitzero"`
	// At is the event on each side, the one at fault second. There it is a skipped
	// event's first descendant, a duplicate's repeat, or what showed a drift.
	At, WithAt [2]history.Place `json:",omitzero"`
	Replayed   int              `json:",omitzero"` // the side whose records of an order split are replayed
	Original   history.Place    `json:",omitzero"`
	// From is the state in which the split shows. For a drift it is what the records at Left had left.
	From []witness       `json:",omitzero"`
	Left []history.Place `json:",omitzero"`

	Faint    bool `json:",omitzero"` // it shows only with other faults, so only its records can be checked
	Own      bool `json:",omitzero"` // a drift in the product's own hash
	Unstated bool `json:",omitzero"` // From has only keys
	Recorded bool `json:",omitzero"` // the reducer is not to be asked
	Restored bool `json:",omitzero"` // a side of an order split may hold an event in a restore, as in version 1
}

type witness struct {
	Key   string
	Value []byte `json:",omitzero"`
	State []byte `json:",omitzero"` // the whole state, if Value is its hash
}

// Prove proves a culprit from an earlier report again, reading only near it.
// The outcome is a split if it stands, and agree if under this reducer its
// events are no split. That it is the earliest, and whether it healed, are taken as given.
func Prove(ctx context.Context, src source.Source, q Query, culprit *Culprit) (*Report, error) {
	claim, err := readProof(culprit)
	if err != nil {
		return nil, err
	}
	in := newInquiry(ctx, src, q)
	return in.conclude(func() error {
		room, err := timeline.Open(ctx, src, q.Room)
		if err != nil {
			return err
		}
		proved := *culprit
		proved.Evidence = Evidence{Pair: culprit.Evidence.Pair}
		if err := in.prove(room, claim, &proved); errors.Is(err, errUnproved) {
			in.report.Outcome, in.report.Detail = Agree, err.Error()
			return nil
		} else if err != nil {
			return err
		}
		if proved.Outcomes, err = recallOutcomes(room, claim, culprit); err != nil {
			return err
		}
		proved.weighEvidence()
		in.report.Outcome, in.report.Culprit = Split, &proved
		proved.Evidence.Reproduced, err = in.tryReducer(room, claim, true)
		return err
	})
}

// ProofPositions lists, by replica, the records of a culprit's events that Prove must read.
func (c *Culprit) ProofPositions() (map[string][]history.Pos, error) {
	claim, err := readProof(c)
	if err != nil {
		return nil, err
	}
	positions := map[string][]history.Pos{}
	for _, at := range slices.Concat(claim.At[:], claim.WithAt[:]) {
		if at.Pos > 0 {
			positions[at.Replica] = append(positions[at.Replica], at.Pos)
		}
	}
	return positions, nil
}

// recallOutcomes reads a culprit's outcomes again, since a case doesn't repeat what its records hold.
func recallOutcomes(room *timeline.Room, claim *claim, c *Culprit) (outcomes []Result, err error) {
	k := &checker{claim: claim, room: room}
	for _, o := range c.Outcomes {
		for i := 0; i < len(o.Replicas) && o.After == nil; i++ {
			e, err := k.readIfKept(history.Place{Replica: o.Replicas[i], Pos: c.Positions[o.Replicas[i]]})
			if err != nil {
				return nil, err
			} else if e != nil {
				o.After = claim.outcome(e, c.Keys)
			}
		}
		outcomes = append(outcomes, o)
	}
	return outcomes, nil
}

// outcome returns what a record left in some keys. One that it doesn't list is as the claim's state has it.
func (c *claim) outcome(e *timeline.Entry, keys []string) map[string]json.RawMessage {
	after := map[string]json.RawMessage{}
	for _, w := range c.From {
		if _, wanted := slices.BinarySearch(keys, w.Key); wanted {
			after[w.Key] = raw(w.Value)
		}
	}
	for _, key := range keys {
		if change := e.Change(key); change != nil {
			after[key] = raw(change.After)
		}
	}
	return after
}

// checker proves one claim.
type checker struct {
	*claim
	room     *timeline.Room
	replayer *replay.Replayer
	at, with [2]*timeline.Entry
}

// newChecker reads a claim's records.
func (in *inquiry) newChecker(room *timeline.Room, claim *claim) (k *checker, err error) {
	k = &checker{claim: claim, room: room, replayer: in.replayer}
	for side := range 2 {
		if k.at[side], err = k.read(claim.At[side]); err == nil {
			k.with[side], err = k.read(claim.WithAt[side])
		}
		if err != nil {
			return nil, err
		}
	}
	return k, nil
}

// prove checks a claim, twice over, and gives its culprit the evidence.
func (in *inquiry) prove(room *timeline.Room, claim *claim, c *Culprit) error {
	k, err := in.newChecker(room, claim)
	if err != nil {
		return err
	}
	show := map[Kind]func() ([]Value, error){
		Misapplied: k.misapplied, Disputed: k.disputed, Content: k.content, Order: k.order, Duplicate: k.duplicate, Skipped: k.skipped, Drift: k.drift,
	}[claim.Kind]
	if show == nil {
		return fmt.Errorf("%q is not a kind of split", claim.Kind)
	}
	if c.Evidence.Values, err = show(); err != nil {
		return err
	}
	again, err := show()
	if err != nil || !slices.EqualFunc(again, c.Evidence.Values, func(x, y Value) bool { return bytes.Equal(x.Expected, y.Expected) && bytes.Equal(x.Actual, y.Actual) }) {
		return errors.Join(fmt.Errorf("the reducer isn't deterministic: two replays of event %q differ", claim.ID), err)
	}
	k.noteRecords(c)
	c.weighEvidence()
	c.Proof, err = json.Marshal(claim)
	return err
}

// noteRecords gives a culprit the evidence that needs no replay.
func (k *checker) noteRecords(c *Culprit) {
	if k.Kind != Drift {
		c.Evidence.Payloads, c.Evidence.Builds = map[string]json.RawMessage{}, map[string]string{}
	}
	for side, e := range k.at {
		if k.Kind != Drift && e != nil && e.ID == k.ID {
			c.Evidence.Payloads[k.At[side].Replica], c.Evidence.Builds[k.At[side].Replica] = raw(e.Payload), e.Build()
		}
	}
	if e := cmp.Or(k.with[0], k.with[1]); e != nil {
		c.Evidence.WithPayload = raw(e.Payload)
	}
	if k.Kind == Drift {
		k.noteCause(c)
	}
}

// noteCause says what showed a drift. What differed comes before the kind of record, since any record can carry an own hash.
func (k *checker) noteCause(c *Culprit) {
	switch shown := k.at[1]; {
	case k.Own:
		c.Cause, c.Evidence.OwnHashes = ByOwnHash, []string{k.at[0].Extra.OwnHash, shown.Extra.OwnHash}
	case shown == nil: // the replicas began unequal
	case shown.Kind == history.Check:
		c.Cause = ByCheck
	case shown.Kind == history.Restore:
		c.Cause = ByRestore
	}
}

func (k *checker) read(at history.Place) (*timeline.Entry, error) {
	if at.Pos == 0 {
		return nil, nil
	}
	log, err := k.room.Log(at.Replica)
	if err != nil {
		return nil, err
	}
	return log.At(at.Pos)
}

// readIfKept is read, for a record that a case may leave out.
func (k *checker) readIfKept(at history.Place) (*timeline.Entry, error) {
	if log, err := k.room.Log(at.Replica); err != nil || at.Pos > log.End || len(log.Lacks(at.Pos, at.Pos)) > 0 {
		return nil, nil //nolint:nilerr // as above
	}
	return k.read(at)
}

func is(id history.ID, entries ...*timeline.Entry) error {
	if slices.ContainsFunc(entries, func(e *timeline.Entry) bool { return e == nil || e.Kind != history.Event || e.ID != id }) {
		return unproved(fmt.Sprintf("a record is not event %q", id))
	}
	return nil
}

// state is some keys' values.
type state map[string]replay.Value

// start is the claim's state, or else what a record found.
func (k *checker) start(e *timeline.Entry) state {
	s := state{}
	for i, c := range e.Changes {
		s[c.Key] = replay.BeforeKey(e, i)
	}
	for _, w := range k.From {
		if s[w.Key] = (replay.Value{Seen: w.Value}); e.Whole() {
			s[w.Key] = replay.WholeValue(w.Value, w.State)
		}
	}
	return s
}

// run replays events on all of a state's keys.
func (k *checker) run(from state, events ...*timeline.Entry) (state, error) {
	s, keys := maps.Clone(from), slices.Sorted(maps.Keys(from))
	for _, e := range events {
		before := make([]replay.Value, len(keys))
		for i, key := range keys {
			before[i] = s[key]
		}
		after, err := k.replayer.Apply(replay.Rekey(e, keys), before)
		if err != nil {
			return nil, err
		}
		for i, key := range keys {
			s[key] = after[i]
		}
	}
	return s, nil
}

// recorded is what a record left of a state.
func recorded(from state, e *timeline.Entry) state {
	s := maps.Clone(from)
	for _, c := range e.Changes {
		s[c.Key] = replay.Value{Seen: c.After}
	}
	return s
}

// contrast lists the keys on which two outcomes differ, and fails if there are none.
func (k *checker) contrast(from, expected, actual state, ifNone string) (values []Value, err error) {
	for _, key := range slices.Sorted(maps.Keys(from)) {
		x, y := expected[key], actual[key]
		if x.Status != replay.Unsure && y.Status != replay.Unsure && (x.Status != y.Status || !bytes.Equal(x.Seen, y.Seen)) {
			values = append(values, Value{Key: key, Before: raw(from[key].Seen), Expected: raw(x.Seen), Actual: raw(y.Seen)})
		}
	}
	if len(values) == 0 && (!k.Faint || k.Kind == Misapplied || k.Kind == Content) {
		return nil, unproved(ifNone)
	}
	return values, nil
}

// raw keeps an absent value nil, which is written as null.
func raw(value []byte) json.RawMessage { return append(json.RawMessage(nil), value...) }

func (k *checker) misapplied() ([]Value, error) {
	e := k.at[1]
	if err := is(k.ID, e); err != nil {
		return nil, err
	}
	from := k.start(e)
	expected, err := k.run(from, e)
	if err != nil {
		return nil, err
	}
	values, err := k.contrast(from, expected, recorded(from, e), "the reducer gives what the replica recorded")
	for i := range values {
		values[i].Assumed = e.Change(values[i].Key) == nil
	}
	return values, err
}

func (k *checker) disputed() ([]Value, error) {
	if err := is(k.ID, k.at[:]...); err != nil {
		return nil, err
	}
	from := k.start(k.at[1])
	for _, c := range k.at[0].Changes {
		if _, listed := from[c.Key]; !listed {
			from[c.Key] = replay.Value{Seen: c.Before}
		}
	}
	for _, e := range k.at {
		if slices.ContainsFunc(e.Changes, func(c history.Change) bool { return !bytes.Equal(c.Before, from[c.Key].Seen) }) {
			return k.content() // two builds, which the replicas happened to give other inputs
		}
	}
	return k.contrast(from, recorded(from, k.at[0]), recorded(from, k.at[1]), "the replicas recorded the same outcome")
}

func (k *checker) content() ([]Value, error) {
	if err := is(k.ID, k.at[:]...); err != nil {
		return nil, err
	}
	if bytes.Equal(k.at[0].Payload, k.at[1].Payload) && k.at[0].Build() == k.at[1].Build() {
		return nil, unproved("the two records have one payload")
	}
	var values []Value
	var err error
	for _, e := range k.at {
		from := k.start(k.at[0])
		maps.Copy(from, k.start(k.at[1]))
		maps.Copy(from, k.start(e))
		var outcomes [2]state
		for side, e := range k.at {
			if outcomes[side], err = k.run(from, e); err != nil {
				return nil, err
			}
			if k.Recorded || !slices.ContainsFunc(slices.Collect(maps.Values(outcomes[side])), func(v replay.Value) bool { return v.Status == replay.Sure }) {
				outcomes[side] = recorded(from, e)
			}
		}
		if values, err = k.contrast(from, outcomes[0], outcomes[1], "the two records have the same effect"); len(values) > 0 {
			break
		}
	}
	return values, err
}

func (k *checker) order() ([]Value, error) {
	for _, pair := range []*[2]*timeline.Entry{&k.at, &k.with} {
		for side, e := range pair {
			if k.Restored && e != nil && e.Kind == history.Restore {
				pair[side] = pair[1-side]
			}
		}
	}
	if err := cmp.Or(is(k.ID, k.at[:]...), is(k.With, k.with[:]...)); err != nil {
		return nil, err
	}
	// A lineage's records may lie in several logs, and only those of one can be compared by position.
	var first [2]int // is the event first: 1 yes, -1 no, 0 unknown
	for side := range first {
		if k.At[side].Replica == k.WithAt[side].Replica {
			first[side] = cmp.Compare(k.WithAt[side].Pos, k.At[side].Pos)
		}
	}
	if first[0] != 0 && first[0] == first[1] {
		return nil, unproved("the replicas applied the two events in the same order")
	}
	events := []*timeline.Entry{k.at[k.Replayed&1], k.with[k.Replayed&1]}
	if first[0] < 0 || first[1] > 0 {
		slices.Reverse(events)
	}
	from := k.start(k.with[0])
	maps.Copy(from, k.start(k.at[0]))
	expected, err := k.run(from, events...)
	if err != nil {
		return nil, err
	}
	actual, err := k.run(from, events[1], events[0])
	if err != nil {
		return nil, err
	}
	return k.contrast(from, expected, actual, "the two events commute")
}

func (k *checker) duplicate() ([]Value, error) {
	original, err := k.readIfKept(k.Original)
	if err == nil {
		err = is(k.ID, cmp.Or(original, k.at[1]), k.at[1])
	}
	if err != nil {
		return nil, err
	}
	if k.Original.Replica == k.At[1].Replica && k.Original.Pos >= k.At[1].Pos {
		return nil, unproved("the event was not applied before")
	}
	from := k.start(k.at[1])
	return k.contrast(from, from, recorded(from, k.at[1]), "the repeat changed nothing")
}

func (k *checker) skipped() ([]Value, error) {
	e := k.at[0]
	if err := is(k.ID, e); err != nil {
		return nil, err
	}
	if k.at[1] != nil && k.at[1].Kind == history.Event && k.at[1].ID == k.ID {
		return nil, unproved("the replica applied the event")
	}
	from, ownInputs := k.start(e), true
	for _, c := range e.Changes {
		ownInputs = ownInputs && bytes.Equal(c.Before, from[c.Key].Seen)
	}
	expected := recorded(from, e)
	if !ownInputs {
		var err error
		if expected, err = k.run(from, e); err != nil {
			return nil, err
		}
	}
	return k.contrast(from, expected, from, "the event changes nothing")
}

func (k *checker) drift() (values []Value, err error) {
	e := k.at[1]
	if k.Own {
		if e == nil || k.at[0] == nil || e.Extra == nil || k.at[0].Extra == nil || e.Extra.OwnHash == k.at[0].Extra.OwnHash {
			return nil, unproved("the replicas' own hashes are the same")
		}
		return nil, nil
	}
	for i, w := range k.From {
		if i < len(k.Left) {
			previous, err := k.readIfKept(k.Left[i])
			if err != nil {
				return nil, err
			}
			if previous != nil && k.Unstated {
				w.Value = valueIn(previous, w.Key, false)
			}
			if previous != nil && !bytes.Equal(w.Value, valueIn(previous, w.Key, false)) {
				return nil, unproved("the earlier record left another value")
			}
		}
		// A check that gives only a hash shows that something changed, and a later event what.
		if e != nil && e.Kind != history.Event && !e.Extra.Listed && !e.Whole() {
			continue
		}
		var found []byte
		if e != nil {
			found = valueIn(e, w.Key, e.Kind == history.Event)
		}
		if bytes.Equal(found, w.Value) {
			return nil, unproved("the key held its value")
		}
		values = append(values, Value{Key: w.Key, Before: raw(w.Value), Expected: raw(w.Value), Actual: raw(found)})
	}
	if len(k.From) == 0 && e != nil && e.Kind == history.Event {
		return nil, unproved("no key changed")
	}
	return values, nil
}

func valueIn(e *timeline.Entry, key string, before bool) []byte {
	switch c := e.Change(key); {
	case c == nil:
		return nil
	case before:
		return c.Before
	default:
		return c.After
	}
}
