package store

import "testing"

func TestBuffersAreLargeEnoughAndWasteLittle(t *testing.T) {
	for size := 0; size < 2*draftBytes; size += 1 + size/50 {
		b := newBuffer(size)
		if len(b) != 0 || cap(b) < size || cap(b) > max(size*3/2, smallestBuffer) {
			t.Fatalf("a buffer for %d bytes has length %d and capacity %d", size, len(b), cap(b))
		}
		freeBuffer(b)
	}
}
