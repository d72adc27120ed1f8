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

// Recall implements pack.Recent.
func (m *models) Recall(known []bool, bodies []history.BodyHash) {
	for i := range bodies {
		bulk.Expect(m.bucket(&bodies[i]))
	}
	for i := range bodies {
		slots, low := &m.bucket(&bodies[i]).slots, binary.LittleEndian.Uint64(bodies[i][:])
		known[i] = min(slots[0][0].Load()^low, slots[1][0].Load()^low, slots[2][0].Load()^low) == 0
	}
}

// find returns the number of a draft's model with this body, or else numbers a new one.
func (m models) find(d *draft, body *history.BodyHash) (model uint16, known bool) {
	bucket, low, high := m.bucket(body), binary.LittleEndian.Uint64(body[:]), binary.LittleEndian.Uint64(body[8:])
	at := uint64(len(bucket.slots))
	for i := range uint64(len(bucket.slots)) { // it has no branch to guess
		if bucket.slots[i][0].Load() == low {
			at = i
		}
	}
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
