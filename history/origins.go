package history

import (
	"hash/maphash"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"unsafe"

	"example.com/splitpoint/internal/format/field"
)

// Origins numbers a room's origins, so that a cut can be a plain slice. Only
// cuts and dots from the same Origins can be used together. The zero value is
// ready, and safe for concurrent use.
//
// A recorder has one for each log. So it is three flat arrays, which are smaller
// than a map of strings and give the collector nothing to follow.
type Origins struct {
	mu    sync.RWMutex
	slots []uint32 // 1 plus a number, or 0; open addressing, a power of two of them, at most half used
	ends  []int    // where each name ends
	names []byte   // never written over

	sorted atomic.Pointer[[]uint32] // the first numbers in the order of their names, if they are many
}

// Dot is an ID whose origin is a number in some Origins.
type Dot struct {
	Origin uint32
	Seq    uint64
}

// Dot numbers an id.
func (o *Origins) Dot(id ID) Dot {
	var next uint32
	o.mu.RLock()
	if len(o.slots) > 0 {
		next = *o.slot(id.Origin)
	}
	o.mu.RUnlock()
	if next == 0 {
		o.mu.Lock()
		defer o.mu.Unlock()
		next = o.add(id.Origin)
	}
	return Dot{Origin: next - 1, Seq: id.Seq}
}

// Many lends use a Dot that takes the lock once for all its ids. Use must call no other method of the table.
func (o *Origins) Many(use func(dot func(ID) Dot)) {
	o.mu.RLock()
	unlock, adding := o.mu.RUnlock, false
	defer func() { unlock() }()
	use(func(id ID) Dot {
		if len(o.slots) > 0 {
			if next := *o.slot(id.Origin); next != 0 {
				return Dot{Origin: next - 1, Seq: id.Seq}
			}
		}
		if !adding {
			o.mu.RUnlock()
			o.mu.Lock()
			unlock, adding = o.mu.Unlock, true
		}
		return Dot{Origin: o.add(id.Origin) - 1, Seq: id.Seq}
	})
}

// ID is the inverse of Dot.
func (o *Origins) ID(dot Dot) ID {
	o.mu.RLock()
	defer o.mu.RUnlock()
	return ID{Origin: o.name(dot.Origin), Seq: dot.Seq}
}

// manyOrigins is how many are worth keeping in order.
const manyOrigins = 256

// inOrder returns the first n numbers, and maybe more, in the order of their names. The caller must not change them.
func (o *Origins) inOrder(n int) []uint32 {
	kept := o.sorted.Load()
	covers := kept != nil && n <= len(*kept)
	if covers && len(*kept) <= 16*n {
		return *kept
	}
	numbers := make([]uint32, n)
	for i := range numbers {
		numbers[i] = uint32(i)
	}
	o.mu.RLock()
	defer o.mu.RUnlock()
	slices.SortFunc(numbers, func(x, y uint32) int { return strings.Compare(o.name(x), o.name(y)) })
	if n >= manyOrigins && !covers {
		sorted := numbers
		o.sorted.Store(&sorted)
	}
	return numbers
}

func (o *Origins) appendNames(b []byte, numbers []uint32) []byte {
	o.mu.RLock()
	defer o.mu.RUnlock()
	for _, number := range numbers {
		b = field.Text(b, o.name(number))
	}
	return b
}

func (o *Origins) nameBytes() int {
	o.mu.RLock()
	defer o.mu.RUnlock()
	return len(o.names)
}

func (o *Origins) name(number uint32) string {
	name := o.names[:o.ends[number]]
	if number > 0 {
		name = name[o.ends[number-1]:]
	}
	return unsafe.String(unsafe.SliceData(name), len(name))
}

// originSeed is secret, as a map's is: clients may name origins, and could make them all collide.
var originSeed = maphash.MakeSeed()

// slot returns the slot that holds a name, or the free one where it belongs.
func (o *Origins) slot(name string) *uint32 {
	for i := maphash.String(originSeed, name); ; i++ {
		if slot := &o.slots[i&uint64(len(o.slots)-1)]; *slot == 0 || o.name(*slot-1) == name {
			return slot
		}
	}
}

func (o *Origins) add(name string) uint32 {
	if 2*len(o.ends) >= len(o.slots) {
		o.slots = make([]uint32, max(16, 2*len(o.slots)))
		for number := range uint32(len(o.ends)) {
			*o.slot(o.name(number)) = number + 1
		}
	}
	slot := o.slot(name)
	if *slot == 0 {
		o.names = append(o.names, name...)
		o.ends = append(o.ends, len(o.names))
		*slot = uint32(len(o.ends))
	}
	return *slot
}
