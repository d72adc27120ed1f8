package pack

import (
	"encoding/binary"
	"hash/maphash"
	"sync/atomic"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/bulk"
)

// Memo remembers the hashes of bodies that were just found well formed. A
// room's replicas send the same body within moments of each other, so most
// need neither parsing nor SHA-256. It is safe for concurrent use, and a nil
// Memo remembers nothing.
//
// It knows a body by a fingerprint under a secret seed. If that matches by
// chance, the hash is wrong and the pack's seal shows it.
type Memo struct {
	seed  maphash.Seed
	slots []memoSlot
}

// A slot needs no lock: halves from two writers don't add up to a fingerprint.
type memoSlot struct {
	low, high atomic.Uint64
	check     atomic.Uint64 // the fingerprint, XOR the two halves of the hash
	_         uint64        // no slot straddles two cache lines
}

// NewMemo returns a memo of about the given size.
func NewMemo(bytes int64) *Memo {
	return &Memo{seed: maphash.MakeSeed(), slots: bulk.Table[memoSlot](bytes)}
}

func (m *Memo) fingerprint(body []byte) uint64 {
	if m == nil {
		return 0
	}
	return maphash.Bytes(m.seed, body)
}

func (m *Memo) find(fingerprint uint64) (hash history.BodyHash, ok bool) {
	if m == nil {
		return hash, false
	}
	slot := bulk.Slot(m.slots, fingerprint)
	low, high := slot.low.Load(), slot.high.Load()
	binary.LittleEndian.PutUint64(hash[:], low)
	binary.LittleEndian.PutUint64(hash[8:], high)
	return hash, slot.check.Load() == fingerprint^low^high
}

func (m *Memo) note(fingerprint uint64, hash history.BodyHash) {
	if m == nil {
		return
	}
	slot, low, high := bulk.Slot(m.slots, fingerprint), binary.LittleEndian.Uint64(hash[:]), binary.LittleEndian.Uint64(hash[8:])
	slot.low.Store(low)
	slot.high.Store(high)
	slot.check.Store(fingerprint ^ low ^ high)
}
