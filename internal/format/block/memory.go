package block

import (
	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/short"
)

// Memory holds decoded records, for a reader that is soon done with them. The zero value is ready.
type Memory struct {
	records []history.Record
	parents []history.ID
	changes []history.Change
	text    []byte
}

// Reset ends the life of all records that were decoded into the memory.
func (m *Memory) Reset() {
	*m = Memory{emptied(m.records), emptied(m.parents), emptied(m.changes), m.text[:0]}
}

// carve returns an empty slice with room for n items, from the end of a slab or of a new one.
func carve[T any](slab *[]T, n int) []T {
	if cap(*slab)-len(*slab) < n {
		*slab = make([]T, 0, n+cap(*slab))
	}
	start := len(*slab)
	*slab = (*slab)[:start+n]
	return (*slab)[start : start : start+n]
}

// bodiesSection is the last of a short block's.
const bodiesSection = 2

// BatchMemory holds one decoded batch at a time. The zero value is ready.
type BatchMemory struct {
	batch    short.Batch
	sections [bodiesSection + 1][]byte
	matched  []byte // the bodies, as S2 has left them
	records  []short.Record
	first    firstTimes
}
