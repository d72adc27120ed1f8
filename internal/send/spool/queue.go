package spool

import (
	"encoding/binary"
	"iter"
)

// Words is how many numbers a queue keeps for its user.
const Words = 7

const wordBytes = 8 * (1 + Words)

// Queue is a sequence of entries, with a label and a few numbers. One queue is
// not safe for concurrent use, but different queues of a spool are independent.
type Queue struct {
	body  stream
	start uint64 // as in words, which are seldom in the cache
	head  stream
	words []byte
}

// NewQueue starts an empty queue. It fails only if the disk is full.
func (s *Spool) NewQueue(label []byte) (*Queue, error) {
	s.mu.Lock()
	s.lastID++
	q := s.queue(s.lastID)
	s.mu.Unlock()
	if err := q.head.reserve(wordBytes + frameHeader + len(label)); err != nil {
		return nil, err
	}
	q.head.write(zeros[:wordBytes])
	q.words = q.head.at(0)[:wordBytes]
	s.count(+1)
	return q, q.SetLabel(label)
}

func (s *Spool) queue(id uint64) *Queue {
	return &Queue{head: stream{spool: s, id: 2 * id}, body: stream{spool: s, id: 2*id + 1}}
}

func (s *Spool) count(queues int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.queues += queues
}

// SetLabel replaces the label.
func (q *Queue) SetLabel(label []byte) error { return q.head.appendFrame(label) }

// Word returns one of the user's numbers, which start at zero.
func (q *Queue) Word(i int) uint64 { return binary.LittleEndian.Uint64(q.words[8+8*i:]) }

// SetWord changes one of the user's numbers.
func (q *Queue) SetWord(i int, n uint64) { binary.LittleEndian.PutUint64(q.words[8+8*i:], n) }

// Start is the offset of the oldest entry.
func (q *Queue) Start() uint64 { return q.start }

// End is the offset after the newest entry.
func (q *Queue) End() uint64 { return q.body.end }

// Append copies an entry into the queue, or fails with ErrFull.
func (q *Queue) Append(entry []byte) error { return q.body.appendFrame(entry) }

// View is a queue's entries from some offset on. It may be read while the queue
// is in use, so long as those entries are not released.
type View struct {
	body stream
	from uint64
}

// From returns a view of the entries from an offset on, or from Start if that is later.
func (q *Queue) From(offset uint64) View { return View{q.body, max(offset, q.Start())} }

// Read copies the view's first entries into buffer, in the form that Entries
// takes, until it has passed about bytes. It returns the offset after them.
func (v View) Read(buffer []byte, bytes int) (read []byte, next uint64) {
	// Looking for a frame's end in the copy saves a cache miss for each frame.
	next = min(v.body.end, v.from+uint64(bytes))
	read = v.body.read(buffer[:0], v.from, next)
	end := 0
	for end+frameHeader <= len(read) {
		end += frameHeader + int(binary.LittleEndian.Uint32(read[end:]))
	}
	last := v.from + uint64(end)
	if end < len(read) {
		last = v.body.frameEnd(last)
	}
	return v.body.read(read, next, last), last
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
	if offset == q.End() {
		offset = q.body.capacity()
		q.body.end = offset
	}
	q.start = offset
	binary.LittleEndian.PutUint64(q.words, offset)
	q.body.spool.shrink(&q.body, int(offset/pagePayload-q.body.first))
}

// Removed reports whether another process has removed this queue of an orphan.
// Its entries and its words can still be read.
func (q *Queue) Removed() bool {
	return binary.LittleEndian.Uint64(q.head.spool.page(q.head.pages[0])) != q.head.id
}

// Remove deletes the queue, which must not be used again.
func (q *Queue) Remove() {
	s := q.head.spool
	clear(s.page(q.head.pages[0])[:pageHeader])
	s.shrink(&q.head, len(q.head.pages))
	s.shrink(&q.body, len(q.body.pages))
	s.count(-1)
}
