package lookup

import (
	"slices"
	"testing"
)

func FuzzRowsAreInOrderAndReadBack(f *testing.F) {
	f.Add(row{0, 1, longestStep + 1, 3*longestStep + 1, 1 << 20}.encode())
	f.Add([]byte{1})
	f.Fuzz(func(t *testing.T, stored []byte) {
		r, err := decodeRow(stored)
		if err != nil {
			return
		}
		again, err := decodeRow(r.encode())
		if err != nil || !slices.Equal(again, r) || !slices.IsSorted(r) {
			t.Errorf("%v reads back as %v, %v", r, again, err)
		}
	})
}

func FuzzValuesReadBack(f *testing.F) {
	f.Add(values{{1, 2, 3}, {1 << 63, 0, 1 << 40}}.encode())
	f.Add([]byte{1})
	f.Fuzz(func(t *testing.T, stored []byte) {
		read, err := decodeValues(stored)
		if err != nil {
			return
		}
		again, err := decodeValues(read.encode())
		if err != nil || !slices.Equal(again, read) {
			t.Errorf("%v reads back as %v, %v", read, again, err)
		}
	})
}
