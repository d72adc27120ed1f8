package pack

import (
	"encoding/binary"
	"hash/maphash"
	"sync/atomic"
	"unsafe"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/bulk"
)

// Memo remembers the hashes of bodies that were just found well formed. A
// room's replicas send the same body within moments of each other, so most
// need neither parsing nor SHA-256. It is safe for concurrent use, and a nil
// Memo remembers nothing.
//
// It knows a body by a fingerprint under a secret seed. If that matches by
// chance, the hash is wrong and the pack's seal shows it.
type Memo struct {
	seed    maphash.Seed
	buckets []memoBucket
}

// A memoBucket is one cache line, whose slots are filled in turn.
type memoBucket struct {
	slots  [2]memoSlot
	filled atomic.Uint64
	_      uint64
}

// A slot needs no lock: halves from two writers don't add up to a fingerprint.
type memoSlot struct {
	low, high atomic.Uint64
	check     atomic.Uint64 // the fingerprint, XOR the two halves of the hash
}

// NewMemo returns a memo of about the given size.
func NewMemo(bytes int64) *Memo {
	return &Memo{seed: maphash.MakeSeed(), buckets: bulk.Table[memoBucket](bytes)}
}

// secretHash is in one call, where maphash.Bytes takes only 128 bytes at a time.
func secretHash(seed maphash.Seed, body []byte) uint64 {
	return maphash.Comparable(seed, unsafe.String(unsafe.SliceData(body), len(body)))
}

// recalled stands in place of the fingerprint of a body whose hash is known. No body has it.
const recalled = 0

// recall appends each content's fingerprint, or else fills in its hash. It first
// reads their buckets in a loop of its own, so that the cache misses overlap.
func (m *Memo) recall(prints []uint64, contents [][]byte, hashes []history.BodyHash) []uint64 {
	for _, content := range contents {
		fingerprint := uint64(1)
		if m != nil {
			body, _ := history.SplitContent(content)
			fingerprint |= secretHash(m.seed, body)
		}
		prints = append(prints, fingerprint)
	}
	if m == nil {
		return prints
	}
	for _, fingerprint := range prints {
		bulk.Slot(m.buckets, fingerprint).filled.Load()
	}
	for i, fingerprint := range prints {
		slots := &bulk.Slot(m.buckets, fingerprint).slots
		for n := range slots {
			if low, high := slots[n].low.Load(), slots[n].high.Load(); slots[n].check.Load() == fingerprint^low^high {
				binary.LittleEndian.PutUint64(hashes[i][:], low)
				binary.LittleEndian.PutUint64(hashes[i][8:], high)
				prints[i] = recalled
			}
		}
	}
	return prints
}

func (m *Memo) note(fingerprint uint64, hash history.BodyHash) {
	if m == nil {
		return
	}
	bucket := bulk.Slot(m.buckets, fingerprint)
	slot := &bucket.slots[bucket.filled.Add(1)%uint64(len(bucket.slots))]
	low, high := binary.LittleEndian.Uint64(hash[:]), binary.LittleEndian.Uint64(hash[8:])
	slot.low.Store(low)
	slot.high.Store(high)
	slot.check.Store(fingerprint ^ low ^ high)
}
