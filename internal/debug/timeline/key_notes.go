package timeline

import (
	"math/bits"
	"slices"
	"sort"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
)

// KeyFilter is a Bloom filter of the xxh3 hashes of some keys. It takes 12 bits for each, and under one in a hundred others for one of them.
type KeyFilter [][2]uint64

// NewKeyFilter returns one with room for some keys.
func NewKeyFilter(keys int) KeyFilter { return make(KeyFilter, keys*12/128+1) }

// Add takes a key's hash.
func (f KeyFilter) Add(hash uint64) {
	words, masks := f.place(hash)
	words[0], words[1] = words[0]|masks[0], words[1]|masks[1]
}

func (f KeyFilter) mayHave(hash uint64) bool {
	words, masks := f.place(hash)
	return [2]uint64{words[0] & masks[0], words[1] & masks[1]} == masks
}

// place puts all of a key's bits in two words side by side, so that it costs one miss of the cache.
func (f KeyFilter) place(hash uint64) (words *[2]uint64, masks [2]uint64) {
	threeBits := func(h uint64) uint64 { return 1<<(h&63) | 1<<(h>>6&63) | 1<<(h>>12&63) }
	index, _ := bits.Mul64(hash, uint64(len(f)))
	return &f[index], [2]uint64{threeBits(hash), threeBits(hash >> 18)}
}

type keyNote struct {
	history.Interval
	keys KeyFilter
}

// NoteKeys says that some records bear on no key outside a filter. A search then passes over them, where the room has no index.
// Where notes overlap, the first stands.
func (l *Log) NoteKeys(records history.Interval, keys KeyFilter) {
	l.Room.mu.Lock()
	defer l.Room.mu.Unlock()
	i := sort.Search(len(l.keyNotes), func(i int) bool { return l.keyNotes[i].To >= records.From })
	for ; records.From <= records.To; i++ {
		unnoted := records
		if i < len(l.keyNotes) {
			unnoted.To = min(unnoted.To, l.keyNotes[i].From-1)
		}
		if unnoted.From <= unnoted.To {
			l.keyNotes = slices.Insert(l.keyNotes, i, keyNote{unnoted, keys})
		}
		records.From = l.keyNotes[i].To + 1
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
