package proof

import (
	"encoding/json"
	"errors"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
)

// Version is that of the claims which this program writes. Read takes earlier ones too.
const Version = 2

// Kind is what happened at a split.
type Kind string

// The kinds of split.
const (
	Misapplied Kind = "misapplied"
	Disputed   Kind = "disputed"
	Order      Kind = "order"
	Content    Kind = "content"
	Duplicate  Kind = "duplicate"
	Skipped    Kind = "skipped"
	Drift      Kind = "drift"
)

// Claim is what it takes to prove a culprit: where to look, not what is there. It is a culprit's Proof.
type Claim struct {
	Version  int
	Kind     Kind
	ID, With history.ID `json:",omitzero"`
	// At is the event on each side, the one at fault second. There it is a skipped
	// event's first descendant, a duplicate's repeat, or what showed a drift.
	At, WithAt [2]history.Place `json:",omitzero"`
	Replayed   int              `json:",omitzero"` // the side whose records of an order split are replayed
	Original   history.Place    `json:",omitzero"`
	// From is the state in which the split shows. For a drift it is what the records at Left had left.
	From []Witness       `json:",omitzero"`
	Left []history.Place `json:",omitzero"`

	Faint     bool `json:",omitzero"` // it shows only with other faults, so only its records can be checked
	Own       bool `json:",omitzero"` // a drift in the product's own hash
	Unstated  bool `json:",omitzero"` // From has only keys
	Recorded  bool `json:",omitzero"` // the reducer is not to be asked
	Confirmed bool `json:",omitzero"` // later records found the values of From in the keys that a misapplied event missed
	Restored  bool `json:",omitzero"` // a side of an order split may hold an event in a restore, as in version 1
	// Varies says that the reducer gave two outcomes for a disputed event, so its records needn't have the same inputs.
	Varies bool `json:",omitzero"`
}

// Witness is one key of the state in which a split shows.
type Witness struct {
	Key   string
	Value []byte `json:",omitzero"`
	State []byte `json:",omitzero"` // the whole state, if Value is its hash
}

// Outcome returns what a record left in some keys. One that it doesn't list is as the claim's state has it.
func (c *Claim) Outcome(e *timeline.Entry, keys []string) map[string]json.RawMessage {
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

var errUnreadable = errors.New("the culprit's proof is missing, or from another version")

// Read decodes a culprit's proof, and returns the version that it was written in. One of version 1 needs its culprit's kind and cause.
func Read(text []byte, kind Kind, cause string) (_ *Claim, version int, _ error) {
	var claim Claim
	if json.Unmarshal(text, &claim) != nil {
		return nil, 0, errUnreadable
	}
	switch claim.Version {
	case Version:
		return &claim, Version, nil
	case 1:
		converted, err := readV1(text, kind, cause)
		return converted, 1, err
	}
	return nil, 0, errUnreadable
}
