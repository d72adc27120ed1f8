package lookup

import (
	"math/bits"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
)

// Term is a hash of something that a record has. That of a running state hash is its low half.
type Term uint64

// Text returns the term of a key, of a product's own hash, or of the value that stands for a whole state.
func Text(text string) Term { return Term(xxh3.HashString(text)) }

// No key has these, since keys are valid UTF-8.
var (
	// anything is the term of a segment that couldn't be read whole, or whose state hashes are unknown.
	anything = Text("\xffanything")
	// everyKey is that of a record which bears on keys that it doesn't name: it lists the state,
	// is of a whole state, or states another hash than the running one.
	everyKey = Text("\xffevery key")
)

// fingerprintBits is how much of a term is kept. A segment with one term for each
// record then seems to have one in 2^15 of the others, and a term takes two bytes.
func fingerprintBits(segment history.Pos) int { return bits.Len64(uint64(segment-1)) + 15 }

func (t Term) fingerprint(width int) uint32 { return uint32(t >> (64 - width)) }

// traits says which of the rarer sorts of term a run has, so that a search reads no row for the others.
type traits uint8

const (
	hasAnything traits = 1 << iota
	hasEveryKey
	hasTexts // of a product's own hashes, or of whole states
)
