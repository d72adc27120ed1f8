package spool

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	. "example.com/splitpoint/internal/base/expect"
)

// survivors returns the numbers of a queue's entries, and whether it tells of any that are lost.
func survivors(t *testing.T, q Leftover) (kept []int, told bool) {
	for offset := q.Start(); offset < q.End(); {
		read, next, skipped := q.From(offset).Read(nil, 700)
		for entry := range Entries(read) {
			n := int(binary.LittleEndian.Uint32(entry))
			if kept = append(kept, n); !bytes.Equal(entry, numbered(n)) {
				t.Fatalf("an entry reads %v", entry)
			}
		}
		offset, told = next, told || skipped
	}
	return kept, told || q.Cut || q.Void
}

// sample fills a spool with one queue of so many entries.
func sample(s *Spool, entries int) *Spool {
	q := Must(s.NewQueue([]byte("label")))
	q.SetWord(0, 7)
	for n := range entries {
		Check(q.Append(numbered(n)))
	}
	return s
}

func closedSample(t *testing.T) []byte {
	s := sample(Must(Create(t.TempDir(), "here", 1<<20)), 30)
	Check(s.Close())
	return Must(os.ReadFile(s.path))
}

func adoptBytes(dir string, content []byte) Orphan {
	Check(os.WriteFile(filepath.Join(dir, "a"+orphanSuffix), content, 0o600))
	return Must(Adopt(dir, "here"))[0]
}

func TestNoBadByteOrSectorCostsMoreThanItsEntries(t *testing.T) {
	dir, whole := t.TempDir(), closedSample(t)
	try := func(from, to int, spoil func([]byte)) {
		damaged := bytes.Clone(whole)
		spoil(damaged[from:to])
		orphan := adoptBytes(dir, damaged)
		defer orphan.Close()
		if len(orphan.Queues) != 1 {
			t.Fatalf("with bytes %d-%d spoiled there are %d queues", from, to, len(orphan.Queues))
		}
		q := orphan.Queues[0]
		kept, told := survivors(t, q)
		if string(q.Label) != "label" || q.Word(0) != 7 || q.Word(1) != 0 || told != (len(kept) < 30) || len(kept) < 12 || q.Whole != slices.Contains(kept, 29) {
			t.Fatalf("with bytes %d-%d spoiled: the label %q, the word %d, the entries %v, told %t, whole %t", from, to, q.Label, q.Word(0), kept, told, q.Whole)
		}
	}
	for _, first := range []int{0, int(twinHeader.fileOffset())} {
		for at := first; at < first+7*pageBytes; at++ {
			if at%pageBytes < 130 && at < first+3*pageBytes || at%29 == 0 {
				try(at, at+1, func(b []byte) { b[0] ^= 1 << (at % 8) })
			}
			if at%pageBytes == 0 {
				try(at, at+pageBytes, func(b []byte) { clear(b) })
			}
		}
	}
}

func TestAQueueThatCannotBeNamedKeepsItsFile(t *testing.T) {
	dir := t.TempDir()
	orphan := adoptBytes(dir, bytes.ReplaceAll(closedSample(t), []byte("label"), []byte("libel")))
	Equal(t, "it tells", errors.Is(orphan.Damage(), ErrDamaged), true)
	Check(orphan.Close())
	Equal(t, "what is left", Must(os.ReadDir(dir))[0].Name(), "a"+damagedSuffix)
	Equal(t, "orphans afterwards", len(Must(Adopt(dir, "here"))), 0)
}

// killedWithBacklog leaves a spool whose pages are all in the file but the last.
func killedWithBacklog(dir string) (path string) {
	s := sample(Must(create(dir, "here", 1<<30)), 2000)
	s.usual = 0
	Must(s.spiller.pass())
	scratch := Must(s.NewQueue([]byte("scratch"))) // it writes over the pages that were freed
	for range 2000 {
		Check(scratch.Append(make([]byte, 400)))
	}
	scratch.Remove()
	kill(s)
	return s.path
}

func TestDamageToAKilledOwnersBacklogIsTold(t *testing.T) {
	for name, c := range map[string]struct {
		entry int
		whole bool
	}{"in the middle": {1099, true}, "at the end": {1999, false}} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			path := killedWithBacklog(dir)
			moved := Must(os.ReadFile(path))
			for at := 0; at < len(moved); at += pageBytes {
				if i := bytes.Index(moved[at:][:pageBytes], numbered(c.entry)[:8]); i >= 0 {
					moved[at+i]++
				}
			}
			Check(os.WriteFile(path, moved, 0o600))
			orphan := Must(Adopt(dir, "here"))[0]
			q := orphan.Queues[0]
			if kept, told := survivors(t, q); !told || len(kept) < 1990 || slices.Contains(kept, c.entry) || q.Whole != c.whole {
				t.Errorf("%d entries, told %t, whole %t", len(kept), told, q.Whole)
			}
			q.Remove()
			Check(orphan.Close())
		})
	}
}

func TestAnUnreadableSectorCostsOnlyItsEntries(t *testing.T) {
	for bad, lost := range map[int64]bool{100 * pageBytes: false, (chunkPages + 100) * pageBytes: true} {
		orphan, size, err := open(killedWithBacklog(t.TempDir()), "here", syscall.LOCK_EX)
		Check(err)
		orphan.file = &faultyFile{storage: orphan.file, beforeRead: func(from, to int64) error {
			if from <= bad && bad < to {
				return syscall.EIO
			}
			return nil
		}}
		q := orphan.salvage(size)[0]
		if kept, told := survivors(t, q); told != lost || len(kept) < 1980 || !q.Whole {
			t.Errorf("with the byte %d unreadable: %d entries, told %t, whole %t", bad, len(kept), told, q.Whole)
		}
		q.Remove()
		Check(orphan.Close())
	}
}

func TestAnOrphanGoesOnWhileItsDiskIsFrozen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, thaw := t.TempDir(), make(chan struct{})
		orphan := adoptBytes(dir, closedSample(t))
		frozen := &faultyFile{storage: orphan.file, beforeWrite: func() error { <-thaw; return nil }}
		orphan.file, orphan.scribe.file = frozen, frozen
		began, q := time.Now(), orphan.Queues[0]
		for n := range uint64(100) {
			q.SetWord(0, n)
		}
		Equal(t, "the word", q.Word(0), uint64(99))
		Equal(t, "the wait", time.Since(began), scribePatience)
		close(thaw)
		Check(orphan.Close())
		orphan = Must(Adopt(dir, "here"))[0]
		Equal(t, "the word in the file", orphan.Queues[0].Word(0), uint64(99))
		Check(orphan.Close())
	})
}

func TestANewLabelTakesTheOldOnesRoom(t *testing.T) {
	dir := t.TempDir()
	s := Must(Create(dir, "here", 1<<20))
	q := Must(s.NewQueue(nil))
	for n := range 1000 {
		Check(q.SetLabel(bytes.Repeat([]byte{byte(n)}, 5000-n)))
	}
	Equal(t, "pages in use", s.segment.used(), page(2*chunkPages))
	Check(s.Close())
	orphan := Must(Adopt(dir, "here"))[0]
	Equal(t, "the label's length", len(orphan.Queues[0].Label), 4001)
	Check(orphan.Close())
}

// lockSegments keeps the tests that remove every segment without a file, in any process, from those that need one.
func lockSegments() (unlock func()) {
	file := Must(os.Open(".")) // the package's folder
	Check(syscall.Flock(int(file.Fd()), syscall.LOCK_EX))
	return func() { Check(file.Close()) }
}

func TestASegmentOutlivesAFileThatAStrangerHasSent(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux lists segments")
	}
	defer lockSegments()()
	dir := t.TempDir()
	s := sample(Must(create(dir, "here", 1<<20)), 30)
	kill(s)
	Check(os.Remove(s.path))
	Check(Must(Create(dir, "elsewhere", 1<<20)).Close())
	Equal(t, "files made for another destination", len(Must(os.ReadDir(dir))), 0)
	Check(Must(Create(dir, "here", 1<<20)).Close())
	orphan := Must(Adopt(dir, "here"))[0]
	Equal(t, "entries", len(numbers(t, orphan.Queues[0].Queue)), 30)
	orphan.Queues[0].Remove()
	Check(orphan.Close())
}

func pinned(name string) []byte {
	return Must(io.ReadAll(Must(gzip.NewReader(bytes.NewReader(Must(os.ReadFile("testdata/" + name)))))))
}

// TestASpoolOfVersion3 pins the format: the file must never be written again.
func TestASpoolOfVersion3(t *testing.T) {
	orphan := adoptBytes(t.TempDir(), pinned("v3.spool.gz"))
	q := orphan.Queues[0]
	if got := numbers(t, q.Queue); len(got) != 30 || got[29] != 29 || string(q.Label) != "label" || q.Word(0) != 7 || !q.Whole {
		t.Errorf("got the entries %v, the label %q and the word %d", got, q.Label, q.Word(0))
	}
	Check(orphan.Close())
}

func TestDamageToASpoolOfVersion2IsTold(t *testing.T) {
	orphan := adoptBytes(t.TempDir(), bytes.Replace(pinned("v2.spool.gz"), numbered(9), numbered(109), 1))
	kept, told := survivors(t, orphan.Queues[0])
	Equal(t, "entries, told and whole", [3]any{len(kept), told, orphan.Queues[0].Whole}, [3]any{9, true, false})
	Check(orphan.Close())
	orphan = adoptBytes(t.TempDir(), bytes.Replace(pinned("v2.spool.gz"), []byte("label"), []byte("libel"), 1))
	Equal(t, "a bad label is told", errors.Is(orphan.Damage(), ErrDamaged), true)
	Check(orphan.Close())
}

func TestBlankHeadersLeaveASpoolToItsOwnDestination(t *testing.T) {
	dir := t.TempDir()
	s := sample(Must(Create(dir, "here", 1<<20)), 30)
	Check(s.Close())
	Check(os.WriteFile(s.path, bytes.ReplaceAll(Must(os.ReadFile(s.path)), header(version, "here"), make([]byte, pageBytes)), 0o600))
	strangers, _ := Adopt(dir, "elsewhere")
	Equal(t, "orphans for another destination", len(strangers), 0)
	orphan := Must(Adopt(dir, "here"))[0]
	Equal(t, "entries", len(numbers(t, orphan.Queues[0].Queue)), 30)
	Check(orphan.Close())
}
