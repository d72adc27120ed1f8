package spool

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// Words is how many numbers a queue keeps for its user.
const Words = 6

// A head's cells, in order.
const (
	startCell  = 0
	wordCells  = 1
	closedCell = wordCells + Words
	cells      = closedCell + 1
)

// twinBit marks the stream of a queue's second head.
const twinBit = 1 << (streamBits - 1)

// head is one of the two copies of a queue's numbers and label. The first is
// always changed before the second, so a kill leaves one sound, and so does a bad sector.
type head struct {
	id    uint64
	pages []page
	top   []byte // the first page, or a copy if that is on disk
}

// cellBytes is the size of a number with its checksum, which it lacks before version 3.
func (s *Spool) cellBytes() int {
	if s.version < 3 {
		return 8
	}
	return 12
}

func (s *Spool) cell(h *head, i int) (b []byte, at int) {
	at = pageHeader + i*s.cellBytes()
	return h.top[at:][:s.cellBytes()], at
}

func (h *head) checksum(i int, cell []byte) uint32 {
	return uint32(xxh3.HashSeed(cell[:8], h.id*cells+uint64(i)))
}

// load reads a number from the first head in which it is sound. An orphan's may have been changed by another process.
func (q *Queue) load(i int) (sound bool) {
	s := q.body.spool
	for k := range q.heads {
		h := &q.heads[k]
		cell, at := s.cell(h, i)
		s.refresh(h, at, len(cell))
		if s.version < 3 || binary.LittleEndian.Uint32(cell[8:]) == h.checksum(i, cell) {
			q.numbers[i] = binary.LittleEndian.Uint64(cell)
			return true
		}
	}
	return false
}

// refresh reads part of a head's copy again, unless the file lacks what we wrote to it.
func (s *Spool) refresh(h *head, at, n int) {
	var read [pageHeader]byte
	if h.pages[0]&onDisk == 0 || s.scribe.behind() {
		return
	} else if _, err := s.file.ReadAt(read[:n], h.pages[0].fileOffset()+int64(at)); err == nil { // or else the copy stands
		copy(h.top[at:], read[:n])
	}
}

func (q *Queue) store(i int, n uint64) {
	s := q.body.spool
	q.numbers[i] = n
	for k := range q.heads {
		h := &q.heads[k]
		cell, at := s.cell(h, i)
		if binary.LittleEndian.PutUint64(cell, n); s.version >= 3 {
			binary.LittleEndian.PutUint32(cell[8:], h.checksum(i, cell))
		}
		s.changed(h, at, len(cell))
	}
	s.scribe.await()
}

// changed has part of a head's first page written to the file.
func (s *Spool) changed(h *head, at, n int) {
	if s.spiller != nil {
		s.spiller.changed(h.pages[0])
	} else {
		s.scribe.write(h.top[at:at+n], h.pages[0].fileOffset()+int64(at))
	}
}

// Word returns one of the user's numbers, which start at zero.
func (q *Queue) Word(i int) uint64 {
	if q.body.spool.spiller == nil {
		q.load(wordCells + i)
	}
	return q.numbers[wordCells+i]
}

// SetWord changes one of the user's numbers.
func (q *Queue) SetWord(i int, n uint64) { q.store(wordCells+i, n) }

// SetLabel replaces the label, in place. So a queue takes the room of its longest.
func (q *Queue) SetLabel(label []byte) error {
	s := q.body.spool
	for k := range q.heads {
		h := &q.heads[k]
		st := stream{spool: s, id: h.id, pages: h.pages, end: uint64(cells * s.cellBytes())}
		if err := st.appendFrame(label); err != nil {
			return err
		}
		h.pages, h.top = st.pages, s.segment.page(st.pages[0])
	}
	return nil
}

// Removed reports whether another process has removed this queue of an orphan.
// Its entries and its words can still be read.
func (q *Queue) Removed() bool {
	for k := range q.heads {
		h := &q.heads[k]
		if q.body.spool.refresh(h, 0, 8); binary.LittleEndian.Uint64(h.top) == 0 {
			return true
		}
	}
	return false
}

func (q *Queue) removeHeads() {
	s := q.body.spool
	for k := range q.heads {
		if h := &q.heads[k]; h.top != nil {
			binary.LittleEndian.PutUint64(h.top, 0)
			s.changed(h, 0, 8)
			s.giveBack(h.id, h.pages, 0, 0)
		}
	}
	s.scribe.await()
}
