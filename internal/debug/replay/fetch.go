package replay

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/reducer"
)

// A record lists the keys that its own run of the event used. Another build may need more, and is given them here.

// Keys is the state that an event found, as far as that is known.
type Keys interface {
	// Get returns a key's value, or nothing if it is absent.
	Get(key string) (value []byte, known bool, _ error)
	// All returns every key that is present, or nil if they aren't all known.
	All() (map[string][]byte, error)
}

// Known is Keys for a state of which nothing is unknown.
type Known map[string][]byte

// Get implements Keys.
func (k Known) Get(key string) ([]byte, bool, error) { return k[key], true, nil }

// All implements Keys.
func (k Known) All() (map[string][]byte, error) { return k, nil }

// Recalled returns the keys that an event found, by the last record of each in its lineage.
func Recalled(forest *lineage.Forest, e *timeline.Entry) Keys { return recalled{forest, e} }

type recalled struct {
	forest *lineage.Forest
	event  *timeline.Entry
}

// All implements Keys. A verdict reads no entire state.
func (recalled) All() (map[string][]byte, error) { return nil, nil }

// Get implements Keys.
func (r recalled) Get(key string) (_ []byte, known bool, _ error) {
	left, err := r.forest.Recall(key, history.Place{Replica: r.event.Log.Replica, Pos: r.event.Pos})
	if err != nil || !left.Known || left.Hash == lineage.Hash(key, nil) {
		return nil, left.Known, err
	}
	e, err := r.forest.Entry(left.At)
	if err != nil || e.Change(key) == nil {
		return nil, false, err
	}
	value := e.Change(key).After
	return value, lineage.Hash(key, value) == left.Hash, nil
}

// ErrLacksKey says that a replay can't be given what it asks for.
var ErrLacksKey = errors.New("the reducer needs a key")

const (
	// roundsByName is how often an event gets just the keys that it names. One that goes on asking is searching, and gets them all.
	roundsByName = 3
	// mostRounds is for a reducer that stops at each absent key, and never stops asking.
	mostRounds = 1024
)

// Fetch replays an event again with the keys that it asks for, until it asks for none. It fails with ErrLacksKey if it can't.
func (r *Replayer) Fetch(x Result, state Keys) (_ Result, err error) {
	mayHaveFields, lacked := false, x.Lacked()
	for round := 1; x.Asks() && err == nil; round++ {
		named, all := x.said.others, map[string][]byte(nil)
		wantsAll := len(named) == 0 || x.said.unwatched
		if wantsAll || round > roundsByName {
			if all, err = state.All(); err != nil {
				return x, err
			}
		}
		more := make(map[string][]byte, len(all)+len(named))
		maps.Copy(more, all)
		for _, key := range named {
			value, known, err := state.Get(key)
			if more[key] = value; !known || err != nil {
				return x, cmp.Or(err, fmt.Errorf("%w, %q, whose value there no saved record gives", ErrLacksKey, key))
			}
			mayHaveFields = mayHaveFields || bytes.Contains(value, []byte(`,"`))
		}
		if x.said.unwatched {
			more[reducer.AllKeys] = nil
		}
		switch wide, before := widen(x, more); {
		case wantsAll && all == nil:
			return x, fmt.Errorf("%w that the record doesn't list, and no saved records give the entire state there", ErrLacksKey)
		case round > mostRounds:
			return x, fmt.Errorf("%w still, after the limit of %d replays", ErrLacksKey, mostRounds)
		case wide != x.Record || x.isUnmade:
			hadAll := x.hadAll || all != nil
			x, err = r.runKeyed(Result{Record: wide, Before: before})
			x.hadAll = hadAll
		case x.said.beyond && !x.said.threw: // its answer needn't be what it does where that key is absent
			return x, fmt.Errorf("%w that the state lacks, and its answer doesn't name that", ErrLacksKey)
		default:
			x.hadAll, x.settled = true, true
		}
	}
	if lacked && x.said.ownKeys && x.Status == Sure {
		return x.failed(Unsure), err
	} else if err == nil && mayHaveFields && x.Status == Sure && x.said.ordered {
		return r.doubtOrder(x)
	}
	return x, err
}

// doubtOrder fails a replay that goes by the order of its values' fields, though it may fit its record. No record has that order for a fetched key.
func (r *Replayer) doubtOrder(x Result) (Result, error) {
	gave := keysWith(x.Record, x.Before)
	if understood, err := r.call(x.Record, gave, nil); !understood {
		return x, err
	}
	depends, err := r.varies(x.Record, gave, fieldOrder{keep, reverse}, fieldOrder{keep, rotation()})
	if depends {
		x = x.failed(Unsure)
	}
	return x, err
}

// OnAllKeys replays an event again with all of a state, and then goes on as Fetch does.
func (r *Replayer) OnAllKeys(x Result, state Known) (_ Result, err error) {
	if wide, before := widen(x, state); wide != x.Record {
		if x, err = r.runKeyed(Result{Record: wide, Before: before}); err != nil {
			return x, err
		}
	}
	x.hadAll = true
	return r.Fetch(x, state)
}

// Wants is the keys that a replay has asked for. The zero Wants is none.
type Wants struct{ said *reach }

// WantsAll is what a replay would ask for of a record that lists all keys, in a state that has more.
var WantsAll = Wants{&reach{unwatched: true}}

// Wants returns what Fetch needs of a result. It holds on to no record.
func (x Result) Wants() Wants {
	if !x.Asks() {
		return Wants{}
	}
	return Wants{&reach{unwatched: x.said.unwatched, reached: x.Lacked(), others: x.said.others}}
}

// RunWith is Run and then Fetch. It spares the first replay where it is known what that wants.
func (r *Replayer) RunWith(e *timeline.Entry, before []Value, wants Wants, state Keys) (x Result, err error) {
	if wants.said != nil {
		x = Result{Record: e, Before: before, Status: Unsure, said: *wants.said, isUnmade: true}
	} else if x, err = r.Run(e, before); err != nil {
		return x, err
	}
	return r.Fetch(x, state)
}

// widen returns a replay's record and inputs with some more keys, or the same record if it has them all.
func widen(x Result, more map[string][]byte) (*timeline.Entry, []Value) {
	keys := slices.Collect(maps.Keys(more))
	for _, c := range x.Record.Changes {
		keys = append(keys, c.Key)
	}
	slices.Sort(keys)
	wide := Rekey(x.Record, slices.Compact(keys))
	if wide == x.Record {
		return wide, x.Before
	}
	// An outcome on fewer keys has been tried in other orders of fields. Written here, it spares one that confirms it those tries.
	foretells := x.Status == Sure && !x.said.beyond
	before, had := make([]Value, len(wide.Changes)), 0
	for i := range wide.Changes {
		c := &wide.Changes[i]
		if had == len(x.Before) || x.Record.Changes[had].Key != c.Key {
			*c, before[i].Seen = history.Change{Key: c.Key, Before: more[c.Key], After: more[c.Key]}, more[c.Key]
			continue
		}
		if *c, before[i] = x.Record.Changes[had], x.Before[had]; foretells {
			c.Before, c.After = x.Before[had].Seen, x.After[had].Seen
		}
		had++
	}
	return wide, before
}

// borrowsAllKeys reports whether an event is to be replayed with another record's word that it lists the entire state.
// That was another state. Only Fetch has this one's.
func borrowsAllKeys(e *timeline.Entry) bool {
	return e.Original != nil && e.Change(reducer.AllKeys) != nil && e.Original.Change(reducer.AllKeys) == nil
}
