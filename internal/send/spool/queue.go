package spool

import (
	"encoding/binary"
	"errors"
	"iter"
	"slices"
)

// Words is how many numbers a queue keeps for its user.
const Words = 6

// Where things lie in a head's first page.
const (
	idAt      = 0
	startAt   = pageHeader
	wordsAt   = startAt + 8
	closedAt  = wordsAt + 8*Words
	wordBytes = closedAt + 8 - startAt
)

// Queue is a sequence of entries, with a label and a few numbers. One queue is
// not safe for concurrent use, but different queues of a spool are independent.
// Only an orphan's queues, and View.Read, ever wait for the disk.
type Queue struct {
	body  stream
	start uint64 // as in the head, which is seldom in the cache
	head  stream
	slot  int // its place among the spool's queues

	// top is the head's first page, or a copy if that is on disk.
	top     []byte
	topPage page
	unsaved bool // the copy is newer than the file, which has refused it
}

// NewQueue starts an empty queue. It fails only if the spool's memory is full.
func (s *Spool) NewQueue(label []byte) (*Queue, error) {
	s.mu.Lock()
	s.lastID++
	q := s.queue(s.lastID)
	s.mu.Unlock()
	if err := q.head.reserve(wordBytes + frameHeader + len(label)); err != nil {
		return nil, err
	}
	q.head.write(make([]byte, wordBytes))
	q.topPage = q.head.pages[0]
	q.top = s.segment.page(q.topPage)
	s.list(q)
	return q, q.SetLabel(label)
}

func (s *Spool) queue(id uint64) *Queue {
	return &Queue{head: stream{spool: s, id: 2 * id}, body: stream{spool: s, id: 2*id + 1}}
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

// load reads a number of the head. An orphan's may have been changed by another process.
func (q *Queue) load(at int) uint64 {
	if q.topPage&onDisk != 0 && !q.unsaved {
		_, _ = q.head.spool.file.ReadAt(q.top[at:at+8], q.topPage.fileOffset()+int64(at)) // or else the copy stands
	}
	return binary.LittleEndian.Uint64(q.top[at:])
}

// store changes a number of the head. An orphan has no spiller, and writes it through.
func (q *Queue) store(at int, n uint64) {
	binary.LittleEndian.PutUint64(q.top[at:], n)
	if s := q.head.spool; s.spiller != nil {
		s.spiller.changed(q.topPage)
	} else if _, err := s.file.WriteAt(q.top[at:at+8], q.topPage.fileOffset()+int64(at)); err != nil {
		q.unsaved = true
	}
}

// SetLabel replaces the label.
func (q *Queue) SetLabel(label []byte) error { return q.head.appendFrame(label) }

// Word returns one of the user's numbers, which start at zero.
func (q *Queue) Word(i int) uint64 { return q.load(wordsAt + 8*i) }

// SetWord changes one of the user's numbers.
func (q *Queue) SetWord(i int, n uint64) { q.store(wordsAt+8*i, n) }

// Start is the offset of the oldest entry.
func (q *Queue) Start() uint64 { return q.start }

// End is the offset after the newest entry.
func (q *Queue) End() uint64 { return q.body.end }

// Append copies an entry into the queue, or fails with ErrFull.
func (q *Queue) Append(entry []byte) error { return q.body.appendFrame(entry) }

// View is a queue's entries from some offset on. It may be read while the queue
// is in use, so long as those entries are not released.
type View struct {
	body      *stream
	from, end uint64
}

// From returns a view of the entries from an offset on, or from Start if that is later.
func (q *Queue) From(offset uint64) View { return View{&q.body, max(offset, q.Start()), q.End()} }

// readTries is how often a read of the file is tried before its entries are given up.
const readTries = 3

// Read copies the view's first entries into buffer, in the form that Entries
// takes, until it has passed about bytes. It returns the offset after them.
// It passes over entries that the disk has lost, and some of their neighbours.
func (v View) Read(buffer []byte, bytes int) (read []byte, next uint64) {
	for try := 1; ; try++ {
		read, err := v.body.readFrames(buffer, v.from, v.end, bytes)
		if err == nil || len(read) > 0 || errors.Is(err, errReleased) {
			return read, v.from + uint64(len(read))
		}
		if try%readTries == 0 {
			v.body.spool.note(err)
			v.from = v.nextMark()
		}
	}
}

func (v View) nextMark() uint64 {
	v.body.mu.Lock()
	defer v.body.mu.Unlock()
	if i, _ := slices.BinarySearch(v.body.marks, v.from+1); i < len(v.body.marks) {
		return min(v.body.marks[i], v.end)
	}
	return v.end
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
	q.start = offset
	q.store(startAt, offset)
	q.body.shrink(int(offset/pagePayload - q.body.first))
}

// Removed reports whether another process has removed this queue of an orphan.
// Its entries and its words can still be read.
func (q *Queue) Removed() bool { return q.load(idAt) != q.head.id }

// Remove deletes the queue, which must not be used again.
func (q *Queue) Remove() {
	q.store(idAt, 0)
	q.body.mu.Lock()
	defer q.body.mu.Unlock()
	q.head.shrink(len(q.head.pages))
	q.body.shrink(len(q.body.pages))
	q.head.spool.unlist(q)
}
