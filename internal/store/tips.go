package store

import (
	"encoding/binary"
	"math/bits"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
)

// tips remembers where the busy logs end, so that a run that simply continues
// one can be accepted with one look at memory. It is a cache of fixed size:
// a log that isn't in it takes the long way, through its room.
//
// A bucket is one cache line. A slot is 16 bits of the log's hash, and 48 of a
// hash of the log, its epoch, its last position and its chain there.
type tips [][8]uint64

const tipBits = 48

// logHash identifies a log. Its high half comes from the room alone.
type logHash uint64

func hashRoom(room string) logHash { return logHash(xxh3.HashString(room)) }

func hashLog(room, replica string) logHash {
	h := hashRoom(room)
	return h>>32<<32 | logHash(uint32(xxh3.HashStringSeed(replica, uint64(h))))
}

// tip is a slot's value.
func (h logHash) tip(epoch uint64, last history.Pos, chain *history.ChainHash) uint64 {
	high, low := bits.Mul64(epoch^uint64(h), uint64(last)*0x9e3779b97f4a7c15|1)
	return h.tag()<<tipBits | (high^low^binary.LittleEndian.Uint64(chain[:]))>>(64-tipBits)
}

// tag is never zero, which is an empty slot's.
func (h logHash) tag() uint64 { return uint64(uint16(h)) | 1 }

func (t tips) bucket(h logHash) *[8]uint64 { return &t[uint32(h>>16)%uint32(len(t))] }

// advance replaces a log's tip, if it is the one expected.
func (t tips) advance(h logHash, expected, next uint64) bool {
	bucket := t.bucket(h)
	for i := range bucket {
		if bucket[i] == expected {
			bucket[i] = next
			return true
		}
	}
	return false
}

// forget makes the log's next run take the long way.
func (t tips) forget(h logHash) {
	bucket := t.bucket(h)
	for i := range bucket {
		if bucket[i]>>tipBits == h.tag() {
			bucket[i] = 0
		}
	}
}

func (t tips) set(h logHash, tip uint64) {
	if t.forget(h); !t.advance(h, 0, tip) {
		t.bucket(h)[tip%8] = tip
	}
}
