package block

import (
	"hash/maphash"
	"math/bits"
	"slices"
)

// table finds numbers by hash, and leaves it to the caller to compare what they
// stand for. Unlike a map it is cleared in time that depends on its next use,
// not its largest, which matters when small blocks follow a large one.
type table struct {
	cells []uint64 // hash<<32 | number+1, by linear probing
	used  int
}

var seed = maphash.MakeSeed()

func hashText(text string) uint32 { return uint32(maphash.String(seed, text)) }

func (t *table) reset(expected int) {
	size := 2 << bits.Len(uint(expected)|7)
	t.cells, t.used = slices.Grow(t.cells[:0], size)[:size], 0
	clear(t.cells)
}

// find returns the number with this hash that matches, or -1.
func (t *table) find(hash uint32, matches func(number int) bool) int {
	for i, mask := hash, uint32(len(t.cells)-1); t.cells[i&mask] != 0; i++ {
		if cell := t.cells[i&mask]; uint32(cell>>32) == hash && matches(int(uint32(cell))-1) {
			return int(uint32(cell)) - 1
		}
	}
	return -1
}

func (t *table) add(hash uint32, number int) {
	if t.used++; 2*t.used > len(t.cells) {
		old := t.cells
		t.cells = make([]uint64, 2*len(old))
		for _, cell := range old {
			if cell != 0 {
				t.place(cell)
			}
		}
	}
	t.place(uint64(hash)<<32 | uint64(number+1))
}

func (t *table) place(cell uint64) {
	i, mask := uint32(cell>>32), uint32(len(t.cells)-1)
	for t.cells[i&mask] != 0 {
		i++
	}
	t.cells[i&mask] = cell
}
