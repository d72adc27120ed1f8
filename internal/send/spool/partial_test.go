package spool

import (
	"os"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
)

// partialWithAnEntry is an open spool that may lack a run.
func partialWithAnEntry(dir string) *Spool {
	s := Must(Create(dir, "here", 1<<20))
	<-s.Named()
	Check(Must(s.NewQueue([]byte("label"))).Append(numbered(1)))
	s.MarkPartial()
	return s
}

// expectAllPartial adopts and empties a folder's spools.
func expectAllPartial(t *testing.T, dir string, count int) {
	orphans := Must(Adopt(dir, "here"))
	Equal(t, "the spools", len(orphans), count)
	for _, orphan := range orphans {
		Equal(t, "whether it may lack a run", orphan.Partial(), true)
		Equal(t, "its entries", len(numbers(t, orphan.Queues[0].Queue)), 1)
		orphan.Queues[0].Remove()
		Check(orphan.Close())
	}
}

func TestASpoolStaysPartialThoughItsFolderTakesNoNote(t *testing.T) {
	for _, isSegmentLost := range []bool{false, true} {
		dir := t.TempDir()
		s := partialWithAnEntry(dir)
		inTheWay := withSuffix(s.path, partialSuffix)
		Check(os.Mkdir(inTheWay, 0o700))
		Equal(t, "whether closing fails", s.Close() != nil, true)
		if Check(os.Remove(inTheWay)); isSegmentLost {
			s.segment.remove()
		}
		expectAllPartial(t, dir, 1)
	}
}

func TestManyUnsentSpoolsAllStayPartial(t *testing.T) {
	dir := t.TempDir()
	for range mostPartial + 2 {
		Check(partialWithAnEntry(dir).Close())
	}
	expectAllPartial(t, dir, mostPartial+2)
}
