package inspect

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/canon"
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
	// Contents are what has paths: the values or, for a whole state's hashes, the states if both are known.
	Contents [2]json.RawMessage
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
	if err := g.shortfall(); err != nil {
		return values, err
	}
	return values, g.requireEmptyStart()
}

// StateAt is State, for what a replica itself held just after a place. The replayer works out a whole state.
// With keys it looks only for those.
func StateAt(forest *lineage.Forest, at history.Place, r *replay.Replayer, keys ...string) ([]Value, error) {
	p, err := ownPoint(forest, forest.At(at), at.Pos)
	if err != nil {
		return nil, err
	}
	p.replayer = r
	return State(p, StateQuery{Keys: keys})
}

// ownPoint is a life at one of its own positions, which takes no replay.
func ownPoint(forest *lineage.Forest, life *lineage.Life, pos history.Pos) (*Point, error) {
	held, err := life.Log.ProgressAt(pos)
	if err != nil {
		return nil, err
	}
	p := &Point{forest: forest, life: life, cut: held.Cut}
	p.Place, p.Hash, p.Sure = life.Place(pos), held.State, !held.Blind
	return p, nil
}

// recallIn gathers the states that a room's replicas held before their records.
func recallIn(forest *lineage.Forest) replay.Recall {
	return func(e *timeline.Entry) (map[string][]byte, error) {
		p, err := ownPoint(forest, forest.At(history.Place{Replica: e.Log.Replica, Pos: e.Pos}), e.Pos-1)
		if err != nil {
			return nil, err
		}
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

var errRounded = errors.New("differs only in last digits, which a replay on rounded numbers may have made; record with exact decimals if they aren't doubles")

// Diff returns the keys that differ between two points, in order. Where the
// logs can't supply every key, it returns the differences that are certain, and an error.
func Diff(x, y *Point, q StateQuery) ([]Difference, error) {
	a, b, err := newGatherers(x, y, q.Keys)
	if err != nil {
		return nil, err
	}
	found, err := gatherDifferences(a, b, q)
	if err == nil {
		found, err = doubtStarts(a, b, found)
	}
	found = slices.DeleteFunc(found, func(d Difference) bool {
		isDoubtful := replay.MayDifferByRounding([2][]byte{d.Values[0], d.Values[1]}, x.Keys[d.Key], y.Keys[d.Key])
		if isDoubtful && err == nil {
			err = fmt.Errorf("the key %q %w", d.Key, errRounded)
		}
		return isDoubtful
	})
	for i, d := range found {
		if found[i].Contents = d.Values; d.Key == history.WholeKey && a.whole != nil && b.whole != nil {
			if x, y := a.view(), b.view(); len(x) > 0 && len(y) > 0 {
				found[i].Contents = [2]json.RawMessage{x, y}
			}
		}
	}
	return found, err
}

// view returns a whole state in a form that has paths, or nil. The difference stands without it.
func (g *gatherer) view() []byte {
	if g.point.replayer == nil || g.expandWhole() != nil {
		return nil
	}
	return g.point.replayer.View(g.whole, g.values[history.WholeKey])
}

func gatherDifferences(a, b *gatherer, q StateQuery) (_ []Difference, err error) {
	for round := 0; err == nil && (!a.done() || !b.done()); round++ {
		if q.Quick && round&(round-1) == 0 && accountForHashes(a, b) {
			return differences(a, b), nil
		}
		if round == roundsBeforeSuspects && len(q.Keys)+len(a.tears)+len(b.tears) == 0 {
			if found, all := diffOfSuspects([2]*gatherer{a, b}, q.Quick); all {
				return found, nil
			}
		}
		err = stepBoth(a, b, q.Progress)
	}
	if err != nil {
		return nil, err
	}
	if a.unhashed != nil || b.unhashed != nil {
		if err := cmp.Or(a.spellOut(), b.spellOut()); err != nil {
			return nil, err
		}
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

// spellOut puts a whole state in a form that can be compared with one that has no hash.
func (g *gatherer) spellOut() (err error) {
	if err = g.expandWhole(); err == nil && len(g.values[history.WholeKey]) > 0 {
		g.values[history.WholeKey], err = canon.Value(g.values[history.WholeKey])
	}
	return err
}

func newGatherers(x, y *Point, keys []string) (a, b *gatherer, err error) {
	a, err = newGatherer(x, keys)
	if err == nil {
		b, err = newGatherer(y, keys)
	}
	return a, b, err
}

func stepBoth(a, b *gatherer, progress func(done, total int64)) error {
	failed := make(chan error, 1)
	go func() { failed <- b.step(nil) }()
	return cmp.Or(a.step(progress), <-failed)
}

func finishBoth(a, b *gatherer, progress func(done, total int64)) error {
	for !a.done() || !b.done() {
		if err := stepBoth(a, b, progress); err != nil {
			return err
		}
	}
	return nil
}

// accountForHashes is addUp, unless the hashes or the values are in doubt.
func accountForHashes(a, b *gatherer) bool {
	doubted := a.doubter.Pos+b.doubter.Pos != 0 || !a.point.Sure || !b.point.Sure
	return !a.unsplit && !doubted && len(a.tears)+len(b.tears) == 0 && addUp(a, b)
}

// addUp reports whether the differences so far account for that of the hashes.
func addUp(a, b *gatherer) bool { return hashWithDifferences(a, b) == b.point.Hash }

// hashWithDifferences is the first one's hash, had it the second's values wherever they have been seen to differ.
func hashWithDifferences(a, b *gatherer) history.StateHash {
	hash := a.point.Hash
	for _, d := range differences(a, b) {
		hash = hash.Replace(d.Key, d.Values[0], d.Values[1])
	}
	return hash
}

func differences(a, b *gatherer) (found []Difference) {
	compare := func(key string) {
		x, knownX := a.get(key)
		y, knownY := b.get(key)
		if knownX && knownY && !bytes.Equal(x, y) {
			found = append(found, Difference{Key: key, Values: [2]json.RawMessage{raw(x), raw(y)}})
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
