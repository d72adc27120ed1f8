package store

import (
	"encoding/binary"
	"sync/atomic"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/bulk"
)

// models finds the drafts' models by their bodies. It is a cache of fixed size,
// and a body that it has forgotten only becomes a model again.
type models []modelSlot

// A slot needs no lock, since each half must match. The second has the draft
// and the model's number XORed into it.
type modelSlot [2]atomic.Uint64

func (m models) slot(body history.BodyHash) *modelSlot {
	return bulk.Slot(m, binary.LittleEndian.Uint64(body[:]))
}

func (m models) mayHave(body history.BodyHash) bool {
	return m.slot(body)[0].Load() == binary.LittleEndian.Uint64(body[:])
}

// find returns the number of a draft's model with this body, or else numbers a new one.
func (m models) find(d *draft, body history.BodyHash) (model uint16, known bool) {
	slot, low, high := m.slot(body), binary.LittleEndian.Uint64(body[:]), binary.LittleEndian.Uint64(body[8:])
	if owner := slot[1].Load() ^ high; slot[0].Load() == low && owner>>16 == d.serial {
		return uint16(owner), true
	}
	model, d.models = d.models, d.models+1
	slot[0].Store(low)
	slot[1].Store(high ^ (d.serial<<16 | uint64(model)))
	return model, false
}
