package examine

import (
	"errors"
	"slices"

	"github.com/klauspost/compress/s2"
	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/field"
)

// ErrTooWide says that a window takes more memory than Stretch.MaxRecords allows.
var ErrTooWide = errors.New("the replicas were apart for more events than there is memory to compare")

const (
	shardCount = 256
	// keyless is the shard of checks, and of events that touch no key.
	keyless    = 0
	frameBytes = 32 << 10
	// stowedPerLoaded is about how many stowed records take the memory of one that is not.
	stowedPerLoaded = 4
)

// stowage holds the records of a wide window, compressed, in shards by key.
// Their items stay in the queues, with no Entry.
type stowage struct {
	shards [2][shardCount]shard
	count  [2]int            // of each queue, from its front
	tied   [shardCount]uint8 // to a lower shard or itself, by records that have keys in both
}

// shard is records in order: each one's index in the queue, and its content.
type shard struct {
	frames  [][]byte
	loose   []byte
	records int
}

// shardSet is indexed by shard.
type shardSet [shardCount]bool

func newStowage() *stowage {
	s := new(stowage)
	for i := range s.tied {
		s.tied[i] = uint8(i)
	}
	return s
}

func shardOf(key string) uint8 { return uint8(1 + xxh3.HashString(key)%(shardCount-1)) }

// group names the shards that must be examined together, by the lowest.
func (s *stowage) group(shard uint8) uint8 {
	for s.tied[shard] != shard {
		shard = s.tied[shard]
	}
	return shard
}

func (s *stowage) tie(a, b uint8) {
	a, b = s.group(a), s.group(b)
	s.tied[max(a, b)] = min(a, b)
}

// relieve stows the queues' new records, once the window is wide.
func (a *aligner) relieve() error {
	if a.scouting {
		for i := range a.sides {
			if queue := a.sides[i].queue; len(queue) > 0 {
				queue[len(queue)-1].Entry = nil
			}
		}
		return nil
	}
	held, most := len(a.sides[0].queue)+len(a.sides[1].queue), a.most
	if a.stowed == nil && held > int(a.Window*a.Window/2) {
		if a.stowed = newStowage(); a.widen != nil {
			if err := a.widen(); err != nil {
				return err
			}
		}
	}
	if a.stowed != nil {
		a.content = a.stowed.take(1, a.sides[1].queue, a.stowed.take(0, a.sides[0].queue, a.content))
		most *= stowedPerLoaded
	}
	if most > 0 && held > most {
		return ErrTooWide
	}
	return nil
}

// take stows the items at the end of a queue. It returns its scratch space.
func (s *stowage) take(side int, queue []item, content []byte) []byte {
	for ; s.count[side] < len(queue); s.count[side]++ {
		it := &queue[s.count[side]]
		home := uint8(keyless)
		for i := 0; it.role != check && i < len(it.Changes); i++ {
			if shard := shardOf(it.Changes[i].Key); i == 0 {
				home = shard
			} else {
				s.tie(home, shard)
			}
		}
		timeless := *it.Record
		timeless.Stamped = true
		content, it.Entry, it.mate = timeless.AppendContent(content[:0]), nil, int32(home)
		shard := &s.shards[side][home]
		shard.records++
		if shard.loose = field.Text(field.Uints(shard.loose, uint64(s.count[side])), content); len(shard.loose) >= frameBytes {
			content = s2.Encode(content[:cap(content)], shard.loose)
			shard.frames, shard.loose = append(shard.frames, slices.Clone(content)), shard.loose[:0]
		}
	}
	return content
}

// restock reads the records again that a stowed window has left in the queues.
func (a *aligner) restock() error {
	var left [2][]item
	for i := range a.sides {
		left[i], a.sides[i].queue = a.sides[i].queue, a.sides[i].queue[:0]
	}
	for i := range a.sides {
		first := a.at.From[i] + 1
		for e, err := range a.Lives[i].Log.Scan(first, a.at.From[i]+history.Pos(len(left[i]))) {
			if err != nil {
				return err
			}
			left[i][e.Pos-first].Entry, a.sides[i].queue = e, left[i][:e.Pos-first+1]
			if err := a.relieve(); err != nil {
				return err
			}
		}
	}
	return nil
}

// load returns a stowed window's items in some shards, with their entries.
func (w *window) load(shards *shardSet) (items [2][]item, err error) {
	var counts [2]int
	for side := range items {
		for shard, wanted := range shards {
			if wanted {
				counts[side] += w.stowed.shards[side][shard].records
			}
		}
	}
	if w.MaxRecords > 0 && counts[0]+counts[1] > w.MaxRecords {
		return items, ErrTooWide
	}
	for side := range items {
		items[side] = make([]item, 0, counts[side])
		for shard, wanted := range shards {
			if wanted {
				if items[side], err = w.unpack(items[side], side, &w.stowed.shards[side][shard]); err != nil {
					return items, err
				}
			}
		}
		slices.SortFunc(items[side], func(x, y item) int { return int(x.Pos) - int(y.Pos) })
	}
	return items, nil
}

func (w *window) unpack(items []item, side int, s *shard) (_ []item, err error) {
	log, records, entries := w.Lives[side].Log, make([]history.Record, s.records), make([]timeline.Entry, s.records)
	for i, n := 0, 0; i <= len(s.frames); i++ {
		plain := s.loose
		if i < len(s.frames) {
			if plain, err = s2.Decode(nil, s.frames[i]); err != nil {
				return nil, err
			}
		}
		for in := field.NewReader(plain); !in.Done(); n++ {
			index, r, e := in.Uint(), &records[n], &entries[n]
			if err := r.ReadContent(in.Bytes()); err != nil {
				return nil, err
			}
			it := w.stowedItems[side][index]
			r.Pos, it.Entry, e.Record, e.Log, e.Dot = w.From.From[side]+1+history.Pos(index), e, r, log, it.Dot
			for _, parent := range r.Parents {
				e.ParentDots = append(e.ParentDots, log.Room.Origins.Dot(parent))
			}
			items = append(items, it)
		}
	}
	return items, nil
}
