package sim

import (
	"iter"
	"slices"
	"unsafe"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
)

// state is a replica's keys. With 60,000 rooms, or millions of keys, the
// generator's time goes to cache misses. A look-up here costs two, and one in a
// map of strings six.
type state struct {
	slots []cell // open addressing; a power of two of them, or none
	used  int
}

// cell is one key and its value.
type cell struct {
	text    []byte // the key, and then the value
	keySize uint32 // zero in a free slot
	hash    uint32
	touched history.Pos
	damage  *damage // nil while the value is what it should be
}

// key is valid for good, since a cell's key is never written over.
func (c *cell) key() string { return unsafe.String(&c.text[0], c.keySize) }

func (c *cell) value() []byte { return c.text[c.keySize:] }

func (c *cell) set(value []byte) {
	if size := int(c.keySize) + len(value); size > cap(c.text) || cap(c.text) > 4*size+256 {
		c.text = append(make([]byte, 0, size+16), c.key()...)
	}
	c.text = append(c.text[:c.keySize], value...)
}

// reserve makes room for n more keys. Only it moves cells.
func (s *state) reserve(n int) {
	for 4*(s.used+n) > 3*len(s.slots) {
		grown := state{slots: make([]cell, max(8, 2*len(s.slots))), used: s.used}
		for c := range s.all() {
			*grown.slot(c.hash, func(*cell) bool { return false }) = *c
		}
		*s = grown
	}
}

// cell finds a key, or adds it in reserved room.
func (s *state) cell(key []byte) *cell {
	const usualValue = 72
	hash := uint32(xxh3.Hash(key))
	c := s.slot(hash, func(c *cell) bool { return c.key() == string(key) })
	if c.keySize == 0 {
		*c = cell{text: append(make([]byte, 0, len(key)+usualValue), key...), keySize: uint32(len(key)), hash: hash}
		s.used++
	}
	return c
}

// slot returns the cell that holds a key, or the free one where it belongs.
func (s *state) slot(hash uint32, same func(*cell) bool) *cell {
	for i := int(hash); ; i++ {
		if c := &s.slots[i&(len(s.slots)-1)]; c.keySize == 0 || c.hash == hash && same(c) {
			return c
		}
	}
}

func (s *state) all() iter.Seq[*cell] {
	return func(yield func(*cell) bool) {
		for i := range s.slots {
			if s.slots[i].keySize > 0 && !yield(&s.slots[i]) {
				return
			}
		}
	}
}

// clone copies the values, and what they should be.
func (s *state) clone() state {
	clone := state{slots: slices.Clone(s.slots), used: s.used}
	for c := range clone.all() {
		c.text, c.touched, c.damage = slices.Clone(c.text), 0, c.damage.clone()
	}
	return clone
}

// warm loads the keys that some steps will need. Here the cache misses overlap,
// where the steps would wait for them one by one.
func (r *replica) warm(steps []step) {
	slots, name := r.state.slots, make([]byte, 0, 16)
	places := make([]int, 0, 128)
	for i := range steps {
		if steps[i].replica == r.index && len(slots) > 0 {
			places = append(places, int(uint32(xxh3.Hash(appendKey(name, int(steps[i].event.key))))))
		}
	}
	for _, place := range places {
		r.warmed += byte(slots[place&(len(slots)-1)].hash + slots[(place+1)&(len(slots)-1)].hash)
	}
	for _, place := range places {
		if c := r.state.slot(uint32(place), func(*cell) bool { return true }); c.keySize > 0 {
			r.warmed += c.text[0] + c.text[len(c.text)-1]
		}
	}
}
