package spool

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
)

// contents returns a queue's entries, and the offset after each.
func contents(q *Queue) (entries [][]byte, ends []uint64) {
	for offset := q.Start(); offset < q.End(); {
		var read []byte
		read, offset, _ = q.From(offset).Read(nil, 700)
		for entry, after := range Entries(read) {
			entries, ends = append(entries, entry), append(ends, offset-after)
		}
	}
	return entries, ends
}

// create returns a spool whose spiller isn't running.
func create(dir, destination string, limitBytes int64) (*Spool, error) {
	s := Must(newSpool(dir, destination, limitBytes))
	return s, s.name(makeFolder)
}

// kill leaves what a kill would, of a spool whose spiller isn't running.
func kill(s *Spool) { Check(s.release()) }

// TestQueuesOutliveTheirProcess compares adopted queues with plain slices,
// after enough appends, releases and removals that every page has been reused.
// The owner closes the spool, is killed, or goes down with its container.
func TestQueuesOutliveTheirProcess(t *testing.T) {
	for seed := range uint64(30) {
		random, dir := rand.New(rand.NewPCG(seed, 0)), t.TempDir()
		s := Must(create(dir, "here", 1<<20))
		s.usual = random.IntN(20)
		var queues []*Queue
		entries, labels := map[*Queue][][]byte{}, map[*Queue]string{}
		for step := range 3000 {
			if len(queues) < 5 {
				label := strings.Repeat(fmt.Sprint(step), 1+random.IntN(300))
				q := Must(s.NewQueue([]byte(label)))
				q.SetWord(Words-1, uint64(len(label)))
				queues, labels[q] = append(queues, q), label
			}
			if random.IntN(30) == 0 {
				Must(s.spiller.pass())
			}
			i := random.IntN(len(queues))
			switch q, choice := queues[i], random.IntN(100); {
			case choice == 0:
				q.Remove()
				queues = slices.Delete(queues, i, i+1)
			case choice < 15 && len(entries[q]) > 0:
				_, ends := contents(q)
				n := random.IntN(len(ends))
				q.Release(ends[n])
				entries[q] = entries[q][n+1:]
			default:
				entry := bytes.Repeat([]byte{byte(step)}, random.IntN(1<<random.IntN(12)))
				entries[q] = append(entries[q], Must(entry, q.Append(entry)))
			}
		}
		inUse, segmentLost := len(Must(Adopt(dir, "here"))) == 0, seed%3 == 2
		switch seed % 3 {
		case 0:
			go s.spiller.run()
			Check(s.Close())
		case 2:
			Must(s.spiller.pass())
			s.segment.remove()
			fallthrough
		default:
			kill(s)
		}
		if !inUse || len(Must(Adopt(dir, "elsewhere"))) > 0 {
			t.Fatal("adopted a spool that is in use, or is for another destination")
		}
		orphan := Must(Adopt(dir, "here"))[0]
		if len(orphan.Queues) != len(queues) {
			t.Fatalf("seed %d: %d queues, want %d", seed, len(orphan.Queues), len(queues))
		}
		for i, q := range orphan.Queues {
			got, _ := contents(q.Queue)
			if want := queues[i]; string(q.Label) != labels[want] || q.Word(Words-1) != uint64(len(labels[want])) || q.Whole == segmentLost || !slices.EqualFunc(got, entries[want], bytes.Equal) {
				t.Errorf("seed %d: queue %d differs", seed, i)
			}
			q.Remove()
		}
		if orphan.Close() != nil || len(Must(os.ReadDir(dir))) > len(partialIn(dir)) {
			t.Error("a spool with no queues was not deleted")
		}
		Equal(t, "it is noted as partial", len(partialIn(dir)) == 1, segmentLost)
	}
}

func TestACopyOfASpoolLeavesTheOriginalsMemoryAlone(t *testing.T) {
	dir, copied := t.TempDir(), t.TempDir()
	s := Must(create(dir, "here", 1<<20))
	q := Must(s.NewQueue([]byte("label")))
	Check(q.Append([]byte("copied")))
	Must(s.spiller.pass())
	Check(os.CopyFS(copied, os.DirFS(dir)))
	Check(q.Append([]byte("later")))

	orphan := Must(Adopt(copied, "here"))[0]
	got, _ := contents(orphan.Queues[0].Queue)
	Equal(t, "the copy's entries", fmt.Sprintf("%s", got), "[copied]")
	Equal(t, "the copy is whole", orphan.Queues[0].Whole, false)
	orphan.Queues[0].Remove()
	Check(orphan.Close())

	kill(s)
	orphan = Must(Adopt(dir, "here"))[0]
	got, _ = contents(orphan.Queues[0].Queue)
	Equal(t, "the original's entries", fmt.Sprintf("%s", got), "[copied later]")
	orphan.Queues[0].Remove()
	Check(orphan.Close())
}

func TestOrphansComeOldestFirst(t *testing.T) {
	dir := t.TempDir()
	for n := range 20 {
		s := Must(Create(dir, "here", 1<<20))
		Must(s.NewQueue([]byte{byte(n)}))
		Must(0, s.Close())
	}
	for n, orphan := range Must(Adopt(dir, "here")) {
		if got := orphan.Queues[0].Label[0]; int(got) != n {
			t.Errorf("spool %d came in place %d", got, n)
		}
		Must(0, orphan.Close())
	}
}

func TestAKilledProcessLetsGoAtOnce(t *testing.T) {
	const folderVariable = "SPLITPOINT_TEST_SPOOL_IN"
	if dir := os.Getenv(folderVariable); dir != "" {
		s := Must(Create(dir, "here", 1<<30))
		<-s.Named()
		q := Must(s.NewQueue([]byte("label")))
		Must(0, q.Append([]byte("last words")))
		Must(0, syscall.Kill(os.Getpid(), syscall.SIGKILL))
		select {}
	}
	dir, child := t.TempDir(), exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), folderVariable+"="+dir)
	killed := child.Run()
	orphans := Must(Adopt(dir, "here"))
	if len(orphans) != 1 || string(orphans[0].Queues[0].Newest) != "last words" {
		t.Fatalf("after %v, adopted %v", killed, orphans)
	}
	orphans[0].Queues[0].Remove()
	Check(orphans[0].Close())
	Equal(t, "the segment is gone", findSegment(orphans[0].path) == nil, true)
}

func TestOneQueueCannotTakeAllTheRoom(t *testing.T) {
	s := Must(Create(t.TempDir(), "here", 1<<20))
	defer s.Close()
	hot, quiet := Must(s.NewQueue([]byte("hot"))), Must(s.NewQueue([]byte("quiet")))
	entry := make([]byte, 100)
	for hot.Append(entry) == nil {
	}
	if held := s.Bytes(); held < 7<<17 || !errors.Is(hot.Append(entry), ErrFull) || quiet.Append(entry) != nil {
		t.Errorf("the hot queue holds %d bytes", held)
	}
	hot.Release(hot.End())
	if quiet.Release(quiet.End()); s.Bytes() != 0 {
		t.Errorf("empty queues hold %d bytes", s.Bytes())
	}
}

// FuzzAdopt damages a spool as a power cut might. Whatever survives must be
// entries that were appended, in order, and none may be missing untold.
func FuzzAdopt(f *testing.F) {
	s := Must(Create(f.TempDir(), "here", 1<<20))
	q := Must(s.NewQueue([]byte("label")))
	for n := range 30 {
		Must(0, q.Append(numbered(n)))
	}
	Must(0, s.Close())
	whole := Must(os.ReadFile(s.path))[:12*pageBytes] // without the twins
	f.Add(uint16(1500), []byte{1})
	f.Add(uint16(pageBytes+pageHeader), []byte{255, 255, 255, 255, 255, 255, 255, 255})
	f.Fuzz(func(t *testing.T, at uint16, damage []byte) {
		dir, damaged := t.TempDir(), bytes.Clone(whole)
		copy(damaged[int(at)%len(damaged):], damage)
		Must(0, os.WriteFile(dir+"/a"+suffix, damaged, 0o600))
		orphans, _ := Adopt(dir, "here")
		for _, orphan := range orphans {
			for _, q := range orphan.Queues {
				kept, told := survivors(t, q)
				if !slices.IsSorted(kept) || len(kept) < 30 && !told && q.Whole {
					t.Errorf("the entries %v pass for all", kept)
				}
				q.Release(q.End())
				q.Remove()
			}
			Must(0, orphan.Close())
		}
	})
}

func TestEachOrphanGoesToOneOfSeveralAdopters(t *testing.T) {
	const spools, adopters = 30, 4
	dir := t.TempDir()
	for range spools {
		s := Must(Create(dir, "here", 1<<20))
		Must(s.NewQueue([]byte("label")))
		if err := s.Close(); err != nil {
			t.Fatal(err)
		}
	}
	found := make(chan []Orphan)
	for range adopters {
		go func() { found <- Must(Adopt(dir, "here")) }()
	}
	var all []Orphan
	for range adopters {
		all = append(all, <-found...)
	}
	distinct := map[uint64]bool{}
	for _, orphan := range all {
		distinct[orphan.ID()] = true
		_ = orphan.Close()
	}
	if len(all) != spools || len(distinct) != spools {
		t.Errorf("they adopted %d orphans, of which %d differ", len(all), len(distinct))
	}
}

func TestAFolderThatOthersCanChangeIsRefused(t *testing.T) {
	dir, link := filepath.Join(t.TempDir(), "spools"), filepath.Join(t.TempDir(), "link")
	Check(errors.Join(makePrivate(dir), makePrivate(dir), os.Symlink(dir, link)))
	Equal(t, "a link is refused", makePrivate(link) != nil, true)
	Check(os.Chmod(dir, 0o777))
	Equal(t, "an open folder is refused", makePrivate(dir) != nil, true)
}

// TestASpoolOfVersion2 pins the format: the file must never be written again.
func TestASpoolOfVersion2(t *testing.T) {
	dir, pinned := t.TempDir(), Must(gzip.NewReader(bytes.NewReader(Must(os.ReadFile("testdata/v2.spool.gz")))))
	Check(os.WriteFile(dir+"/a"+suffix, Must(io.ReadAll(pinned)), 0o600))
	orphan := Must(Adopt(dir, "here"))[0]
	q := orphan.Queues[0]
	if got := numbers(t, q.Queue); len(got) != 30 || got[29] != 29 || string(q.Label) != "label" || q.Word(0) != 7 || !q.Whole {
		t.Errorf("got the entries %v, the label %q and the word %d", got, q.Label, q.Word(0))
	}
	Check(orphan.Close())
}
