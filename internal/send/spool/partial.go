package spool

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"
)

// A spool that may lack the opening of a run leaves an empty file behind.
// Later ones list that among the Others, and never as Spent.
const (
	partialSuffix = ".partial"
	mostPartial   = 16
)

// MarkPartial says that the spool is such a one. It doesn't wait for the disk.
func (s *Spool) MarkPartial() { s.setForAKill(&s.partial, true) }

// SetBehind says whether lines that the spool had no room for may be waiting, unread. If its owner is killed meanwhile, it is such a one.
func (s *Spool) SetBehind(is bool) { s.setForAKill(&s.behind, is) }

// SetUnrepeatable says whether its owner reads a pipe whose writer can give no line again. What that holds at a kill
// is lost for good, and nothing shows whether it held a whole run. So if the owner is killed meanwhile, it is such a one.
func (s *Spool) SetUnrepeatable(is bool) { s.setForAKill(&s.unrepeatable, is) }

// setForAKill changes one of the reasons for which an adopter takes the spool for partial.
func (s *Spool) setForAKill(reason *atomic.Bool, is bool) {
	if reason.Load() == is {
		return
	}
	s.marking.Lock()
	defer s.marking.Unlock()
	reason.Store(is)
	var mark byte
	if s.partial.Load() || s.behind.Load() || s.unrepeatable.Load() {
		mark = 1
	}
	s.segment.whole[partialAt] = mark
}

// LongestStall is how long before its death an owner may last have read its input. The system gives that death in whole seconds.
const LongestStall = time.Second

// SetLastRead says when the owner last read a pipe of which no tally is kept, or found it empty, and with the zero Time
// that it reads no more. If it dies much later, a whole run may have waited there, and the spool is such a one.
func (s *Spool) SetLastRead(at time.Time) {
	binary.NativeEndian.PutUint64(s.segment.whole[lastReadAt:], uint64(max(at.UnixMilli(), 0)))
}

// noteDeath judges a segment by that, once.
func noteDeath(whole []byte, at time.Time) {
	lastRead := int64(binary.NativeEndian.Uint64(whole[lastReadAt:]))
	if lastRead == 0 {
		return
	}
	if at.Sub(time.UnixMilli(lastRead)) >= LongestStall {
		whole[partialAt] = 1
	}
	binary.NativeEndian.PutUint64(whole[lastReadAt:], 0)
}

// Behind returns what SetBehind was last given.
func (s *Spool) Behind() bool { return s.behind.Load() }

// Partial reports whether it is. Sending it then doesn't answer for its owner.
func (s *Spool) Partial() bool { return s.partial.Load() }

// mayLackOpening is for an orphan that has been salvaged. Without its memory, only one that its owner closed has all.
func (o Orphan) mayLackOpening() bool {
	if o.segment != nil {
		return o.segment.whole[partialAt] != 0 || o.segment.hasShortTally()
	} else if o.version == 1 || o.version == 2 { // which don't show a close
		return false
	}
	closed := slices.ContainsFunc(o.Queues, func(q Leftover) bool { return q.numbers[closedCell] > 0 })
	if len(o.Queues) == 0 { // they may all have been sent, and have taken the mark of the close along
		closed = slices.Contains(listSpent(filepath.Dir(o.path)), o.ID())
	}
	return !closed || !isGone(withSuffix(o.path, partialSuffix))
}

// noteIfLastSent is for a queue that is about to be removed. Once an orphan has none left, only the folder can say that it was whole.
func (s *Spool) noteIfLastSent() {
	if s.scribe == nil || s.segment != nil || s.damaged || s.partial.Load() {
		return
	}
	s.mu.Lock()
	isLast := len(s.queues) == 1
	s.mu.Unlock()
	if isLast {
		s.scribe.do(func() error { noteSpent(filepath.Dir(s.path), s.ID()); return nil })
	}
}

// notePartial makes that file, or removes the one that an adopter left which couldn't see the segment.
func (s *Spool) notePartial() error {
	if s.partial.Load() {
		return markPartial(s.path)
	}
	_ = os.Remove(withSuffix(s.path, partialSuffix))
	return nil
}

func markPartial(path string) error {
	earlier := slices.DeleteFunc(partialIn(filepath.Dir(path)), func(note string) bool { // one that is unsent still needs it
		return !isGone(withSuffix(note, suffix)) || !isGone(withSuffix(note, orphanSuffix))
	})
	for _, old := range earlier[:max(len(earlier)+1-mostPartial, 0)] {
		_ = os.Remove(old) // a neighbour may have been quicker
	}
	return os.WriteFile(withSuffix(path, partialSuffix), nil, 0o600)
}

// partialIn lists the oldest first.
func partialIn(dir string) (paths []string) {
	files, _ := os.ReadDir(dir)
	for _, file := range files {
		if filepath.Ext(file.Name()) == partialSuffix {
			paths = append(paths, filepath.Join(dir, file.Name()))
		}
	}
	return paths
}
