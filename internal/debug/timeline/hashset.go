package timeline

import (
	"iter"
	"math/bits"
)

// hashSet holds hashes. They lie in about their order, so that to add one set to another is one walk through memory.
// A map, with millions of keys, misses the processor's cache for each.
type hashSet struct {
	slots   []uint64 // zero is a free one
	len     int
	hasZero bool
}

// grow makes room for some more hashes.
func (s *hashSet) grow(more int) {
	if 3*(s.len+more) < 2*len(s.slots) {
		return
	}
	old := *s
	*s = hashSet{slots: make([]uint64, 3*(s.len+more)+64)}
	for hash := range old.all() {
		s.add(hash)
	}
}

// add reports whether a hash is new. There must be room for it.
func (s *hashSet) add(hash uint64) (added bool) {
	if hash == 0 {
		added, s.hasZero = !s.hasZero, true
		return added
	}
	i, _ := bits.Mul64(hash, uint64(len(s.slots)))
	for s.slots[i] != hash {
		if s.slots[i] == 0 {
			s.slots[i] = hash
			s.len++
			return true
		}
		i++
		if i == uint64(len(s.slots)) {
			i = 0
		}
	}
	return false
}

func (s *hashSet) all() iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		if s.hasZero && !yield(0) {
			return
		}
		for _, hash := range s.slots {
			if hash != 0 && !yield(hash) {
				return
			}
		}
	}
}
