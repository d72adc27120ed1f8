// Package field writes and reads the pieces that binary formats are made of:
// varints, and text as a length and then its bytes.
package field

import (
	"encoding/binary"
	"math/bits"
	"unsafe"
)

// Uints appends each number as a varint.
func Uints(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

// Text appends a length and then the bytes.
func Text[T string | []byte](b []byte, text T) []byte {
	return append(binary.AppendUvarint(b, uint64(len(text))), text...)
}

// Reader yields zeros after its first failure, so callers check once, at the end.
type Reader struct {
	input  []byte
	at     int // moving an index costs less than moving a slice, which the collector must hear of
	failed bool
}

// NewReader reads b.
func NewReader(b []byte) Reader { return Reader{input: b} }

// Fail marks the input as malformed.
func (r *Reader) Fail() { r.input, r.at, r.failed = nil, 0, true }

// Failed reports whether the input was malformed or too short.
func (r *Reader) Failed() bool { return r.failed }

// Done reports whether all the input was read, with no failure.
func (r *Reader) Done() bool { return !r.failed && r.at == len(r.input) }

// Rest returns what is unread, without consuming it.
func (r *Reader) Rest() []byte { return r.input[r.at:] }

// Take reads n bytes, which alias the input.
func (r *Reader) Take(n int) []byte {
	if uint(n) > uint(len(r.input)-r.at) {
		r.Fail()
		return nil
	}
	r.at += n
	return r.input[r.at-n : r.at : r.at]
}

// Byte reads one byte.
func (r *Reader) Byte() byte {
	if b := r.Take(1); b != nil {
		return b[0]
	}
	return 0
}

// Hash reads 16 bytes.
func (r *Reader) Hash() (h [16]byte) {
	copy(h[:], r.Take(len(h)))
	return h
}

// Uint reads a varint.
func (r *Reader) Uint() uint64 {
	if r.at < len(r.input) && r.input[r.at] < 0x80 {
		r.at++
		return uint64(r.input[r.at-1])
	}
	if len(r.input)-r.at >= 8 { // a loop's end would be guessed wrong, where lengths vary
		const tops = 0x8080808080808080
		if word := binary.LittleEndian.Uint64(r.input[r.at:]); word&tops != tops {
			ends := ^word & tops
			r.at += bits.TrailingZeros64(ends)/8 + 1
			return packSevens(word & (ends ^ (ends - 1)) &^ tops)
		}
	}
	n, size := binary.Uvarint(r.Rest())
	if size <= 0 {
		r.Fail()
		return 0
	}
	r.at += size
	return n
}

// packSevens closes up the low seven bits of each byte.
func packSevens(w uint64) uint64 {
	w = w&0x007f007f007f007f | w&0x7f007f007f007f00>>1
	w = w&0x00003fff00003fff | w&0x3fff00003fff0000>>2
	return w&0x000000000fffffff | w&0x0fffffff00000000>>4
}

// Int reads what binary.AppendVarint wrote.
func (r *Reader) Int() int64 {
	zigzag := r.Uint()
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

// Count reads the length of a list whose items take a byte or more each.
func (r *Reader) Count() int {
	n := r.Uint()
	if n > uint64(len(r.input)-r.at) {
		r.Fail()
		return 0
	}
	return int(n)
}

// Bytes reads what Text wrote, aliasing the input.
func (r *Reader) Bytes() []byte {
	if r.at < len(r.input) {
		if start, n := r.at+1, int(r.input[r.at]); n < 0x80 && start+n <= len(r.input) {
			r.at = start + n
			return r.input[start:r.at:r.at]
		}
	}
	return r.Take(r.Count())
}

// Text reads what Text wrote, as a copy.
func (r *Reader) Text() string { return string(r.Bytes()) }

// View is Text without the copy. The input must not change while it is in use.
func (r *Reader) View() string {
	b := r.Bytes()
	return unsafe.String(unsafe.SliceData(b), len(b))
}
