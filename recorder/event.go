package recorder

import (
	"iter"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/canon"
)

// Event is an event that a replica has applied. JSON may have any spelling.
type Event struct {
	// Pos is the event's place in the replica's apply order, from 1. Zero means
	// the next one. A log's records either all give a position, or none does.
	Pos     history.Pos
	ID      history.ID
	Parents []history.ID // the direct causal parents, in any order
	Payload []byte       // JSON
	// Changes holds every key that the event may read or write, in any order,
	// with its JSON values. A value that is empty or null is absent.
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

// State describes a replica's whole state, for Restore and Check.
type State struct {
	Pos history.Pos // as in Event
	// Cut holds, for each origin, the last event in the state. Check ignores it.
	Cut map[string]uint64
	// Values lists every key with its JSON value, which lets a report name the
	// keys that differ. For a large state leave it nil, and give Hash.
	Values  map[string][]byte
	Hash    history.StateHash // from HashState
	Time    time.Time
	OwnHash string
}

// HashState returns the state hash of keys with JSON values. The hashes of
// disjoint parts of a state add up to the hash of the whole.
func HashState(values iter.Seq2[string, []byte]) (hash history.StateHash, err error) {
	var canonical []byte
	for key, value := range values {
		if canonical, err = appendValue(canonical[:0], value); err != nil {
			return hash, invalid("the value of %.80q: %v", key, err)
		}
		hash = hash.Add(history.KeyHash(key, canonical))
	}
	return hash, nil
}

func (w *Whole) changes() []history.Change {
	quote := func(hash string) []byte {
		if hash == "" {
			return nil
		}
		return canon.AppendText(nil, hash)
	}
	return []history.Change{{Key: history.WholeKey, Before: quote(w.Before), After: quote(w.After)}}
}

// record leaves the hash of a listed state to the canonicaliser.
func (s *State) record(kind history.Kind) *history.Record {
	r := &history.Record{Kind: kind, Pos: s.Pos, Extra: &history.Extra{OwnHash: s.OwnHash, State: s.Hash, Listed: s.Values != nil}}
	setTime(r, s.Time)
	for key, value := range s.Values {
		r.Changes = append(r.Changes, history.Change{Key: key, After: value})
	}
	if kind == history.Restore {
		var origins history.Origins
		cut := history.NewCut(&origins)
		for origin, seq := range s.Cut {
			cut.AddThrough(origins.Dot(history.ID{Origin: origin, Seq: seq}))
		}
		r.Extra.Cut = cut.Bytes()
	}
	return r
}

func setTime(r *history.Record, t time.Time) {
	if r.Stamped = t.IsZero(); !r.Stamped {
		r.Time = t.UnixNano()
	}
}
