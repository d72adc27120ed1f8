package pass

import (
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"
)

// A round looks each step up three times, on one core. With Go's maps that was a third of it.

func mix(h, x uint64) uint64 {
	h = (h ^ x) * 0x9e3779b97f4a7c15
	return h ^ h>>32
}

// cleared returns an empty table with more than some number of slots, and a power of two.
func cleared[T any](slots []T, entries int) []T {
	size := 1 << bits.Len(uint(entries+entries/4))
	slots = slices.Grow(slots[:0], size)[:size]
	clear(slots)
	return slots
}

// index numbers pairs of words from zero, as they come.
type index struct {
	slots []int32 // one more than a number
	pairs [][2]uint64
}

func (x *index) reset(expected int) { x.slots, x.pairs = cleared(x.slots, 2*expected+2), x.pairs[:0] }

func (x *index) number(a, b uint64) int32 {
	slot := x.find([2]uint64{a, b})
	if *slot != 0 {
		return *slot - 1
	}
	x.pairs = append(x.pairs, [2]uint64{a, b})
	if *slot = int32(len(x.pairs)); 2*len(x.pairs) > len(x.slots) {
		x.slots = cleared(x.slots, 4*len(x.pairs))
		for i, pair := range x.pairs {
			*x.find(pair) = int32(i) + 1
		}
	}
	return int32(len(x.pairs)) - 1
}

func (x *index) find(pair [2]uint64) *int32 {
	for i := mix(mix(1, pair[0]), pair[1]); ; i++ {
		if slot := &x.slots[i&uint64(len(x.slots)-1)]; *slot == 0 || x.pairs[*slot-1] == pair {
			return slot
		}
	}
}

// nameOf returns what stands for a key in an index.
func nameOf(key string) [2]uint64 {
	hash := xxh3.HashString128(key)
	return [2]uint64{hash.Hi, hash.Lo}
}

// agreement says whether a hash has come with two values.
type agreement [][2]uint64

func (a agreement) put(hash, value uint64) (known, differs bool) {
	hash |= 1
	for i := hash >> 1; ; i++ {
		if slot := &a[i&uint64(len(a)-1)]; slot[0] == 0 {
			*slot = [2]uint64{hash, value}
			return false, false
		} else if slot[0] == hash {
			return true, slot[1] != value
		}
	}
}
