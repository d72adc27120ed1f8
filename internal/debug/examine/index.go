package examine

import "math/bits"

// index finds the items of a list by their hashes. A window needs one of its
// events and one of its keys, and Go's maps took a sixth of its time.
type index []int32 // 1 plus a place in the list, or 0; open addressing, at most half used

// reset empties the index, and makes room for so many items.
func (x *index) reset(items int) index { return zeroed(x, 2<<bits.Len(uint(max(items, 1)-1))) }

// cell returns the cell of the item that matches, or the empty one where it belongs.
func (x index) cell(hash uint64, matches func(place int32) bool) *int32 {
	for ; ; hash++ {
		if cell := &x[hash&uint64(len(x)-1)]; *cell == 0 || matches(*cell-1) {
			return cell
		}
	}
}
