// Package spool keeps many queues of entries in one memory-mapped file. An
// append is a copy into memory, and yet outlives a killed process.
//
// The file is a pool of small pages, and a queue is a byte stream over the
// pages that it holds. So queues drain in any order, an idle one costs one page,
// and the pages in use stay few and hot. Integers are little-endian.
//
//	page 0    "splitpoint spool" version(4) length(4) destination
//	page      stream(8) index(8) then 496 bytes of that stream; stream 0 is free
//	frame     length(4) checksum(4) bytes; the checksum covers stream and offset too
//
// Queue n has two streams. Stream 2n is its head: eight words that change in
// place, and then frames with its label, of which the last counts. Stream 2n+1
// has a frame for each entry, from the offset in the head's first word on.
//
// Nothing is synced. After a power cut a queue ends at its first bad frame.
package spool

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	magic   = "splitpoint spool"
	version = 1

	// A file's name says how far it has come.
	unbornPrefix = "new-spool-"
	suffix       = ".spool"
	orphanSuffix = ".orphan"

	pageBytes   = 512
	pageHeader  = 16
	pagePayload = pageBytes - pageHeader
	growPages   = 512

	// slackBytes is address space beyond the limit, for queues' heads and for
	// one entry that is larger than the whole limit.
	slackBytes = 1 << 30
)

// ErrFull says that the spool is at its limit, or that its disk is full.
var ErrFull = errors.New("the spool is full")

// Spool is one file, locked by the process that has it open.
type Spool struct {
	path   string
	file   *os.File
	memory []byte
	limit  int // pages of entries
	// borrowed says that another process has the lock, and deletes the file.
	borrowed bool

	mu     sync.Mutex
	free   []uint32 // a stack, so that the same few pages are used again
	pages  int      // in the file
	held   int      // by entries
	queues int      // not yet removed
	lastID uint64
}

// Create makes a new spool in dir. Only Adopt with the same destination sees it.
func Create(dir, destination string, limitBytes int64) (*Spool, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	// It gets its real name only once it is locked, or it would pass for an orphan.
	file, err := os.CreateTemp(dir, unbornPrefix)
	if err != nil {
		return nil, err
	}
	s := &Spool{path: filepath.Join(dir, nextName(dir)), file: file, limit: int(limitBytes / pageBytes), pages: 1}
	if _, err = file.Write(header(destination)); err == nil {
		err = errors.Join(tryLock(file), os.Rename(file.Name(), s.path), s.mapFile(limitBytes+slackBytes))
	}
	if err != nil {
		os.Remove(file.Name())
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// MakePrivate makes a folder in a place that other users share. It refuses one
// that they made first, since they could delete the spools in it.
func MakePrivate(dir string) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	info, err := os.Lstat(dir)
	if err == nil && (!isOurs(info) || info.Mode()&(fs.ModeSymlink|0o077) != 0) {
		return fmt.Errorf("the spool folder %s is not private to this user: name another", dir)
	}
	return err
}

// nextName sorts after every spool in dir, whatever the clock does: a log's
// runs must be recovered in the order in which they were written.
func nextName(dir string) string {
	files, _ := os.ReadDir(dir)
	var last uint64
	for _, file := range files {
		serial, _, _ := strings.Cut(file.Name(), "-")
		if n, err := strconv.ParseUint(serial, 16, 63); err == nil {
			last = max(last, n)
		}
	}
	return fmt.Sprintf("%016x-%s%s", last+1, rand.Text()[:8], suffix)
}

func header(destination string) []byte {
	page := binary.LittleEndian.AppendUint32([]byte(magic), version)
	page = append(binary.LittleEndian.AppendUint32(page, uint32(len(destination))), destination...)
	return append(page, make([]byte, pageBytes)...)[:pageBytes]
}

func tryLock(file *os.File) error { return unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB) }

// mapFile opens the file anew. A mapping of the locked descriptor would keep
// the lock until a killed process's memory is torn down, which can be after its
// successor has started.
func (s *Spool) mapFile(size int64) error {
	file, err := os.OpenFile(s.path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	s.memory, err = unix.Mmap(int(file.Fd()), 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	return os.NewSyscallError("mmap", err)
}

// Close releases the file, and deletes it if no queue is left. No queue may be
// used afterwards.
func (s *Spool) Close() error {
	var err error
	if s.queues == 0 && !s.borrowed {
		err = os.Remove(s.path)
	}
	return errors.Join(err, s.unmap())
}

func (s *Spool) unmap() error {
	var err error
	if s.memory != nil {
		err = unix.Munmap(s.memory)
	}
	return errors.Join(err, s.file.Close())
}

// Bytes is how much of the spool entries take.
func (s *Spool) Bytes() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return int64(s.held) * pageBytes
}

func (s *Spool) page(number uint32) []byte {
	return s.memory[int(number)*pageBytes:][:pageBytes]
}

// extend gives a stream n more pages. They are labelled outside the lock, so
// that their cache misses overlap with those of the write that follows.
func (s *Spool) extend(st *stream, n int) error {
	had := len(st.pages)
	err := s.allot(st, n)
	for i := had; i < len(st.pages); i++ {
		binary.LittleEndian.PutUint64(s.page(st.pages[i])[8:], st.first+uint64(i))
		binary.LittleEndian.PutUint64(s.page(st.pages[i]), st.id)
	}
	return err
}

// allot takes free pages. A stream of entries must leave an eighth of its own
// size free, so that a runaway queue can't starve the others.
func (s *Spool) allot(st *stream, n int) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if st.entries() && s.held > 0 && s.held+n+len(st.pages)/8 > s.limit {
		return ErrFull
	}
	for len(s.free) < n {
		if err := s.grow(); err != nil {
			return err
		}
	}
	for range n {
		st.pages, s.free = append(st.pages, s.free[len(s.free)-1]), s.free[:len(s.free)-1]
	}
	if st.entries() {
		s.held += n
	}
	return nil
}

var zeros [growPages * pageBytes]byte

// grow writes real zeros: a store into a hole of a full disk would be a SIGBUS.
func (s *Spool) grow() error {
	if (s.pages+growPages)*pageBytes > len(s.memory) {
		return ErrFull
	}
	if _, err := s.file.WriteAt(zeros[:], int64(s.pages)*pageBytes); err != nil {
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	for i := range growPages {
		s.free = append(s.free, uint32(s.pages+growPages-1-i))
	}
	s.pages += growPages
	return nil
}

// shrink takes back a stream's first n pages.
func (s *Spool) shrink(st *stream, n int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := n - 1; i >= 0; i-- { // in reverse, so that they are handed out in order
		s.free = append(s.free, st.pages[i])
	}
	if st.entries() {
		s.held -= n
	}
	st.first += uint64(n)
	if n == len(st.pages) {
		st.pages = st.few[:0]
	} else {
		st.pages = st.pages[n:]
	}
}
