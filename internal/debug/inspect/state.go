package inspect

import (
	"bytes"
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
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
		if value, known := g.get(key); len(value) > 0 && known {
			values = append(values, Value{key, value})
		}
	}
	return values, g.shortfall()
}

// recallIn gathers the states that a room's replicas held before their records.
func recallIn(forest *lineage.Forest) replay.Recall {
	return func(e *timeline.Entry) (map[string][]byte, error) {
		held, err := e.Log.ProgressAt(e.Pos - 1)
		if err != nil {
			return nil, err
		}
		p := &Point{forest: forest, life: forest.At(history.Place{Replica: e.Log.Replica, Pos: e.Pos})}
		p.Place, p.Hash, p.Sure = p.life.Place(e.Pos-1), held.State, !held.Blind
		g, err := newGatherer(p, nil)
		for err == nil && !g.done() {
			err = g.step(nil)
		}
		if err != nil || !g.complete || g.disproved {
			return nil, err
		}
		return g.values, nil
	}
}

// Diff returns the keys that differ between two points, in order. Where the
// logs can't supply every key, it returns the differences that are certain, and an error.
func Diff(x, y *Point, q StateQuery) ([]Difference, error) {
	a, b, stopped, err := gatherBoth(x, y, q)
	if err != nil {
		return nil, err
	} else if stopped {
		return differences(a, b), nil
	}
	if a.disproved || b.disproved {
		if proven, err := provenByPeer(a, b, q.Progress); err != nil {
			return nil, err
		} else if proven {
			a.disproved, b.disproved = false, false
		}
	}
	return differences(a, b), cmp.Or(a.shortfall(), b.shortfall())
}

// gatherBoth reads two states side by side, and reports whether it stopped early, for q.Quick.
func gatherBoth(x, y *Point, q StateQuery) (a, b *gatherer, stopped bool, err error) {
	if a, err = newGatherer(x, q.Keys); err == nil {
		b, err = newGatherer(y, q.Keys)
	}
	for round := 0; err == nil && (!a.done() || !b.done()); round++ {
		if q.Quick && !a.unsplit && a.doubter.Pos+b.doubter.Pos == 0 && round&(round-1) == 0 && x.Sure && y.Sure && addUp(a, b) {
			return a, b, true, nil
		}
		failed := make(chan error, 1)
		go func() { failed <- b.step(nil) }()
		err = cmp.Or(a.step(q.Progress), <-failed)
	}
	return a, b, false, err
}

// addUp reports whether the differences so far account for that of the hashes.
func addUp(a, b *gatherer) bool {
	hash := a.point.Hash
	for _, d := range differences(a, b) {
		hash = hash.Replace(d.Key, d.Values[0], d.Values[1])
	}
	return hash == b.point.Hash
}

func differences(a, b *gatherer) (found []Difference) {
	compare := func(key string) {
		x, knownX := a.get(key)
		y, knownY := b.get(key)
		if knownX && knownY && !bytes.Equal(x, y) {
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
