// Package spool keeps many queues of entries so that they outlive a killed
// process, and yet an append never touches a disk, which may be full or frozen.
//
// An append is a copy into a segment of shared memory, which the kernel keeps
// when the process dies. In the background, what has changed is mirrored to a
// file, for when the segment is lost too, and a large backlog is moved there.
// The file is never mapped, so the disk can hold up only a system call.
//
// The spool is a pool of small pages, and a queue is a byte stream over the
// pages that it holds. So queues drain in any order, an idle one costs one page,
// and the pages in use stay few and hot. Integers are little-endian.
//
//	name      serial, a hyphen, the segment's token, both in hexadecimal
//	page 0    "splitpoint spool" version(4) length(4) destination, and at its end checksum(4); page 512 is its twin
//	page      stream(5) checksum(3) index(6) resume(2) then 496 bytes of that stream; stream 0 is free
//	frame     length(4) checksum(4) bytes; the checksum covers stream and offset too
//	cell      number(8) checksum(4)
//	file      chunks of 512 pages: the even ones mirror memory, the odd ones hold what was moved
//
// Queue n has three streams. Stream 2n is its head: eight cells and a frame with
// its label, which all change in place. Stream 2n+2^39 is that one's twin, and lies
// in other chunks. Stream 2n+1 has a frame for each entry, from the offset in the first
// cell on. The last cell is 1 plus the offset after them, once the owner has closed the spool.
//
// Entries aren't synced. Past a bad frame reading goes on where a page's resume says that one begins.
//
// Version 2 had no twins, and checksums only in frames. Its pages began with stream(8) index(8),
// and of a head's frames the last counted. Version 1 also had no segment, and its pages lay anywhere in the file.
//
// What becomes of a recorder's unsaved records:
//
//   - The power fails: any may be lost. Those that reached the disk with their log's name are sent. A run
//     that is lost whole leaves a gap before the log's next. The file is fsynced once it is made, and when
//     a log's opening has reached no node in 0.5 to 1 s. Later ones may be lost, so the spool is then Partial.
//   - The disk is full, frozen or failing: recording and saving go on. Up to 256 MiB can wait in memory, and
//     then the spool is full. `Close` waits for the disk until a second after its context ends. `Open` fails
//     only if it can't make an empty file.
//   - The disk is frozen as a recorder starts: `Open` waits a second. Records are then kept in memory, also
//     through a kill, and saving begins two seconds later. A dead recorder's are sent once the disk answers,
//     which `Flush` and `Close` wait for. On macOS `Open` waits for the disk.
//   - It is killed, and one who can't see its memory sends the file: a log ends at the first hole in its last 10 s,
//     so that a later recorder which has the memory can send the rest.
//   - A part of the file is damaged, or can't be read: the records in and next to those 512-byte pages become
//     a gap, and `OnError` is told. What names a log is kept twice. If both copies are lost, so are its
//     records, and the file stays under the ending `.damaged`.
//
// On Linux the memory is a System V segment (`ipcs -m`), so the size of `/dev/shm` doesn't matter. It ends
// when its records are sent or in the file, and without a file it is sent by the next recorder on its folder.
// One on another folder removes it once its file has been deleted for ten minutes. systemd's `PrivateIPC` and
// `RemoveIPC` end it with the service. On macOS it is a POSIX one. Where the system gives none,
// `SpoolTrouble` says so, and a kill loses what the file lacked.
package spool

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

const (
	magic   = "splitpoint spool"
	version = 3

	// A file's name says how far it has come.
	unbornPrefix = "new-spool-"
	suffix       = ".spool"
	orphanSuffix = ".orphan"
	// damagedSuffix is for an orphan whose readable queues are all removed. No process opens it again.
	damagedSuffix = ".damaged"

	pageBytes   = 512
	pageHeader  = 16
	pagePayload = pageBytes - pageHeader
	chunkPages  = 512

	// memoryPages is the size of a segment, of which only what is used takes memory.
	memoryPages = 1 << 30 / pageBytes
	// usualResident is how much of a backlog stays in memory.
	usualResident = 32 << 20 / pageBytes
	// mostResident bounds the entries in memory, when the disk doesn't take them.
	mostResident = 256 << 20 / pageBytes
)

// ErrFull says that the spool is at its limit, or that its memory is full and its disk takes no more.
var ErrFull = errors.New("the spool is full")

// ErrSilent is the Trouble of a spool whose disk has yet to make its file. The disk may only be busy.
var ErrSilent = errors.New("it doesn't answer")

// storage is what the spool needs of its file once that is open. Tests make it fail.
type storage interface {
	ReadAt(b []byte, offset int64) (int, error)
	WriteAt(b []byte, offset int64) (int, error)
	Sync() error
	Close() error
}

// Spool is one file, locked by the process that has it open, and its segment.
type Spool struct {
	path    string
	file    storage // nil until the disk has made it
	named   chan struct{}
	segment *segment // nil if an orphan's is lost
	spiller *spiller // nil in an orphan
	scribe  *scribe  // which has this in its place
	version uint32
	// Limits on the pages of entries: in all, in memory as a rule, and in memory at most.
	limit, usual, most int
	// damaged says that an orphan has entries that no Leftover shows.
	damaged bool
	partial atomic.Bool // see MarkPartial
	behind  atomic.Bool // see SetBehind

	unrepeatable atomic.Bool // see SetUnrepeatable
	marking      sync.Mutex  // for changes of those three
	trouble      atomic.Pointer[error]
	unsynced     atomic.Pointer[error] // see keepSynced

	mu         sync.Mutex // never held across a call to the disk, and taken after a queue's
	free       [2]pageSet // the second is for twins
	freeOnDisk []page
	diskChunks int
	held       int // pages of entries
	resident   int // those of them that are in memory
	queues     []*Queue
	lastID     uint64
}

// namingPatience is how long Create waits for a disk that may be frozen.
const namingPatience = time.Second

// Create makes a new spool in dir. Only Adopt with the same destination sees it.
// If the disk doesn't answer, the spool takes entries before it has a file: see Named.
func Create(dir, destination string, limitBytes int64) (*Spool, error) {
	return createIn(dir, makeFolder, destination, limitBytes)
}

// CreatePrivate is Create for a folder in a place that other users share.
func CreatePrivate(dir, destination string, limitBytes int64) (*Spool, error) {
	return createIn(dir, makePrivate, destination, limitBytes)
}

func createIn(dir string, makeDir func(string) error, destination string, limitBytes int64) (*Spool, error) {
	s, err := newSpool(dir, destination, limitBytes)
	if err != nil {
		return nil, err
	}
	named := make(chan error, 1)
	go func() { named <- s.name(makeDir) }()
	select {
	case err = <-named:
	case <-time.After(namingPatience):
		if s.segment.markNameless(true) {
			s.note(ErrSilent)
			go s.runOnceNamed(named, makeDir)
			return s, nil
		}
		err = <-named // only its file could lead another process to the segment
	}
	if err != nil {
		s.segment.remove()
		return nil, errors.Join(err, s.segment.detach())
	}
	close(s.named)
	go s.spiller.run()
	return s, nil
}

func (s *Spool) runOnceNamed(named <-chan error, makeDir func(string) error) {
	err := <-named
	for close(s.named); err != nil; err = s.name(makeDir) {
		s.note(err)
		select {
		case <-time.After(retryEvery):
		case <-s.spiller.stopping:
			close(s.spiller.stopped)
			return
		}
	}
	s.segment.markNameless(false)
	s.spiller.run()
}

// Named is closed once the disk has answered. By then Adopt also sees the spools whose owners died before it did.
func (s *Spool) Named() <-chan struct{} { return s.named }

// newSpool touches no disk.
func newSpool(dir, destination string, limitBytes int64) (*Spool, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	s := &Spool{version: version, named: make(chan struct{}), limit: int(limitBytes / pageBytes), usual: usualResident, most: mostResident}
	if s.segment, err = newSegment(dir, destination); err != nil {
		return nil, err
	}
	s.choosePath(dir, uint64(time.Now().UnixNano())) // should it die without a file, the time is all that tells its turn
	s.spiller = newSpiller(s)
	s.segment.use(2 * chunkPages)
	for pool, first := range []page{0, twinHeader} {
		s.free[pool].addChunk(first + 1)
		copy(s.segment.page(first), header(version, destination))
		s.spiller.changed(first)
	}
	return s, nil
}

// choosePath puts the token in the name, because a full disk may take a name, and no bytes.
func (s *Spool) choosePath(dir string, serial uint64) {
	s.path = filepath.Join(dir, fmt.Sprintf("%016x-%x%s", serial, s.segment.token, suffix))
	s.segment.label(s.path)
}

// name makes the spool's file.
func (s *Spool) name(makeDir func(string) error) error {
	dir := filepath.Dir(s.path)
	if err := makeDir(dir); err != nil {
		return err
	}
	// It gets its real name only once it is locked, or it would pass for an orphan.
	file, err := os.CreateTemp(dir, unbornPrefix)
	if err != nil {
		return err
	}
	nameOrphans(dir, s.segment)
	removeAbandoned(abandonedAfter)
	s.choosePath(dir, nextSerial(dir))
	if err = tryLock(file); err == nil {
		err = os.Rename(file.Name(), s.path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()), file.Close())
	}
	s.file = file
	return nil
}

func makeFolder(dir string) error { return os.MkdirAll(dir, 0o700) }

// makePrivate refuses a folder that other users made first, since they could delete the spools in it.
func makePrivate(dir string) error {
	if err := makeFolder(dir); err != nil {
		return err
	}
	info, err := os.Lstat(dir)
	if err == nil && (!isOurs(info) || info.Mode()&(fs.ModeSymlink|0o077) != 0) {
		return fmt.Errorf("the spool folder %s is not private to this user: name another", dir)
	}
	return err
}

// nextSerial sorts after every spool in dir, whatever the clock does: a log's
// runs must be recovered in the order in which they were written.
func nextSerial(dir string) uint64 {
	files, _ := os.ReadDir(dir)
	var last uint64
	for _, file := range files {
		serial, _, _ := strings.Cut(file.Name(), "-")
		if n, err := strconv.ParseUint(serial, 16, 63); err == nil {
			last = max(last, n)
		}
	}
	return last + 1
}

// header returns page 0.
func header(version uint32, destination string) []byte {
	b := binary.LittleEndian.AppendUint32([]byte(magic), version)
	b = append(binary.LittleEndian.AppendUint32(b, uint32(len(destination))), destination...)
	b = append(b, make([]byte, pageBytes)...)[:pageBytes]
	if version >= 3 {
		binary.LittleEndian.PutUint32(b[headerSumAt:], headerSum(b))
	}
	return b
}

const headerSumAt = pageBytes - 4

func headerSum(header []byte) uint32 { return uint32(xxh3.Hash(header[:headerSumAt])) }

func tryLock(file *os.File) error { return unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB) }

// Close releases the spool, and deletes it if no queue is left. It waits for the
// disk. No queue may be used afterwards.
func (s *Spool) Close() error {
	var err error
	needless := len(s.queues) == 0
	if s.spiller != nil {
		s.spiller.stop()
	}
	if s.scribe.finish(); s.file != nil {
		err = s.notePartial()
		needless = needless && err == nil
	}
	mirrored := s.spiller != nil && s.spiller.leave(err == nil) // if the disk fails, the segment stays, and nothing is lost
	switch {
	case needless && s.damaged:
		err = os.Rename(s.path, withSuffix(s.path, damagedSuffix))
	case needless && s.file != nil:
		if !s.partial.Load() {
			noteSpent(filepath.Dir(s.path), s.ID())
		}
		err = os.Remove(s.path)
	}
	if errors.Is(err, fs.ErrNotExist) { // an adopter that couldn't see the segment has deleted it
		err = nil
	}
	if needless || mirrored {
		s.segment.remove()
	}
	return errors.Join(err, s.release())
}

func (s *Spool) release() error {
	if s.file == nil {
		return s.segment.detach()
	}
	return errors.Join(s.segment.detach(), s.file.Close())
}

// Bytes is how much of the spool entries take.
func (s *Spool) Bytes() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return int64(s.held) * pageBytes
}

// IsTight reports whether entries that wait much longer may be lost, for lack of room or of a sound disk.
func (s *Spool) IsTight() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.held > s.limit*3/4 || s.trouble.Load() != nil
}

// Trouble says why entries are less safe than they should be, if they are: the
// disk's last failure, unless what failed has been written since, or the lack of shared memory.
func (s *Spool) Trouble() error {
	if err := cmp.Or(s.trouble.Load(), s.unsynced.Load()); err != nil {
		return *err
	}
	return s.segment.unshared
}

// allot takes free pages. A stream of entries must leave an eighth of its own
// size free, in the spool and in memory, so that a runaway queue can't starve the others.
func (s *Spool) allot(st *stream, n int) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if st.entries() && s.held > 0 && (s.held+n+len(st.pages)/8 > s.limit || s.resident+n+(len(st.pages)-st.moved)/8 > s.most) {
		return ErrFull
	}
	free := &s.free[st.id/twinBit]
	for free.count < n {
		first := s.segment.used()
		if first == memoryPages {
			return ErrFull
		}
		s.segment.use(first + chunkPages)
		free.addChunk(first)
	}
	st.pages = free.take(st.pages, n)
	if st.entries() {
		s.held, s.resident = s.held+n, s.resident+n
	}
	return nil
}

// allotOnDisk takes free pages of the file.
func (s *Spool) allotOnDisk(pages []page, n int) []page {
	s.mu.Lock()
	defer s.mu.Unlock()
	for ; len(s.freeOnDisk) < n; s.diskChunks++ {
		s.freeOnDisk = pushChunk(s.freeOnDisk, movedChunk(s.diskChunks))
	}
	for range n {
		last := len(s.freeOnDisk) - 1
		pages, s.freeOnDisk = append(pages, s.freeOnDisk[last]), s.freeOnDisk[:last]
	}
	return pages
}

func pushChunk(free []page, first page) []page {
	for i := range page(chunkPages) {
		free = append(free, first+chunkPages-1-i)
	}
	return free
}

// giveBack frees a stream's pages, and notes how many fewer entries hold, in all and in memory.
func (s *Spool) giveBack(stream uint64, pages []page, held, resident int) {
	if s.spiller == nil { // an orphan takes no more
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := len(pages) - 1; i >= 0; i-- { // in reverse, so that they are handed out in order
		if pages[i]&onDisk == 0 {
			s.free[stream/twinBit].add(pages[i])
		} else {
			s.freeOnDisk = append(s.freeOnDisk, pages[i])
		}
	}
	s.held, s.resident = s.held-held, s.resident-resident
}
