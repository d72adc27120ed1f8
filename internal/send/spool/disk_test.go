package spool

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	. "example.com/splitpoint/internal/base/expect"
)

// faultyFile asks its test before each call.
type faultyFile struct {
	storage
	beforeWrite func() error
	beforeRead  func(from, to int64) error
	beforeSync  func() error
}

func (f *faultyFile) Sync() error {
	if err := f.beforeSync(); err != nil {
		return err
	}
	return f.storage.Sync()
}

func (f *faultyFile) WriteAt(b []byte, offset int64) (int, error) {
	if f.beforeWrite != nil {
		if err := f.beforeWrite(); err != nil {
			return 0, err
		}
	}
	return f.storage.WriteAt(b, offset)
}

func (f *faultyFile) ReadAt(b []byte, offset int64) (int, error) {
	if f.beforeRead != nil {
		if err := f.beforeRead(offset, offset+int64(len(b))); err != nil {
			return 0, err
		}
	}
	return f.storage.ReadAt(b, offset)
}

// onFaultyFile returns a queue of a spool that keeps 32 KiB in memory as a rule, and 1 MiB at most.
func onFaultyFile(t *testing.T, file *faultyFile) (*Spool, *Queue) {
	s := Must(create(t.TempDir(), "here", 1<<30))
	file.storage, s.file, s.usual, s.most = s.file, file, 64, 2048
	go s.spiller.run()
	t.Cleanup(func() { Check(s.Close()) })
	return s, Must(s.NewQueue([]byte("label")))
}

func numbered(n int) []byte {
	return bytes.Repeat(binary.LittleEndian.AppendUint32(nil, uint32(n)), 1+n%100)
}

// numbers returns those of a queue's entries.
func numbers(t *testing.T, q *Queue) (list []int) {
	entries, _ := contents(q)
	for _, entry := range entries {
		n := int(binary.LittleEndian.Uint32(entry))
		if list = append(list, n); !bytes.Equal(entry, numbered(n)) {
			t.Fatalf("an entry reads %v", entry)
		}
	}
	return list
}

// backlog appends entries no faster than a sound disk takes them.
func backlog(q *Queue, from, to int) {
	for n := from; n < to; n++ {
		if Check(q.Append(numbered(n))); n%1000 == 0 {
			time.Sleep(time.Second)
		}
	}
	time.Sleep(time.Second)
}

func TestASpoolGoesOnWithoutItsDisk(t *testing.T) {
	for _, state := range []string{"frozen", "full"} {
		t.Run(state, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				mended := make(chan struct{})
				s, q := onFaultyFile(t, &faultyFile{beforeWrite: func() error {
					select {
					case <-mended:
					default:
						if state == "full" {
							return syscall.ENOSPC
						}
						<-mended
					}
					return nil
				}})
				for range 20 { // far more than memory holds, so long as it drains
					backlog(q, 0, 1000)
					Equal(t, "entries", len(numbers(t, q)), 1000)
					q.Release(q.End())
				}
				kept := 0
				for q.Append(numbered(kept)) == nil {
					kept++
				}
				Equal(t, "memory is bounded", s.Bytes() > 7<<17 && s.Bytes() <= 1<<20, true)
				Check(Must(s.NewQueue([]byte("quiet"))).Append(numbered(1)))
				Equal(t, "the failure is told", errors.Is(s.Trouble(), syscall.ENOSPC), state == "full")

				close(mended)
				time.Sleep(time.Second)
				backlog(q, kept, 30_000)
				Equal(t, "entries", len(numbers(t, q)), 30_000)
				Equal(t, "trouble", s.Trouble(), nil)
			})
		})
	}
}

func TestABadPageLosesOnlyItsNeighbours(t *testing.T) {
	const bad = 3*chunkPages*pageBytes + 1000
	for _, fault := range []string{"once", "unreadable", "changed"} {
		t.Run(fault, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				failures := map[string]int{"once": 1, "unreadable": 1000}[fault]
				s, q := onFaultyFile(t, &faultyFile{beforeRead: func(from, to int64) error {
					if from <= bad && bad < to && failures > 0 {
						failures--
						return syscall.EIO
					}
					return nil
				}})
				if backlog(q, 0, 10_000); fault == "changed" {
					Must(s.file.WriteAt([]byte("noise"), bad))
				}
				got := numbers(t, q)
				lost := 10_000 - len(got)
				if got[0] != 0 || got[len(got)-1] != 9999 || lost > 700 || (lost == 0) != (fault == "once") || (lost == 0) != (s.Trouble() == nil) {
					t.Errorf("lost %d entries, with the trouble %v", lost, s.Trouble())
				}
			})
		})
	}
}

func TestEntriesAreReadWhileTheyAreMoved(t *testing.T) {
	const count = 100_000
	s := Must(create(t.TempDir(), "here", 1<<30))
	s.usual = 0
	q, done := Must(s.NewQueue([]byte("label"))), make(chan struct{})
	var mu sync.Mutex
	var running sync.WaitGroup
	running.Go(func() {
		for n := range count {
			mu.Lock()
			Check(q.Append(numbered(n)))
			mu.Unlock()
		}
	})
	running.Go(func() {
		for Must(s.spiller.pass()); ; Must(s.spiller.pass()) {
			select {
			case <-done:
				return
			default:
				runtime.Gosched()
			}
		}
	})
	var read []byte
	for n, offset := 0, uint64(0); n < count; runtime.Gosched() {
		mu.Lock()
		q.Release(offset)
		view := q.From(offset)
		mu.Unlock()
		read, offset, _ = view.Read(read, 32<<10)
		for entry := range Entries(read) {
			if !bytes.Equal(entry, numbered(n)) {
				t.Fatalf("entry %d reads %v", n, entry)
			}
			n++
		}
	}
	close(done)
	running.Wait()
	q.Release(q.End())
	Equal(t, "pages held and in memory", [2]int{s.held, s.resident}, [2]int{})
	s.segment.remove()
	kill(s)
}

func TestAKillLosesNothingThatTheDiskRefused(t *testing.T) {
	dir := t.TempDir()
	s := Must(create(dir, "here", 1<<30))
	s.file = &faultyFile{storage: s.file, beforeWrite: func() error { return syscall.EIO }}
	go s.spiller.run()
	q := Must(s.NewQueue([]byte("label")))
	for n := range 5000 {
		Check(q.Append(numbered(n)))
	}
	Check(s.Close())
	Equal(t, "bytes in the file", int(Must(os.Stat(s.path)).Size()), 0)
	orphan := Must(Adopt(dir, "here"))[0]
	Equal(t, "entries", len(numbers(t, orphan.Queues[0].Queue)), 5000)
	orphan.Queues[0].Remove()
	Check(orphan.Close())
}

func TestASegmentEndsWithItsFile(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux lists segments")
	}
	s := Must(create(t.TempDir(), "here", 1<<20))
	kill(s)
	survives := func() bool {
		defer lockSegments()()
		removeAbandoned(0)
		found := findSegment(s.path)
		return found != nil && found.detach() == nil
	}
	Equal(t, "it survives with its file", survives(), true)
	Check(os.Remove(s.path))
	Equal(t, "it survives without", survives(), false)
}

// A successor sends what an owner had taken while the disk didn't answer, whether or not that lived to see it answer.
func TestASpoolTakesEntriesBeforeItsDiskAnswers(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux lists segments")
	}
	for name, answer := range map[string]error{"a kill": nil, "a failure": syscall.EIO, "a thaw": nil} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir, thaw := t.TempDir(), make(chan struct{})
			s := Must(createIn(dir, func(string) error { <-thaw; return answer }, "here", 1<<30))
			Equal(t, "it tells of trouble", s.Trouble() != nil, true)
			q := Must(s.NewQueue([]byte("label")))
			for n := range 5000 {
				Check(q.Append(numbered(n)))
			}
			if name == "a kill" {
				kill(s)
			} else {
				close(thaw)
				Check(s.Close())
			}
			Check(Must(Create(t.TempDir(), "here", 1<<20)).Close()) // another folder's leaves it alone
			unlock := lockSegments()
			removeAbandoned(0)
			unlock()
			successor := Must(Create(dir, "here", 1<<20))
			<-successor.Named()
			orphan := Must(Adopt(dir, "here"))[0]
			Equal(t, "entries", len(numbers(t, orphan.Queues[0].Queue)), 5000)
			Equal(t, "whole, and the older", orphan.Queues[0].Whole && orphan.path < successor.path, true)
			orphan.Queues[0].Remove()
			Check(errors.Join(orphan.Close(), successor.Close()))
			Equal(t, "its segment is gone", findSegment(orphan.path) == nil, true)
		})
	}
}

func TestASlowSyncHoldsNothingUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		syncs := make(chan struct{})
		s, q := onFaultyFile(t, &faultyFile{beforeSync: func() error { syncs <- struct{}{}; return nil }})
		for range 5 {
			s.Sync()
			synctest.Wait()
		}
		backlog(q, 0, 30_000)
		Equal(t, "entries", len(numbers(t, q)), 30_000)
		<-syncs
		<-syncs // for all that were asked for during the first
		synctest.Wait()
		Equal(t, "trouble", s.Trouble(), nil)
	})
}
