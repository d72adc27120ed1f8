package proof

import (
	"bytes"
	"cmp"
	"encoding/json"
	"slices"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/reducer"
)

// This file points to a proved split's cause. It proves nothing, so what can't be read or replayed is only left out.

const (
	mostReadKeys = 12
	// snapshotReach is how many records from a split's on are searched for a whole state.
	snapshotReach = 4
	// mostOpenings is how many logs' first records are searched too, for a state that one opened with.
	mostOpenings = 8
)

// Parting is the event after which two own hashes were first seen to differ.
type Parting struct {
	ID      history.ID      `json:"id"`
	Payload json.RawMessage `json:"payload"`
}

// Difference is one place inside a split's values. It has the fields of jsondiff.Difference, which the checker may not import.
type Difference struct {
	Path      string          `json:"path"`
	Expected  json.RawMessage `json:"expected,omitempty"`
	Actual    json.RawMessage `json:"actual,omitempty"`
	MovedFrom *int            `json:"moved_from,omitempty"`
}

// Contents returns a value's key and its two sides. For the hashes of a whole state it returns no key, and those of the states that are known.
func (k *Checker) Contents(value Value, mayReplay bool) (key string, expected, actual []byte) {
	if value.Key == history.WholeKey && k.isWhole() {
		expected, actual = k.wholeState(value.Expected, mayReplay), k.wholeState(value.Actual, mayReplay)
		if mayReplay && len(expected) > 0 && len(actual) > 0 {
			near := cmp.Or(k.at[1], k.at[0])
			expected, actual = k.replayer.View(near, expected), k.replayer.View(near, actual)
		}
		return "", expected, actual
	}
	return value.Key, value.Expected, value.Actual
}

// NoteInputs adds to some evidence, which has its Values, the other keys that its event read, or the event at which own hashes part.
func (k *Checker) NoteInputs(evidence *Evidence) {
	if k.Kind != Drift {
		evidence.Read = k.otherKeysRead(evidence.Values)
	} else if e := k.at[1]; k.Own && e.Kind == history.Event {
		evidence.Parting = &Parting{e.ID, raw(e.Payload)}
	}
}

func (k *Checker) isWhole() bool {
	return slices.ContainsFunc(k.at[:], func(e *timeline.Entry) bool { return e != nil && e.Whole() })
}

// allMembers begins the absent key by which an ImmutableLog says that it lists a whole collection.
const allMembers = "(all of "

// otherKeysRead returns what the event found in a few keys that all its records have alike. Those that it changed go first,
// since a record may list many that the event never looked at.
func (k *Checker) otherKeysRead(differing []Value) (read map[string]json.RawMessage) {
	records := slices.DeleteFunc(slices.Clone(k.at[:]), func(e *timeline.Entry) bool { return e == nil || e.ID != k.ID || e.Whole() })
	if len(records) == 0 {
		return nil
	}
	differs := map[string]bool{}
	for _, value := range differing {
		differs[value.Key] = true
	}
	var changed, kept []history.Change
	for _, c := range records[0].Changes {
		hasAnother := func(e *timeline.Entry) bool {
			other := e.Change(c.Key)
			return other == nil || !bytes.Equal(other.Before, c.Before) || !bytes.Equal(other.After, c.After)
		}
		switch {
		case c.Key == reducer.AllKeys || strings.HasPrefix(c.Key, allMembers) || differs[c.Key] || slices.ContainsFunc(records, hasAnother):
		case bytes.Equal(c.Before, c.After):
			kept = append(kept, c)
		case len(c.Before) > 0:
			changed = append(changed, c)
		}
	}
	for _, c := range slices.Concat(changed, kept)[:min(len(changed)+len(kept), mostReadKeys)] {
		if read == nil {
			read = map[string]json.RawMessage{}
		}
		read[c.Key] = raw(c.Before)
	}
	return read
}

// wholeState returns the state that a hash stands for, if a record near the split holds it or replaying one of the split's gives it.
func (k *Checker) wholeState(hash []byte, mayReplay bool) []byte {
	if len(hash) == 0 {
		return nil
	}
	near := slices.Concat(k.At[:], k.Left)
	if slices.ContainsFunc(k.Left, func(at history.Place) bool { return at.Pos == 1 }) { // a peer that opened alike may give the state
		for _, log := range k.room.Logs[:min(len(k.room.Logs), mostOpenings)] {
			near = append(near, history.Place{Replica: log.Replica, Pos: 1})
		}
	}
	for _, at := range near {
		for ahead := range history.Pos(snapshotReach) {
			e, _ := ReadIfKept(k.room, history.Place{Replica: at.Replica, Pos: at.Pos + ahead})
			if e != nil && e.Whole() && len(e.Extra.Snapshot) > 0 && bytes.Equal(ValueFound(e, history.WholeKey), hash) {
				return raw(e.Extra.Snapshot)
			}
		}
	}
	records := slices.Concat(k.at[:], k.with[:])
	if k.Kind == Drift { // only what was left before it is a replay's, and a check's or a restore's state may be its lineage's
		records = slices.DeleteFunc(records, func(e *timeline.Entry) bool { return e == nil || e.Kind == history.Event })
		for _, at := range k.Left {
			e, _ := ReadIfKept(k.room, at)
			records = append(records, e)
		}
	}
	for _, e := range records {
		if !mayReplay || e == nil || e.Kind != history.Event && k.Kind != Drift || !e.Whole() || len(e.Changes) == 0 {
			continue
		}
		if left, err := k.stateLeftBy(e); err == nil && bytes.Equal(left.Seen, hash) {
			state, _, _ := k.replayer.State(left)
			return raw(state)
		}
	}
	return nil
}

// stateLeftBy replays an event of whole states. A drift's claim begins after it.
func (k *Checker) stateLeftBy(e *timeline.Entry) (replay.Value, error) {
	if k.Kind == Drift {
		return k.replayer.AfterKey(e, 0)
	}
	after, err := k.Start(e).After(k.replayer, e)
	return after[history.WholeKey], err
}
