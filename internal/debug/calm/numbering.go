package calm

import "math/bits"

// numbering gives hashes the numbers from zero, in the order that they come. It is made anew for each
// block, and unlike a map's, the cost of that follows this block's size and not the largest one's.
type numbering struct {
	slots  []int32 // 1 plus a number, or 0; open addressing, at most half used
	hashes []uint64
}

// reset makes room for so many hashes.
func (n *numbering) reset(most int) {
	n.slots, n.hashes = cleared(n.slots, 2<<bits.Len(uint(most))), n.hashes[:0]
}

// makeRoom does so for one more hash than it has.
func (n *numbering) makeRoom() {
	if hashes := n.hashes; 2*len(hashes) >= len(n.slots) {
		n.reset(2 * len(hashes))
		for _, hash := range hashes {
			n.number(hash)
		}
	}
}

func (n *numbering) slot(hash uint64) *int32 {
	for i, mask := hash, uint64(len(n.slots)-1); ; i++ {
		if slot := &n.slots[i&mask]; *slot == 0 || n.hashes[*slot-1] == hash {
			return slot
		}
	}
}

func (n *numbering) find(hash uint64) (number int32, found bool) {
	slot := *n.slot(hash)
	return slot - 1, slot != 0
}

// number adds a hash if it is new.
func (n *numbering) number(hash uint64) int32 {
	slot := n.slot(hash)
	if *slot == 0 {
		n.hashes = append(n.hashes, hash)
		*slot = int32(len(n.hashes))
	}
	return *slot - 1
}
