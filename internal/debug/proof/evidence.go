package proof

import (
	"cmp"
	"encoding/json"

	"example.com/splitpoint/history"
)

// What can show a drift, other than an event that finds a key changed.
const (
	ByOwnHash = "own_hash" // only the product's own hashes differ
	ByCheck   = "check"
	ByRestore = "restore"
)

// Evidence is what the proof of a culprit saw.
type Evidence struct {
	// Pair is the two replicas between which the split was proved: the one
	// whose values are Expected, and then the one whose values are Actual.
	Pair   [2]string `json:"pair"`
	Values []Value   `json:"values,omitempty"`
	// Payloads holds the event's payload, and Builds the reducer build that
	// applied it, on each replica of the pair that has it.
	Payloads    map[string]json.RawMessage `json:"payloads,omitempty"`
	Builds      map[string]string          `json:"builds,omitempty"`
	WithPayload json.RawMessage            `json:"with_payload,omitempty"` // order
	OwnHashes   []string                   `json:"own_hashes,omitempty"`   // a drift in these alone: the pair's
	// Differences has the first few places inside Values, or inside the whole states that those are the hashes of.
	Differences     []Difference `json:"differences,omitempty"`
	MoreDifferences bool         `json:"more_differences,omitempty"`
	// Read has a few keys that the event read and that the split is not in, with the values that it found.
	Read map[string]json.RawMessage `json:"read,omitempty"`
	// Parting goes with OwnHashes, unless a check or a restore showed those.
	Parting *Parting `json:"parting,omitempty"`
	// Shape stands for the payloads in a sweeper's Listing.
	Shape string `json:"shape,omitempty"`
	// Reproduced counts the events near the culprit on which the reducer was
	// tried and gave what the replicas recorded.
	Reproduced int `json:"reproduced"`
	// Replays counts how often the culprit was replayed from one input, to see whether the reducer gives one outcome.
	Replays int `json:"replays,omitempty"`
}

// Value is one key at a split, as JSON. What Expected and Actual are depends on the kind:
//
//	misapplied  what the reducer gives; what the replica recorded
//	disputed    what Pair[0] recorded; what Pair[1] did
//	order       the two events from Before in Pair[0]'s order; in Pair[1]'s
//	content     Pair[0]'s payload applied to Before; Pair[1]'s
//	duplicate   the value before the repeat; after it
//	skipped     the value after the event on Pair[0]; the value without it
//	drift       what the last event left; what the next one found
type Value struct {
	Key      string          `json:"key"`
	Before   json.RawMessage `json:"before"`
	Expected json.RawMessage `json:"expected"`
	Actual   json.RawMessage `json:"actual"`
	// Paths says where Expected and Actual differ, in a report whose values are masked.
	Paths []string `json:"paths,omitempty"`
	// Assumed says that a misapplied event's record doesn't list the key, so Before and Actual are what an earlier one left, and no later one bears out.
	Assumed bool `json:"assumed,omitempty"`
}

// NotePayloads adds the events' payloads and builds to some evidence. A drift has no event.
func (k *Checker) NotePayloads(evidence *Evidence) {
	if e := cmp.Or(k.with[0], k.with[1]); e != nil {
		evidence.WithPayload = raw(e.Payload)
	}
	if k.Kind == Drift {
		return
	}
	evidence.Payloads, evidence.Builds = map[string]json.RawMessage{}, map[string]string{}
	for side, e := range k.at {
		if e != nil && e.ID == k.ID {
			replica := k.At[side].Replica
			evidence.Payloads[replica], evidence.Builds[replica] = raw(e.Payload), e.Build()
		}
	}
}

// Cause says what showed a drift, unless an event did. What differed comes before the kind of record, since any record can carry an own hash.
func (k *Checker) Cause() string {
	switch shown := k.at[1]; {
	case k.Kind != Drift:
		return ""
	case k.Own:
		return ByOwnHash
	case shown == nil: // the replicas began unequal
		return ""
	case shown.Kind == history.Check:
		return ByCheck
	case shown.Kind == history.Restore:
		return ByRestore
	}
	return ""
}

// OwnHashes returns the two of a drift whose cause is ByOwnHash.
func (k *Checker) OwnHashes() []string { return []string{k.at[0].Extra.OwnHash, k.at[1].Extra.OwnHash} }

// raw keeps an absent value nil, which is written as null.
func raw(value []byte) json.RawMessage { return append(json.RawMessage(nil), value...) }
