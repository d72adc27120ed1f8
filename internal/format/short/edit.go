package short

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"strconv"

	"example.com/splitpoint/internal/format/field"
)

// An edit spells a value after an event from the value before, the payload and the id. It is a series of
// steps, each a varint of length<<2 | kind. In a copy, a length of zero takes all the rest.
const (
	stepText    = iota // so many bytes follow
	stepBefore         // how much of the value before to pass over follows, from where the last such step ended
	stepPayload        // an offset follows
	stepID             // origin:seq
	stepMask    = 3
)

const (
	leastCopy  = 8
	mostMisses = 48  // tokens in a row with no match, after which the rest is text
	lookAhead  = 512 // in the value before
	// lookWithin keeps the time for an edit in proportion to its value, however large the payload.
	lookWithin = 4096
)

// appendEdit gives replicas that agree the same bytes.
func (e *event) appendEdit(b, before, after []byte) []byte {
	at := commonPrefix(before, after)
	if at < leastCopy {
		at = 0
	} else {
		b = field.Uints(b, uint64(at)<<2|stepBefore, 0)
	}
	suffix := commonSuffix(before[at:], after[at:])
	if suffix < leastCopy {
		suffix = 0
	}
	var room [64]byte
	id := e.appendID(room[:0])
	used, spelled, end := at, at, len(after)-suffix
	for misses := 0; at < end && misses < mostMisses; {
		rest, length := after[at:end], 0
		if bytes.HasPrefix(rest, id) {
			b, length = append(appendText(b, after[spelled:at]), stepID), len(id)
		} else if len(rest) < leastCopy {
			break
		} else {
			inPayload, ofPayload := match(e.payload, lookWithin, rest)
			inBefore, ofBefore := match(before[used:len(before)-suffix], lookAhead, rest)
			if length = max(ofPayload, ofBefore); length > 0 {
				b = appendText(b, after[spelled:at])
			}
			switch {
			case length == 0:
			case ofBefore > ofPayload:
				b, used = field.Uints(b, uint64(length)<<2|stepBefore, uint64(inBefore)), used+inBefore+length
			case inPayload+length == len(e.payload):
				b = field.Uints(b, stepPayload, uint64(inPayload))
			default:
				b = field.Uints(b, uint64(length)<<2|stepPayload, uint64(inPayload))
			}
		}
		if length > 0 {
			at += length
			spelled, misses = at, 0
		} else {
			at, misses = nextToken(after[:end], at), misses+1
		}
	}
	b = appendText(b, after[spelled:end])
	if suffix > 0 {
		b = field.Uints(b, stepBefore, uint64(len(before)-suffix-used))
	}
	return b
}

// appendText appends a stepText, which is kind 0.
func appendText(b, text []byte) []byte {
	if len(text) == 0 {
		return b
	}
	return append(field.Uints(b, uint64(len(text))<<2), text...)
}

func (e *event) appendID(b []byte) []byte {
	return strconv.AppendUint(append(append(b, e.origin...), ':'), e.seq, 10)
}

// nextToken returns the next place in some JSON at which a copy is likely to begin.
func nextToken(text []byte, at int) int {
	for at++; at < len(text) && text[at-1] != '"' && text[at-1] != ':' && text[at] != ','; {
		at++
	}
	return at
}

// match finds the start of text within so many bytes of source.
func match(source []byte, within int, text []byte) (at, length int) {
	if at = bytes.Index(source[:min(within, len(source))], text[:leastCopy]); at < 0 {
		return 0, 0
	}
	return at, commonPrefix(source[at:], text)
}

func commonPrefix(a, b []byte) (n int) {
	most := min(len(a), len(b))
	for n+128 <= most && bytes.Equal(a[n:n+128], b[n:n+128]) {
		n += 128
	}
	for ; n+8 <= most; n += 8 {
		if x := binary.LittleEndian.Uint64(a[n:]) ^ binary.LittleEndian.Uint64(b[n:]); x != 0 {
			return n + bits.TrailingZeros64(x)/8
		}
	}
	for n < most && a[n] == b[n] {
		n++
	}
	return n
}

func commonSuffix(a, b []byte) (n int) {
	most := min(len(a), len(b))
	for _, stride := range [...]int{128, 8, 1} {
		for n+stride <= most && bytes.Equal(a[len(a)-n-stride:len(a)-n], b[len(b)-n-stride:len(b)-n]) {
			n += stride
		}
	}
	return n
}

// applyEdit appends the value that an edit spells, unless that would take b past a limit. It takes any bytes.
func (e *event) applyEdit(b, before, edit []byte, limit int) (_ []byte, ok bool) {
	in := field.NewReader(edit)
	var room [64]byte
	for ok = true; ok && len(in.Rest()) > 0; {
		var taken []byte
		switch step := in.Uint(); step & stepMask {
		case stepText:
			taken = in.Take(int(step >> 2))
		case stepBefore:
			taken, before, ok = copyFrom(before, in.Uint(), step>>2)
		case stepPayload:
			taken, _, ok = copyFrom(e.payload, in.Uint(), step>>2)
		default:
			taken = e.appendID(room[:0])
		}
		if len(b)+len(taken) > limit {
			return b, false
		}
		b = append(b, taken...)
	}
	return b, ok && in.Done()
}

func copyFrom(source []byte, from, length uint64) (taken, rest []byte, ok bool) {
	if from > uint64(len(source)) || length > uint64(len(source))-from {
		return nil, nil, false
	}
	if length == 0 {
		return source[from:], nil, true
	}
	return source[from:][:length], source[from+length:], true
}
