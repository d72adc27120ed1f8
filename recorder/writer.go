package recorder

import (
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/send/spool"
)

// phase is how far a run has got with claiming its log.
type phase uint8

const (
	unopened phase = iota
	unbased        // opened, and its Base is still to be declared
	writing
	finished
)

// writer is one run of a log, as the pump sees it. It belongs to the pump's
// goroutine, except that a stream borrows the fields from tracker down.
type writer struct {
	log       *Log
	partition cluster.Partition
	next      *writer // a later run of the same log, which waits for this one
	slot      int     // 1 plus its place among the unsettled, or 0
	admitted  bool    // it is the first in line for its log, or has a place in line
	busy      bool    // it waits for a call, or for its turn
	listed    bool    // it is on the pump's list for the next round
	recovered bool    // its recorder is dead
	disowned  bool    // it has failed, and only has to stop being vouched for
	meek      bool    // it is recovered, and was never granted an epoch
	resuming  bool    // it was fenced, and asks for the log back

	phase     phase
	epoch     uint64
	granted   uint64 // the last epoch that was, or 0
	base      protocol.Base
	roster    uint32      // the last of the log's that the nodes were told
	telling   uint32      // the one in the call that is in progress
	wasClosed bool        // the run before it closed the log
	closedAt  history.Pos // where, if that is known
	closed    bool        // this run has closed it
	end       history.Pos // every position up to this one is saved or declared lost
	offset    uint64      // a position less its entry's number
	placed    bool        // offset is known
	released  uint64      // the spool offset before which all is saved

	tracker
	chain   history.ChainHash
	unread  uint64 // the spool offset of the next entry
	repeats bool   // that entry is at a position that was given already
	wrote   bool

	checkpointed time.Time // when it last wrote one, or else its first record
	waiting      time.Time // about when the oldest record that it hasn't sent came
}

// tracker is a log's progress, in one piece with what that points to.
type tracker struct {
	progress history.Progress
	cut      history.Cut
	origins  history.Origins
}

func (t *tracker) resume(at history.Checkpoint) error {
	*t = tracker{}
	progress, err := history.Resume(&t.origins, at)
	if err == nil {
		t.progress, t.cut = *progress, *progress.Cut
		t.progress.Cut = &t.cut
	}
	return err
}

// writerSet is a set in no order, which costs no memory access but its members' own.
type writerSet []*writer

func (s *writerSet) add(w *writer) {
	if w.slot == 0 {
		*s = append(*s, w)
		w.slot = len(*s)
	}
}

func (s *writerSet) remove(w *writer) {
	if set, last := *s, len(*s)-1; w.slot > 0 {
		set[w.slot-1], set[last].slot = set[last], w.slot
		set[last], w.slot, *s = nil, 0, set[:last]
	}
}

// news is a log's state at one moment.
type news struct {
	intake
	start, end uint64 // of its entries in the spool
}

// look returns the log's state, and asks to be told when that changes.
func (l *Log) look() news {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.dirty = false
	return news{l.intake, l.queue.Start(), l.queue.End()}
}

// read copies entries out of the spool, without making Append wait.
func (l *Log) read(buffer []byte, offset uint64) ([]byte, uint64) {
	l.mu.Lock()
	view := l.queue.From(offset)
	l.mu.Unlock()
	return view.Read(buffer, readBytes)
}

// backlog is the size of the entries from an offset on.
func (l *Log) backlog(offset uint64) uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.queue.End() - max(offset, l.queue.Start())
}

// remember keeps a number where the next recorder finds it, should this one die.
func (l *Log) remember(word int, n uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.queue.SetWord(word, n)
}

func (l *Log) recall(word int) uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.queue.Word(word)
}

func (w *writer) position(number uint64) history.Pos { return history.Pos(number + w.offset) }

// lastPosition is the position of the last record that the host had given, or 0.
func (w *writer) lastPosition(n *news) history.Pos {
	if n.last == 0 {
		return 0
	}
	return w.position(n.last)
}

// place decides where a run's counted records go. A log that wasn't closed may
// have lost its tail, and going straight on would hide that, so unless the run
// starts by stating its own state, it leaves a gap.
func (w *writer) place(n *news) {
	if w.placed || n.last == 0 {
		return
	}
	if w.placed = true; !n.counted {
		return
	}
	if decided := w.log.recall(wordOffset); decided > 0 {
		w.offset = decided - 1
		return
	}
	if w.offset = uint64(w.end); w.end > 0 && !w.wasClosed && !w.startsWithRestore() {
		w.offset++
	}
	w.log.remember(wordOffset, w.offset+1)
}

func (w *writer) startsWithRestore() bool {
	entries, _ := w.log.read(nil, 0)
	for raw := range spool.Entries(entries) {
		var r history.Record
		return r.ReadContent(readEntry(raw).content) == nil && r.Kind == history.Restore
	}
	return false
}

// cover notes that a position is saved or declared lost, and that the entries
// before an offset are done with.
func (w *writer) cover(pos history.Pos, offset uint64) {
	l := w.log
	l.mu.Lock()
	defer l.mu.Unlock()
	l.queue.Release(offset)
	w.end, w.released = max(w.end, pos), l.queue.Start()
	if l.lost > 0 && w.placed && w.position(l.lost) <= w.end {
		l.noteLost(0)
	}
}

// covers reports whether all that the host had given at some moment is saved or declared.
func (w *writer) covers(n *news) bool {
	if w.phase != writing || w.disowned || n.ending != going {
		return w.phase == finished
	}
	return w.released >= n.end && (n.last == 0 || w.placed) && w.end >= w.lastPosition(n) && !w.owesMembers(n)
}

// owesMembers reports whether the nodes have yet to hear of the latest list of members.
func (w *writer) owesMembers(n *news) bool {
	return n.roster > w.roster
}

func (w *writer) errorAt(pos history.Pos, tag uint64, err error) *Error {
	return &Error{Room: w.log.id.Room, Replica: w.log.id.Replica, Pos: pos, Tag: tag, Recovered: w.recovered, Err: err}
}
