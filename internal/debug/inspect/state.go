package inspect

import (
	"bytes"
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"strings"
)

// StateQuery says what is wanted of a state.
type StateQuery struct {
	Keys     []string // all, if empty
	Quick    bool     // for Diff: stop once the differences found account for the hashes'
	Progress func(done, total int64)
}

// Value is one key of a state.
type Value struct {
	Key   string          `json:"key"`
	Value json.RawMessage `json:"value"`
}

// Difference is a key that has one value on each of two replicas.
type Difference struct {
	Key    string
	Values [2]json.RawMessage
}

// State returns the keys at a point, in order. Where the log can't supply
// them all, it returns those that it can, and an error.
func State(p *Point, q StateQuery) ([]Value, error) {
	g, err := newGatherer(p, q.Keys)
	if err != nil {
		return nil, err
	}
	for !g.done() {
		if err := g.step(q.Progress); err != nil {
			return nil, err
		}
	}
	if err := g.expandWhole(); err != nil {
		return nil, err
	}
	var values []Value
	for _, key := range slices.Sorted(maps.Keys(g.values)) {
		if value := g.values[key]; len(value) > 0 && !g.unsure(key) {
			values = append(values, Value{key, value})
		}
	}
	return values, g.shortfall()
}

// Diff returns the keys that differ between two points, in order. Where the
// logs can't supply every key, it returns the differences that are certain, and an error.
func Diff(x, y *Point, q StateQuery) ([]Difference, error) {
	a, err := newGatherer(x, q.Keys)
	if err != nil {
		return nil, err
	}
	b, err := newGatherer(y, q.Keys)
	if err != nil {
		return nil, err
	}
	for round := 0; !a.done() || !b.done(); round++ {
		if q.Quick && !a.unsplit && a.doubter.Pos+b.doubter.Pos == 0 && round&(round-1) == 0 && x.Sure && y.Sure {
			hash, found := x.Hash, differences(a, b)
			for _, d := range found {
				hash = hash.Replace(d.Key, d.Values[0], d.Values[1])
			}
			if hash == y.Hash {
				return found, nil
			}
		}
		failed := make(chan error, 1)
		go func() { failed <- b.step(nil) }()
		if err := cmp.Or(a.step(q.Progress), <-failed); err != nil {
			return nil, err
		}
	}
	return differences(a, b), cmp.Or(a.shortfall(), b.shortfall())
}

func differences(a, b *gatherer) (found []Difference) {
	compare := func(key string) {
		x, knownX := a.values[key]
		y, knownY := b.values[key]
		if (knownX || a.complete) && (knownY || b.complete) && !bytes.Equal(x, y) && !a.unsure(key) && !b.unsure(key) {
			found = append(found, Difference{key, [2]json.RawMessage{raw(x), raw(y)}})
		}
	}
	for key := range a.values {
		compare(key)
	}
	for key := range b.values {
		if _, compared := a.values[key]; !compared {
			compare(key)
		}
	}
	slices.SortFunc(found, func(x, y Difference) int { return strings.Compare(x.Key, y.Key) })
	return found
}
