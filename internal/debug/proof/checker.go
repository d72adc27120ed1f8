// Package proof is the checker. It reads the records that a claim points to, and replays what shows the split.
//
// It is a second opinion, so it imports none of packages judge, pass, lineage and verdict. It shares with them
// the reading of records and their replay. Replay asks lineage where a whole state's snapshot came from, if no
// restore says.
package proof

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
)

// ErrUnproved says that the records and the reducer don't bear a split out.
var ErrUnproved = errors.New("the split could not be proved again")

// Unproved returns ErrUnproved with a reason.
func Unproved(reason string) error { return fmt.Errorf("%w: %s", ErrUnproved, reason) }

// Checker proves one claim.
type Checker struct {
	*Claim
	room     *timeline.Room
	replayer *replay.Replayer
	at, with [2]*timeline.Entry
}

// NewChecker reads a claim's records.
func NewChecker(room *timeline.Room, replayer *replay.Replayer, claim *Claim) (k *Checker, err error) {
	k = &Checker{Claim: claim, room: room, replayer: replayer}
	for side := range 2 {
		k.at[side], err = read(room, claim.At[side])
		if err != nil {
			return nil, err
		}
		k.with[side], err = read(room, claim.WithAt[side])
		if err != nil {
			return nil, err
		}
	}
	return k, nil
}

// Prove checks the claim, and returns the values that show the split. It takes each replay at its word: Repeat is what doubts that.
func (k *Checker) Prove() ([]Value, error) {
	show := map[Kind]func() ([]Value, error){
		Misapplied: k.misapplied, Disputed: k.disputed, Content: k.content, Order: k.order, Duplicate: k.duplicate, Skipped: k.skipped, Drift: k.drift,
	}[k.Kind]
	if show == nil {
		return nil, fmt.Errorf("%q is not a kind of split", k.Kind)
	}
	return show()
}

// Recall is Prove with no reducer. For the kinds that only replay can show, it returns the values that it is given.
func (k *Checker) Recall(proved []Value) ([]Value, error) {
	switch k.Kind {
	case Duplicate:
		return k.duplicate()
	case Drift:
		return k.drift()
	default:
		return proved, nil
	}
}

// Sides replays the two sides of an order or content claim, from each state in which the proof does. No record stands in for a replay.
func (k *Checker) Sides() (sides [][2]State, err error) {
	if k.Kind == Order {
		_, ends, err := k.bothOrders()
		return [][2]State{ends}, err
	}
	for _, e := range k.at {
		_, ends, err := k.bothRecords(e)
		if err != nil {
			return nil, err
		}
		sides = append(sides, ends)
	}
	return sides, nil
}

// read returns the record at a place, or nil for position zero.
func read(room *timeline.Room, at history.Place) (*timeline.Entry, error) {
	if at.Pos == 0 {
		return nil, nil
	}
	log, err := room.Log(at.Replica)
	if err != nil {
		return nil, err
	}
	return log.At(at.Pos)
}

// ReadIfKept returns a record that a case may leave out, or nil if it has.
func ReadIfKept(room *timeline.Room, at history.Place) (*timeline.Entry, error) {
	if log, err := room.Log(at.Replica); err != nil || at.Pos > log.End || len(log.Lacks(at.Pos, at.Pos)) > 0 {
		return nil, nil //nolint:nilerr // a case may leave out a whole log
	}
	return read(room, at)
}

func is(id history.ID, entries ...*timeline.Entry) error {
	if slices.ContainsFunc(entries, func(e *timeline.Entry) bool { return e == nil || e.Kind != history.Event || e.ID != id }) {
		return Unproved(fmt.Sprintf("a record is not event %q", id))
	}
	return nil
}

// State is some keys' values.
type State map[string]replay.Value

// Found is what a record found.
func Found(e *timeline.Entry) State {
	s := State{}
	for i, c := range e.Changes {
		s[c.Key] = replay.BeforeKey(e, i)
	}
	return s
}

// Start is the claim's state, or else what a record found.
func (c *Claim) Start(e *timeline.Entry) State {
	s := Found(e)
	for _, w := range c.From {
		s[w.Key] = replay.Value{Seen: w.Value}
		if e.Whole() {
			s[w.Key] = replay.WholeValue(w.Value, w.State)
		}
	}
	return s
}

// After replays events on all of a state's keys.
func (s State) After(replayer *replay.Replayer, events ...*timeline.Entry) (State, error) {
	s, keys := maps.Clone(s), slices.Sorted(maps.Keys(s))
	for _, e := range events {
		before := make([]replay.Value, len(keys))
		for i, key := range keys {
			before[i] = s[key]
		}
		after, err := replayer.Apply(replay.Rekey(e, keys), before)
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
func recorded(from State, e *timeline.Entry) State {
	s := maps.Clone(from)
	for _, c := range e.Changes {
		s[c.Key] = replay.Value{Seen: c.After}
	}
	return s
}

// contrast lists the keys on which two outcomes differ, and fails if there are none.
func (k *Checker) contrast(from, expected, actual State, ifNone string) (values []Value, err error) {
	for _, key := range slices.Sorted(maps.Keys(from)) {
		x, y := expected[key], actual[key]
		if x.Status != replay.Unsure && y.Status != replay.Unsure && (x.Status != y.Status || !bytes.Equal(x.Seen, y.Seen)) {
			values = append(values, Value{Key: key, Before: raw(from[key].Seen), Expected: raw(x.Seen), Actual: raw(y.Seen)})
		}
	}
	showsByItself := !k.Faint || k.Kind == Misapplied || k.Kind == Content
	if len(values) == 0 && showsByItself {
		return nil, Unproved(ifNone)
	}
	return values, nil
}
