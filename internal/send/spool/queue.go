package spool

import (
	"encoding/binary"
	"errors"
	"iter"
)

// Queue is a sequence of entries, with a label and a few numbers. One queue is
// not safe for concurrent use, but different queues of a spool are independent.
// Only an orphan's queues, and a View, ever wait for the disk.
type Queue struct {
	body    stream
	numbers [cells]uint64 // as in the heads, which are seldom in the cache
	heads   []head        // two, unless an orphan has lost one or is of an older version
	slot    int           // its place among the spool's queues
}

// NewQueue starts an empty queue. It fails only if the spool's memory is full.
func (s *Spool) NewQueue(label []byte) (*Queue, error) {
	s.mu.Lock()
	s.lastID++
	id := 2 * s.lastID
	s.mu.Unlock()
	q := &Queue{body: stream{spool: s, id: id + 1}, heads: []head{{id: id}, {id: id | twinBit}}}
	if err := q.SetLabel(label); err != nil {
		q.removeHeads()
		return nil, err
	}
	for i := range cells {
		q.store(i, 0)
	}
	s.list(q)
	return q, nil
}

func (s *Spool) list(q *Queue) {
	s.mu.Lock()
	defer s.mu.Unlock()
	q.slot, s.queues = len(s.queues), append(s.queues, q)
}

func (s *Spool) unlist(q *Queue) {
	s.mu.Lock()
	defer s.mu.Unlock()
	last := len(s.queues) - 1
	s.queues[q.slot], s.queues[last].slot = s.queues[last], q.slot
	s.queues[last], s.queues = nil, s.queues[:last]
}

// Start is the offset of the oldest entry.
func (q *Queue) Start() uint64 { return q.numbers[startCell] }

// End is the offset after the newest entry.
func (q *Queue) End() uint64 { return q.body.end }

// Append copies an entry of up to MaxEntry bytes into the queue, or fails with ErrFull.
func (q *Queue) Append(entry []byte) error { return q.body.appendFrame(entry) }

// View is a queue's entries from some offset on. It may be read while the queue
// is in use, so long as those entries are not released.
type View struct {
	body      *stream
	from, end uint64
}

// From returns a view of the entries from an offset on, or from Start if that is later.
func (q *Queue) From(offset uint64) View { return View{&q.body, max(offset, q.Start()), q.End()} }

// Read copies the view's first entries into buffer, in the form that Entries
// takes, until it has passed about bytes, or comes to one that is longer. It returns the offset after them. It reports
// whether it has first passed over some that the disk has lost, with those in the same pages.
func (v View) Read(buffer []byte, bytes int) (read []byte, next uint64, skipped bool) {
	for ; ; v.from, skipped = v.body.resume(v.from, v.end), true {
		read, err := v.body.readFrames(buffer, v.from, v.end, bytes)
		if len(read) > 0 || !errors.Is(err, ErrDamaged) {
			return read, v.from + uint64(len(read)), skipped
		}
		v.body.spool.note(err)
	}
}

// Size is how many bytes the view spans.
func (v View) Size() uint64 { return v.end - min(v.from, v.end) }

// FirstSize is the size of the view's first entry, unless that is damaged.
func (v View) FirstSize() int {
	var space [frameHeader]byte
	read, _, _ := v.body.read(space[:0], v.from, min(v.end, v.from+frameHeader))
	if len(read) < frameHeader {
		return 0
	}
	return int(min(uint64(binary.LittleEndian.Uint32(read)), v.end-v.from, MaxEntry))
}

// Entries yields each entry that View.Read returned, with the number of bytes
// that follow it. So the offset after an entry is Read's, less that number.
func Entries(read []byte) iter.Seq2[[]byte, uint64] {
	return func(yield func([]byte, uint64) bool) {
		for len(read) > 0 {
			end := frameHeader + int(binary.LittleEndian.Uint32(read))
			entry := read[frameHeader:end:end]
			if read = read[end:]; !yield(entry, uint64(len(read))) {
				return
			}
		}
	}
}

// Release drops the entries before an offset. A queue that this empties gives
// up its last page too, which moves Start and End on.
func (q *Queue) Release(offset uint64) {
	if offset <= q.Start() {
		return
	}
	q.body.mu.Lock()
	defer q.body.mu.Unlock()
	if offset == q.End() {
		offset = q.body.capacity()
		q.body.end = offset
	}
	q.store(startCell, offset)
	q.body.shrink(int(offset/pagePayload - q.body.first))
}

// Remove deletes the queue, which must not be used again.
func (q *Queue) Remove() {
	q.body.spool.noteIfLastSent()
	q.removeHeads()
	q.body.mu.Lock()
	defer q.body.mu.Unlock()
	q.body.shrink(len(q.body.pages))
	q.body.spool.unlist(q)
}
