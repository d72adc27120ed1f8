package timeline

import (
	"math/bits"
	"slices"
	"sort"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
)

// KeyFilter is a Bloom filter of the xxh3 hashes of some keys. It takes a byte for each, and one in thirty others for one of them.
type KeyFilter []uint64

// NewKeyFilter returns one with room for some keys.
func NewKeyFilter(keys int) KeyFilter { return make(KeyFilter, keys/8+1) }

// Add takes a key's hash.
func (f KeyFilter) Add(hash uint64) {
	word, mask := f.place(hash)
	f[word] |= mask
}

func (f KeyFilter) mayHave(hash uint64) bool {
	word, mask := f.place(hash)
	return f[word]&mask == mask
}

// place puts all of a key's bits in one word, so that it costs one miss of the cache.
func (f KeyFilter) place(hash uint64) (word, mask uint64) {
	word, _ = bits.Mul64(hash, uint64(len(f)))
	return word, 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63)
}

type keyNote struct {
	history.Interval
	keys KeyFilter
}

// NoteKeys says that some records bear on no key outside a filter. A search then passes over them, where the room has no index.
// Of notes that overlap, the first stands.
func (l *Log) NoteKeys(records history.Interval, keys KeyFilter) {
	l.Room.mu.Lock()
	defer l.Room.mu.Unlock()
	i := sort.Search(len(l.keyNotes), func(i int) bool { return l.keyNotes[i].To >= records.From })
	if overlaps := i < len(l.keyNotes) && l.keyNotes[i].From <= records.To; !overlaps && records.From <= records.To {
		l.keyNotes = slices.Insert(l.keyNotes, i, keyNote{records, keys})
	}
}

// lastNoted is lastBearingOn, by the log's notes.
func (l *Log) lastNoted(keys []string, from, to history.Pos) history.Interval {
	hashes := make([]uint64, len(keys))
	for i, key := range keys {
		hashes[i] = xxh3.HashString(key)
	}
	l.Room.mu.Lock()
	defer l.Room.mu.Unlock()
	begun := sort.Search(len(l.keyNotes), func(i int) bool { return l.keyNotes[i].From > to })
	for _, note := range slices.Backward(l.keyNotes[:begun]) {
		switch {
		case to < from:
			return history.Interval{}
		case note.To < to:
			return history.Interval{From: max(from, note.To+1), To: to}
		case slices.ContainsFunc(hashes, note.keys.mayHave):
			return history.Interval{From: max(from, note.From), To: to}
		}
		to = note.From - 1
	}
	if to < from {
		return history.Interval{}
	}
	return history.Interval{From: from, To: to}
}
