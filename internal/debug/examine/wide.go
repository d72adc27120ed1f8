package examine

import (
	"encoding/binary"
	"runtime"
	"sync"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/history"
)

// A long partition is one window, too wide to hold as records. But keys are
// examined independently, unless an event touches several. So each shard of its
// keys is examined alone, and then only those that showed something are loaded
// together. That gives what examining the whole would.

// wideShards is how many shards are loaded at once.
const wideShards = 4

// examineWide is examine for a stowed window. The ledger must have taken all the windows before it.
func (w *window) examineWide() error {
	w.stowedItems = w.items
	w.whole = sync.OnceValues(func() (*window, error) { return w.part(allShards()) })
	groups := w.groups()
	kept, calmEvents := allShards(), 0
	if len(groups) > 1 {
		var err error
		if kept, calmEvents, err = w.sift(groups); err != nil {
			return err
		}
	}
	if *kept == *allShards() {
		w.whole = nil
	}
	items, err := w.load(kept)
	if err != nil {
		return err
	}
	w.items, w.Events = items, calmEvents
	return w.examineLoaded()
}

func allShards() (all *shardSet) {
	all = new(shardSet)
	for i := range all {
		all[i] = true
	}
	return all
}

// groups divides the shards into those that can be examined apart.
func (w *window) groups() (groups []*shardSet) {
	var sets [shardCount]*shardSet
	var balance [shardCount]uint64
	for side, items := range w.stowedItems {
		for i := range items {
			it := &items[i]
			group := w.stowed.group(uint8(it.mate))
			if sets[group] == nil {
				sets[group] = new(shardSet)
				groups = append(groups, sets[group])
			}
			if it.role == shared && it.place == inside {
				balance[group] += scatter(it.Dot) * uint64(1-2*side)
			}
		}
	}
	if balance != [shardCount]uint64{} { // an event's two records name different keys
		return []*shardSet{allShards()}
	}
	for shard := range shardCount {
		if set := sets[w.stowed.group(uint8(shard))]; set != nil {
			set[shard] = true
		}
	}
	return groups
}

func scatter(d history.Dot) uint64 {
	var b [8]byte
	binary.LittleEndian.PutUint64(b[:], d.Seq)
	return xxh3.HashSeed(b[:], uint64(d.Origin))
}

// sift returns the shards that the ledger must hear of, and how many events the others have.
func (w *window) sift(groups []*shardSet) (kept *shardSet, calmEvents int, err error) {
	var wounded shardSet
	if w.ledger != nil {
		for key := range w.ledger.keys {
			wounded[shardOf(key)] = true
		}
	}
	results := make([]*Result, len(groups)) // of those that are calm
	var running errgroup.Group
	running.SetLimit(min(wideShards, runtime.GOMAXPROCS(0)))
	for i, group := range groups {
		if group.meets(&wounded) {
			continue
		}
		running.Go(func() error {
			part, err := w.part(group)
			if err == nil {
				part.whole = w.whole
				err = part.examineLoaded()
			}
			if err == nil && len(part.Findings)+len(part.steps)+len(part.notes) == 0 {
				results[i] = &Result{Events: part.Events, Alike: part.Alike}
			}
			return err
		})
	}
	if err := running.Wait(); err != nil {
		return nil, 0, err
	}
	kept = new(shardSet)
	for i, group := range groups {
		if r := results[i]; r != nil {
			calmEvents += r.Events
			w.Alike = append(w.Alike, r.Alike[:min(len(r.Alike), maxAlikeNotes-len(w.Alike))]...)
			continue
		}
		if group[keyless] { // a check that fails is about all keys
			w.Alike = nil
			return allShards(), 0, nil
		}
		for shard, in := range group {
			kept[shard] = kept[shard] || in
		}
	}
	return kept, calmEvents, nil
}

func (s *shardSet) meets(other *shardSet) bool {
	for i := range s {
		if s[i] && other[i] {
			return true
		}
	}
	return false
}

// part returns a window of some shards' records, with a Result of its own.
func (w *window) part(shards *shardSet) (part *window, err error) {
	part = &window{Stretch: w.Stretch, space: new(space), lastNew: w.lastNew, adrift: w.adrift, opening: w.opening, snapshots: w.snapshots, irregular: w.irregular}
	part.Result = &Result{From: w.From, To: w.To, Settled: w.Settled, Final: w.Final, Ragged: w.Ragged}
	part.items, err = w.load(shards)
	return part, err
}

// foundInWhole is found for an item whose rank depends on other keys' records.
func (w *window) foundInWhole(kind Kind, r ref) (*Finding, error) {
	whole, err := w.whole()
	if err != nil {
		return nil, err
	}
	whole.turn.Lock()
	defer whole.turn.Unlock()
	if whole.index == nil {
		whole.join()
	}
	return whole.found(kind, ref{r.side, int32(w.item(r).Pos - w.From.From[r.side] - 1)})
}
