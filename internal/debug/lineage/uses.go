package lineage

import (
	"sort"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
)

// states reports whether a record says what a key held after it. In a log of
// whole records only the product's own hashes count.
func states(e *timeline.Entry, key string, whole bool) bool {
	if e.Kind == history.Event || e.Whole() {
		return e.Change(key) != nil
	}
	return e.Extra.Listed && !whole
}

// use is a record that says what a key held after it. The zero value is none.
type use struct {
	pos  history.Pos
	left uint64 // from Hash
}

// indexCost is how many records a search reads in the time that it takes to index one.
const indexCost = 4

// lastUse returns a life's last use of a key in a range.
//
// Many long searches cost more than one index. So each earns the forest the records that it reads, or would have, and those pay for
// indexes, of any life and only as far as it is asked about. Where searches are common, an index then keeps up with the
// pass, and takes its records from the cache.
func (f *Forest) lastUse(life *Life, key string, from, through history.Pos) (use, error) {
	if from > through {
		return use{}, nil
	}
	whole := false
	if key == history.WholeKey { // a keyed state may have a key of that name
		var err error
		if whole, err = life.Whole(); err != nil {
			return use{}, err
		}
	}
	index := &life.uses
	index.next = max(index.next, life.FirstRecord())
	if cost := indexCost * (through + 1 - min(index.next, through+1)); f.searched > cost+costlyRecall {
		f.searched -= cost
		if err := index.extend(life.Log, through); err != nil {
			return use{}, err
		}
	}
	for e, err := range life.Log.BackwardFor(max(from, index.next), through, func() ([]string, history.Pos) { return []string{key}, 0 }) {
		if f.searched++; err != nil {
			return use{}, err
		} else if states(e, key, whole) {
			return use{e.Pos, Hash(key, After(e, key))}, nil
		}
	}
	end := min(index.next, through+1)
	last := index.last(key, end-1, whole)
	spared := end - min(max(last.pos, from), end)
	if f.searched += min(spared, costlyRecall); last.pos < from { // past that, a search would have passed over most blocks
		return use{}, nil
	}
	return last, nil
}

// useIndex has a life's first records that state each key, with what they left. So an answer takes no read.
type useIndex struct {
	next     history.Pos // the first that it lacks
	keys     map[string]*[]use
	listings []listing
}

// listing is a record that states all keys.
type listing struct {
	pos    history.Pos
	values map[string]uint64
}

func (x *useIndex) extend(log *timeline.Log, through history.Pos) error {
	if x.keys == nil {
		x.keys = map[string]*[]use{}
	}
	for e, err := range log.Scan(x.next, through) {
		if err != nil {
			return err
		}
		x.add(e)
		x.next = e.Pos + 1
	}
	return nil
}

func (x *useIndex) add(e *timeline.Entry) {
	if e.Kind != history.Event && !e.Whole() {
		if e.Extra.Listed {
			values := make(map[string]uint64, len(e.Changes))
			for _, c := range e.Changes {
				values[strings.Clone(c.Key)] = Hash(c.Key, c.After)
			}
			x.listings = append(x.listings, listing{e.Pos, values})
		}
		return
	}
	for _, c := range e.Changes {
		uses := x.keys[c.Key]
		if uses == nil {
			uses = new([]use)
			x.keys[strings.Clone(c.Key)] = uses
		}
		*uses = append(*uses, use{e.Pos, Hash(c.Key, c.After)})
	}
}

// last returns a key's last use through a position. In a log of whole records no listing counts.
func (x *useIndex) last(key string, through history.Pos, whole bool) (last use) {
	if uses := x.keys[key]; uses != nil {
		if n := sort.Search(len(*uses), func(i int) bool { return (*uses)[i].pos > through }); n > 0 {
			last = (*uses)[n-1]
		}
	}
	n := sort.Search(len(x.listings), func(i int) bool { return x.listings[i].pos > through })
	if n > 0 && !whole && x.listings[n-1].pos > last.pos {
		return use{x.listings[n-1].pos, x.listings[n-1].values[key]}
	}
	return last
}
