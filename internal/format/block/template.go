package block

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
)

// A payload or a value is stored as a template and what fills its slots. The
// slots are its JSON strings and integers. The template holds the rest, and
// says where each slot's text comes from, which is often the event itself:
//
//	{"id":"‹event's id›","ts":‹payload's slot 2›,"value":"‹payload's slot 3›"}
//
// Such a value costs only its template's number. This is a guess that is
// checked slot by slot, so it needs no reducer, and any bytes come back as they were.
//
// A template is a series of steps: a length, that much fixed text, and a filler.
// A filler is a byte, whose low five bits are an index for those that take one.
const (
	fillEnd         = iota << 5 // the last step
	fillText                    // from the text column
	fillNumber                  // a difference from the last number that followed like fixed text
	fillID                      // the event's id
	fillKey                     // the event's key[index]
	fillPayload                 // the payload's slot[index]
	fillBefore                  // the value before's slot[index]
	fillBeforeMoved             // a difference from the number in the value before's slot[index]

	indexMask = 31
	maxSlots  = indexMask + 1
)

// role says what a text is, and so what its slots may be filled from.
type role uint8

const (
	asPayload role = iota
	asBefore
	asAfter
)

// slot is a string's inside, or an integer, within a text.
type slot struct {
	from, to uint32
	isNumber bool
	number   int64
}

// slotted is a text whose slots are found when they are first needed.
type slotted struct {
	text  []byte
	count int // of slots, or -1
	slots [maxSlots]slot
}

func (s *slotted) set(text []byte) { s.text, s.count = text, -1 }

func (s *slotted) all() []slot {
	if s.count < 0 {
		s.count = s.findSlots()
	}
	return s.slots[:s.count]
}

func (s *slotted) textOf(at slot) []byte { return s.text[at.from:at.to] }

// findSlots is part of the format: decoders find the slots of earlier texts
// too. A text with too many is one slot, and is left to the compressor.
func (s *slotted) findSlots() (count int) {
	text := s.text
	for i := 0; i < len(text); {
		from, to, number := i, 0, int64(0)
		c := text[i]
		switch {
		case c == '"':
			from, to = i+1, stringEnd(text, i+1)
			if i = to + 1; i < len(text) && text[i] == ':' { // a member's name
				i++
				continue
			}
		case c-'0' <= 9 || c == '-' && i+1 < len(text) && text[i+1]-'1' <= 8:
			number, to = numberAt(text, i)
			i = to
		default:
			i++
			continue
		}
		if count == maxSlots {
			s.slots[0] = slot{to: uint32(len(text))}
			return 1
		}
		found := &s.slots[count] // filled in place, since a copy would wait for its narrow stores
		found.from, found.to, found.isNumber, found.number = uint32(from), uint32(to), c != '"', number
		count++
	}
	return count
}

// stringEnd finds the next quote that follows no backslash, or the text's end.
func stringEnd(text []byte, i int) int {
	// Most strings are names, which end within a word.
	const ones, word = 0x0101010101010101, 8
	if i+word <= len(text) {
		others := binary.LittleEndian.Uint64(text[i:]) ^ '"'*ones
		quotes := (others - ones) &^ others & (0x80 * ones) // its lowest bit is in the first quote
		if end := i + bits.TrailingZeros64(quotes)/8; quotes != 0 && text[end-1] != '\\' {
			return end
		}
	}
	for {
		n := bytes.IndexByte(text[i:], '"')
		if n < 0 {
			return len(text)
		}
		if i += n; text[i-1] != '\\' {
			return i
		}
		i++
	}
}

// numberAt reads as many digits as strconv would print back the same.
func numberAt(text []byte, from int) (number int64, end int) {
	i, n := from, int64(0)
	if text[i] == '-' {
		i++
	}
	for ; i < len(text) && text[i]-'0' <= 9 && n < math.MaxInt64/10; i++ {
		if n = n*10 + int64(text[i]-'0'); n == 0 {
			i++
			break
		}
	}
	if text[from] == '-' {
		n = -n
	}
	return n, i
}

// recentNumbers holds the last number that followed each kind of fixed text.
type recentNumbers [256]int64

// numberContext tells kinds of fixed text apart by their ends, such as `"ts":`.
func numberContext(fixed []byte) uint8 {
	if len(fixed) < 4 {
		return uint8(len(fixed))
	}
	return uint8(binary.LittleEndian.Uint32(fixed[len(fixed)-4:]) * 0x9E3779B1 >> 24)
}

// numbersColumnFor keeps old values' numbers, which are far from any other, apart.
func numbersColumnFor(r role) int {
	if r == asBefore {
		return oldNumbersColumn
	}
	return numbersColumn
}
