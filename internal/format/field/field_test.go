package field

import (
	"encoding/binary"
	"testing"
)

func FuzzAVarintIsReadAsTheLibraryReadsIt(f *testing.F) {
	for shift := range 64 {
		for _, n := range []uint64{1 << shift, 1<<shift - 1, 0x9e3779b97f4a7c15 >> shift} {
			f.Add(Uints(nil, n))
			f.Add(Uints(nil, n, ^n, 5))
		}
	}
	f.Add([]byte("\x80\x80\x00 is longer than it need be"))
	f.Fuzz(func(t *testing.T, b []byte) {
		want, size := binary.Uvarint(b)
		in := NewReader(b)
		if got := in.Uint(); got != want || in.Failed() != (size <= 0) || size > 0 && len(in.Rest()) != len(b)-size {
			t.Fatalf("%x: %d with %d bytes left; want %d in %d bytes", b, got, len(in.Rest()), want, size)
		}
	})
}
