package spool

import (
	"bytes"
	"errors"
	"os"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	. "example.com/splitpoint/internal/base/expect"
)

// cachedFile has Linux's habit: a failed fsync leaves its pages readable and clean, so no later one writes them.
type cachedFile struct {
	storage
	mu      sync.Mutex
	failing bool
	dirty   map[int64][]byte // by offset
	durable []byte
}

func (f *cachedFile) WriteAt(b []byte, offset int64) (int, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for at := 0; at < len(b); at += pageBytes {
		f.dirty[offset+int64(at)] = bytes.Clone(b[at:][:pageBytes])
	}
	return f.storage.WriteAt(b, offset)
}

func (f *cachedFile) Sync() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	defer clear(f.dirty)
	if f.failing {
		return syscall.EIO
	}
	for offset, b := range f.dirty {
		f.durable = append(f.durable, make([]byte, max(0, int(offset)+len(b)-len(f.durable)))...)
		copy(f.durable[offset:], b)
	}
	return nil
}

func (f *cachedFile) fail(failing bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.failing = failing
}

func TestAFailedSyncIsToldUntilItsPagesAreWrittenAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := Must(create(t.TempDir(), "here", 1<<30))
		file := &cachedFile{storage: s.file, failing: true, dirty: map[int64][]byte{}}
		s.file, s.usual = file, 64
		go s.spiller.run()
		defer func() { Check(s.Close()) }()
		q := Must(s.NewQueue([]byte("label")))
		backlog(q, 0, 3000) // most of which is moved out of memory
		time.Sleep(time.Second)
		s.Sync()
		backlog(q, 3000, 3010)
		time.Sleep(time.Second)
		Equal(t, "the failure is told after later writes", errors.Is(s.Trouble(), syscall.EIO), true)

		file.fail(false)
		time.Sleep(time.Minute)
		Equal(t, "trouble once the disk works", s.Trouble(), nil)
		cached := bytes.TrimRight(Must(os.ReadFile(s.path)), "\x00")
		file.mu.Lock()
		defer file.mu.Unlock()
		Equal(t, "a power cut would leave all of the file", bytes.Equal(bytes.TrimRight(file.durable, "\x00"), cached), true)
	})
}
