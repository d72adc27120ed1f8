package store

import (
	"encoding/binary"
	"sync/atomic"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/bulk"
)

// models finds the drafts' models by their bodies. It is a cache of fixed size,
// and a body that it has forgotten only becomes a model again.
type models []modelBucket

// A modelBucket is one cache line. Its slots are filled in turn, so a body is
// seldom forgotten within the second or two by which a replica may lag.
type modelBucket struct {
	slots  [3]modelSlot
	filled atomic.Uint64
	_      uint64
}

// A slot needs no lock, since each half must match. The second has the draft
// and the model's number XORed into it.
type modelSlot [2]atomic.Uint64

func (m models) bucket(body *history.BodyHash) *modelBucket {
	return bulk.Slot(m, binary.LittleEndian.Uint64(body[:]))
}

// slotOf returns the slot with a body's first half, or else the number of slots. It has no branch to guess.
func (b *modelBucket) slotOf(low uint64) uint64 {
	differs := func(slot int) uint64 {
		x := b.slots[slot][0].Load() ^ low
		return (x | -x) >> 63
	}
	return differs(0) * (1 + differs(1)*(1+differs(2)))
}

// Recall implements pack.Recent.
func (m *models) Recall(known []bool, bodies []history.BodyHash) {
	for i := range bodies {
		bulk.Expect(m.bucket(&bodies[i]))
	}
	for i := range bodies {
		bucket := m.bucket(&bodies[i])
		known[i] = bucket.slotOf(binary.LittleEndian.Uint64(bodies[i][:])) < uint64(len(bucket.slots))
	}
}

// find returns the number of a draft's model with this body, or else numbers a new one.
func (m models) find(d *draft, body *history.BodyHash) (model uint16, known bool) {
	bucket, low, high := m.bucket(body), binary.LittleEndian.Uint64(body[:]), binary.LittleEndian.Uint64(body[8:])
	at := bucket.slotOf(low)
	if at == uint64(len(bucket.slots)) {
		at = bucket.filled.Add(1) % uint64(len(bucket.slots))
	} else if owner := bucket.slots[at][1].Load() ^ high; owner>>16 == d.serial {
		return uint16(owner), true
	}
	model, d.models = d.models, d.models+1
	bucket.slots[at][0].Store(low)
	bucket.slots[at][1].Store(high ^ (d.serial<<16 | uint64(model)))
	return model, false
}
