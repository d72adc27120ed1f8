package lookup

import (
	"slices"
	"testing"

	"example.com/splitpoint/history"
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

// A decoder that loses some of each value would pass FuzzValuesReadBack, which sees only what it gives.
func FuzzValuesAreReadAsWritten(f *testing.F) {
	f.Add(uint64(1<<63), uint64(1<<62+5), uint64(1<<40))
	f.Fuzz(func(t *testing.T, key, hash, pos uint64) {
		written := values{{Term(key), hash, history.Pos(pos)}, {1, 2, 3}}
		read, err := decodeValues(written.encode())
		if err != nil || !slices.Equal(read, written) {
			t.Errorf("%v reads back as %v, %v", written, read, err)
		}
		stored := written[:1].encode()
		for size := 1; size < len(stored); size++ {
			if _, err := decodeValues(stored[:size]); err == nil {
				t.Errorf("%x is cut short, and was read", stored[:size])
			}
		}
	})
}
