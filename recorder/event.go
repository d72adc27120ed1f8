package recorder

import (
	"iter"
	"time"
	"unicode/utf8"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/canon"
	"example.com/splitpoint/internal/send/pump"
)

// Event is an event that a replica has applied. JSON may have any spelling.
type Event struct {
	// Pos is the event's place in the replica's apply order, from 1. Zero means
	// the next one. A log's records either all give a position, or none does.
	Pos     history.Pos
	ID      history.ID
	Parents []history.ID // the direct causal parents, in any order
	Payload []byte       // JSON
	// Changes holds every key that the event read or wrote, in any order, with
	// its JSON values. A value that is empty or null is absent. See reducer.Track.
	Changes []history.Change
	Time    time.Time // when it was applied; zero leaves that to the recorder
	Build   string    // the reducer build that applied it; empty means "kv"
	OwnHash string    // the product's own state hash after it, if there is one
	Whole   *Whole    // in place of Changes, for a reducer that can't be split by key
}

// Whole is what an event did to a state that can't be split by key.
type Whole struct {
	Before, After string // the product's own state hashes
	// State is the state before the event, as JSON. Replay starts from the
	// nearest one, so give it with the first event and then at intervals.
	State []byte
}

// State describes a replica's whole state, for Restore, Check and Snapshot.
type State struct {
	Pos history.Pos // as in Event
	// Cut holds, for each origin, the last event in the state. Check ignores it,
	// and Snapshot works it out if it is nil.
	Cut map[string]uint64
	// Except lists, in any order, the events under Cut that the state lacks, such as one whose
	// successor came first. Without it, applying such an event later looks like a repeat.
	Except []Hole
	// Provenance is what Snapshot returned. In Restore it takes the place of Cut and Except, unless it is another room's.
	Provenance Provenance
	// Values lists every key with its JSON value, which lets a report name the
	// keys that differ. For a large state leave it nil, and give Hash.
	Values  map[string][]byte
	Hash    history.StateHash // from HashState
	Time    time.Time
	OwnHash string
	Whole   *WholeState // in place of Values and Hash, in a log whose events have Whole
}

// WholeState is a state that can't be split by key. Both fields are optional.
type WholeState struct {
	Hash  string // the product's own
	State []byte // JSON
}

// HashState returns the state hash of keys with JSON values. The hashes of
// disjoint parts of a state add up to the hash of the whole.
func HashState(values iter.Seq2[string, []byte]) (history.StateHash, error) {
	return hashState(values, canon.Usual)
}

// HashExactState is HashState for a recorder with Options.ExactDecimals.
func HashExactState(values iter.Seq2[string, []byte]) (history.StateHash, error) {
	return hashState(values, canon.Exact)
}

func hashState(values iter.Seq2[string, []byte], form canon.Form) (hash history.StateHash, err error) {
	var canonical []byte
	for key, value := range values {
		if canonical, err = pump.AppendValue(canonical[:0], value, form.Append); err != nil {
			return hash, pump.Invalid("the value of %.80q: %v", key, err)
		}
		hash = hash.Add(history.KeyHash(key, canonical))
	}
	return hash, nil
}

func (w *Whole) changes() []history.Change {
	return []history.Change{{Key: history.WholeKey, Before: quoteHash(w.Before), After: quoteHash(w.After)}}
}

func quoteHash(hash string) []byte {
	if hash == "" {
		return nil
	} else if !utf8.ValidString(hash) { // as it is, for the canonicaliser to refuse: escaping would make two hashes equal
		return []byte(`"` + hash + `"`)
	}
	return canon.AppendText(nil, hash)
}

// record leaves the hash of a listed state to the canonicaliser.
func (s *State) record(kind history.Kind) *history.Record {
	r := &history.Record{Kind: kind, Pos: s.Pos, Extra: &history.Extra{OwnHash: s.OwnHash, State: s.Hash, Listed: s.Values != nil}}
	setTime(r, s.Time)
	if s.Whole != nil {
		r.Extra = &history.Extra{OwnHash: s.OwnHash, Whole: true, Snapshot: s.Whole.State, Listed: s.Whole.Hash != ""}
		if r.Extra.Listed {
			r.Changes = []history.Change{{Key: history.WholeKey, After: quoteHash(s.Whole.Hash)}}
		}
		return r
	}
	for key, value := range s.Values {
		r.Changes = append(r.Changes, history.Change{Key: key, After: value})
	}
	return r
}

func setTime(r *history.Record, t time.Time) {
	if r.Stamped = t.IsZero(); !r.Stamped {
		r.Time = t.UnixNano()
	}
}
