package store

import (
	"encoding/binary"
	"sync/atomic"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/bulk"
	"example.com/splitpoint/internal/format/pack"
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
	return differs(b.slots[0][0].Load(), low) * (1 + differs(b.slots[1][0].Load(), low)*(1+differs(b.slots[2][0].Load(), low)))
}

// differs returns 1 or 0.
func differs(a, b uint64) uint64 {
	return ((a ^ b) | -(a ^ b)) >> 63
}

// An owner is a draft's serial and the number of one of its models, which has some body for good.
type owner uint64

func (o owner) modelIn(d *draft) (model uint16, isOwn bool) {
	return uint16(o), uint64(o>>16) == d.serial
}

// Recall implements pack.Recent. Its words are owners, so that most records need no second look at the table.
func (m *models) Recall(owners []uint64, bodies []history.BodyHash) {
	for i := range bodies {
		bulk.Expect(m.bucket(&bodies[i]))
	}
	for i := range bodies {
		bucket, low, high := m.bucket(&bodies[i]), binary.LittleEndian.Uint64(bodies[i][:]), binary.LittleEndian.Uint64(bodies[i][8:])
		at := bucket.slotOf(low)
		isAbsent := at / uint64(len(bucket.slots))
		owners[i] = (bucket.slots[at-isAbsent][1].Load() ^ high) & (isAbsent - 1) // with no branch to guess
	}
}

// find returns the number of a draft's model with the body of one of a run's records, or else numbers a new one.
func (m models) find(d *draft, r *pack.Run, record int) (model uint16, known bool) {
	if r.Recalled != nil {
		if model, known = owner(r.Recalled[record]).modelIn(d); known {
			return model, true
		}
	}
	body := &r.Bodies[record]
	bucket, low, high := m.bucket(body), binary.LittleEndian.Uint64(body[:]), binary.LittleEndian.Uint64(body[8:])
	at := bucket.slotOf(low)
	if at == uint64(len(bucket.slots)) {
		at = bucket.filled.Add(1) % uint64(len(bucket.slots))
	} else if model, known = owner(bucket.slots[at][1].Load() ^ high).modelIn(d); known {
		return model, true
	}
	model, d.models = d.models, d.models+1
	bucket.slots[at][0].Store(low)
	bucket.slots[at][1].Store(high ^ (d.serial<<16 | uint64(model)))
	return model, false
}
