package protocol

import (
	"encoding/binary"
	"math"
)

// The first byte of a CBOR item has its kind in the top three bits, and in the others its argument or the width of that.
const (
	kindUint, kindNegative, kindBytes, kindText, kindArray = 0 << 5, 1 << 5, 2 << 5, 3 << 5, 4 << 5
	kindMask                                               = 7 << 5

	wide8, wide16, wide32, wide64 = 24, 25, 26, 27

	itemFalse, itemTrue, itemNull = 0xf4, 0xf5, 0xf6
)

// items is CBOR that is being written, byte for byte as the library would.
type items []byte

func (b items) head(kind byte, n uint64) items {
	switch {
	case n < wide8:
		return append(b, kind|byte(n))
	case n <= math.MaxUint8:
		return append(b, kind|wide8, byte(n))
	case n <= math.MaxUint16:
		return binary.BigEndian.AppendUint16(append(b, kind|wide16), uint16(n))
	case n <= math.MaxUint32:
		return binary.BigEndian.AppendUint32(append(b, kind|wide32), uint32(n))
	}
	return binary.BigEndian.AppendUint64(append(b, kind|wide64), n)
}

func (b items) array(n int) items    { return b.head(kindArray, uint64(n)) }
func (b items) uint(n uint64) items  { return b.head(kindUint, n) }
func (b items) bytes(s []byte) items { return append(b.head(kindBytes, uint64(len(s))), s...) }
func (b items) text(s string) items  { return append(b.head(kindText, uint64(len(s))), s...) }

func (b items) int(n int64) items {
	if n < 0 {
		return b.head(kindNegative, uint64(^n))
	}
	return b.uint(uint64(n))
}

func (b items) bool(v bool) items {
	if v {
		return append(b, itemTrue)
	}
	return append(b, itemFalse)
}

func appendList[T any](b items, list []T, appendOne func(*T, items) items) items {
	if list == nil {
		return append(b, itemNull)
	}
	b = b.array(len(list))
	for i := range list {
		b = appendOne(&list[i], b)
	}
	return b
}

// itemReader reads what items wrote. At anything else it gives up, and yields zeros from then on.
type itemReader struct {
	rest   []byte
	gaveUp bool
}

func (r *itemReader) giveUp() { r.rest, r.gaveUp = nil, true }

// readAll reports whether it has understood every byte.
func (r *itemReader) readAll() bool { return !r.gaveUp && len(r.rest) == 0 }

func (r *itemReader) take(n uint64) (taken []byte) {
	if n > uint64(len(r.rest)) {
		r.giveUp()
		return nil
	}
	taken, r.rest = r.rest[:n], r.rest[n:]
	return taken
}

// skip passes the next item if it is this one byte.
func (r *itemReader) skip(item byte) bool {
	found := len(r.rest) > 0 && r.rest[0] == item
	if found {
		r.rest = r.rest[1:]
	}
	return found
}

func (r *itemReader) head(kind byte) (n uint64) {
	if len(r.rest) == 0 || r.rest[0]-kind > wide64 {
		r.giveUp()
		return 0
	}
	argument := r.rest[0] - kind
	r.rest = r.rest[1:]
	if argument < wide8 {
		return uint64(argument)
	}
	for _, digit := range r.take(1 << (argument - wide8)) {
		n = n<<8 | uint64(digit)
	}
	return n
}

// expect reads the head of an item whose length is fixed.
func (r *itemReader) expect(kind byte, length int) {
	if r.head(kind) != uint64(length) {
		r.giveUp()
	}
}

func (r *itemReader) array(n int)  { r.expect(kindArray, n) }
func (r *itemReader) uint() uint64 { return r.head(kindUint) }
func (r *itemReader) text() string { return string(r.take(r.head(kindText))) }

func (r *itemReader) bytes(into []byte) {
	r.expect(kindBytes, len(into))
	copy(into, r.take(uint64(len(into))))
}

func (r *itemReader) int() int64 {
	kind, flip := byte(kindUint), int64(0)
	if len(r.rest) > 0 && r.rest[0]&kindMask == kindNegative {
		kind, flip = kindNegative, -1
	}
	n := r.head(kind)
	if n > math.MaxInt64 {
		r.giveUp()
	}
	return int64(n) ^ flip
}

func (r *itemReader) bool() bool {
	isTrue := r.skip(itemTrue)
	if !isTrue && !r.skip(itemFalse) {
		r.giveUp()
	}
	return isTrue
}

// makeList reads a list's head, and returns room for its elements, each of which takes so many bytes or more.
func makeList[T any](r *itemReader, leastBytes int) []T {
	if r.skip(itemNull) {
		return nil
	}
	n := r.head(kindArray)
	if n > uint64(len(r.rest)/leastBytes) {
		r.giveUp()
		return nil
	}
	return make([]T, n)
}
