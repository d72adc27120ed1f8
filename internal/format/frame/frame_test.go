package frame

import (
	"bytes"
	"slices"
	"testing"
)

// file returns frames tagged with their number, and where each ends.
func file(payloads ...[]byte) (b []byte, ends []int) {
	for i, payload := range payloads {
		start := len(b)
		b = append(Begin(b), payload...)
		Seal(b[start:], int64(start), uint64(i))
		ends = append(ends, len(b))
	}
	return b, ends
}

func tags(t *testing.T, b []byte) (tags []uint64) {
	for f, err := range Scan(bytes.NewReader(b), 0, int64(len(b))) {
		again, readErr := Read(bytes.NewReader(b), f.Offset, len(f.Payload))
		if err != nil || readErr != nil || !bytes.Equal(again.Payload, f.Payload) {
			t.Fatal(err, readErr)
		}
		tags = append(tags, f.Tag)
	}
	return tags
}

func TestDamageCostsOnlyItsFrame(t *testing.T) {
	quoted, _ := file([]byte("inner"))
	b, ends := file([]byte("one"), quoted, nil, []byte(magic+magic))
	all := []uint64{0, 1, 2, 3}
	for at := range b {
		hit, _ := slices.BinarySearch(ends, at+1)
		flipped := slices.Clone(b)
		flipped[at] ^= 0x40
		if got := tags(t, flipped); !slices.Equal(got, slices.Concat(all[:hit], all[hit+1:])) {
			t.Fatalf("a flip at %d leaves %v", at, got)
		}
		if got := tags(t, b[:at]); !slices.Equal(got, all[:hit]) {
			t.Fatalf("a cut at %d leaves %v", at, got)
		}
	}
}

func TestScanFindsAHeadAcrossItsWindows(t *testing.T) {
	for size := readAhead - HeadSize; size < readAhead+HeadSize; size++ {
		b, _ := file(make([]byte, size), nil)
		if b[0] ^= 1; !slices.Equal(tags(t, b), []uint64{1}) {
			t.Fatalf("the frame after %d bad bytes is lost", size)
		}
	}
}

func FuzzScan(f *testing.F) {
	b, _ := file([]byte("one"), []byte("two"))
	f.Add(b)
	f.Fuzz(func(t *testing.T, b []byte) { tags(t, b) })
}
