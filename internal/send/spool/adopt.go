package spool

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Orphan is a spool whose owner has gone, and the queues left in it, oldest
// first. They can be read, released and removed, but take no new entries.
type Orphan struct {
	*Spool
	Queues []Leftover
	// Borrowed says that another process has adopted it, and may be at work on it.
	// Sharing is safe, since an orphan's entries never change.
	Borrowed bool
}

// Leftover is an orphan's queue.
type Leftover struct {
	*Queue
	Label  []byte
	Newest []byte // its last entry, if it has any
	// Whole says that it surely has all that its owner appended. Otherwise the
	// machine or the container went down, and may have taken the newest entries.
	Whole bool
}

// Adopt opens the spools in dir that are for the destination and have no owner,
// oldest first. Files that it can't read are left alone, and named in the error.
func Adopt(dir, destination string) (orphans []Orphan, err error) {
	note := func(path string, failure error) {
		if failure != nil && !errors.Is(failure, errInUse) && !errors.Is(failure, errElsewhere) && !errors.Is(failure, fs.ErrNotExist) {
			err = errors.Join(err, fmt.Errorf("spool %s: %w", path, failure))
		}
	}
	files, _ := os.ReadDir(dir)
	for _, file := range files {
		if path := filepath.Join(dir, file.Name()); filepath.Ext(path) == suffix {
			note(path, renameIfOrphaned(path, destination))
		} else {
			removeIfStillborn(path)
		}
	}
	files, listErr := os.ReadDir(dir)
	deadline := time.Now().Add(dyingTime)
	for _, file := range files {
		path := filepath.Join(dir, file.Name())
		if filepath.Ext(path) != orphanSuffix {
			continue
		}
		s, openErr := open(path, destination, unix.LOCK_EX)
		for ; errors.Is(openErr, errInUse) && time.Now().Before(deadline); s, openErr = open(path, destination, unix.LOCK_EX) {
			time.Sleep(time.Millisecond)
		}
		if errors.Is(openErr, errInUse) {
			s, openErr = open(path, destination, unix.LOCK_UN)
		}
		if note(path, openErr); openErr != nil {
			continue
		}
		if queues, readErr := s.recover(); readErr != nil {
			note(path, errors.Join(readErr, s.release()))
		} else {
			orphans = append(orphans, Orphan{s, queues, s.borrowed})
		}
	}
	return orphans, errors.Join(listErr, err)
}

// renameIfOrphaned looks with a shared lock. Only an owner ever holds a file
// exclusively under its first name, so nobody takes an adopter for one.
func renameIfOrphaned(path, destination string) error {
	s, err := open(path, destination, unix.LOCK_SH)
	if err != nil {
		return err
	}
	return errors.Join(s.release(), os.Rename(path, orphanName(path)))
}

func orphanName(path string) string { return strings.TrimSuffix(path, suffix) + orphanSuffix }

// dyingTime is how long to wait for an orphan that another process has adopted.
// If that one was killed, it may let go of its Turn before its files.
const dyingTime = time.Second / 2

var (
	errInUse     = errors.New("it is in use")
	errElsewhere = errors.New("it is for another destination")
)

// removeIfStillborn deletes what a process left that was killed inside Create.
func removeIfStillborn(path string) {
	number, ours := strings.CutPrefix(filepath.Base(path), unbornPrefix)
	if _, err := strconv.ParseUint(number, 10, 64); !ours || err != nil {
		return
	}
	if info, err := os.Lstat(path); err == nil && info.Mode().IsRegular() && info.Size() <= pageBytes && time.Since(info.ModTime()) > time.Hour {
		_ = os.Remove(path)
	}
}

func open(path, destination string, lock int) (_ *Spool, err error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			file.Close()
		}
	}()
	if err := unix.Flock(int(file.Fd()), lock|unix.LOCK_NB); errors.Is(err, unix.EWOULDBLOCK) {
		return nil, errInUse
	} else if err != nil {
		return nil, err
	}
	info, err := os.Stat(path) // by name: its owner may have deleted it before letting go
	if err != nil {
		return nil, err
	}
	if !isOurs(info) {
		return nil, errors.New("it belongs to another user")
	}
	s := &Spool{path: path, file: file, segment: findSegment(path), borrowed: lock == unix.LOCK_UN}
	if err := s.checkHeader(destination); err != nil {
		return nil, errors.Join(err, s.segment.detach())
	}
	return s, nil
}

func (s *Spool) checkHeader(destination string) error {
	got := make([]byte, pageBytes)
	if s.segment != nil {
		got = s.segment.page(0)
	} else if n, err := s.file.ReadAt(got, 0); n == 0 && errors.Is(err, io.EOF) {
		return nil // nothing ever reached the disk
	} else if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	found := binary.LittleEndian.Uint32(got[len(magic):])
	if !bytes.HasPrefix(got, []byte(magic)) || found < 1 || found > version {
		return fmt.Errorf("not a spool of version 1 to %d", version)
	}
	if !bytes.Equal(got, header(found, destination)) {
		return errElsewhere
	}
	return nil
}

func isOurs(info fs.FileInfo) bool {
	stat, ok := info.Sys().(*syscall.Stat_t)
	return ok && int(stat.Uid) == os.Geteuid()
}

// place is what a page's header says.
type place struct{ stream, index uint64 }

// locate finds the best copy of each page: the one in memory, or else one that
// was moved, which was full, or else a mirrored one, which may be stale.
func (s *Spool) locate() (map[place]page, error) {
	places := map[place]page{}
	placeOf := func(b []byte) place { return place{binary.LittleEndian.Uint64(b), binary.LittleEndian.Uint64(b[8:])} }
	chunk := make([]byte, chunkPages*pageBytes)
	for first, more := page(0), true; more; first += chunkPages {
		n, err := s.file.ReadAt(chunk, (onDisk | first).fileOffset())
		if more = err == nil; !more && !errors.Is(err, io.EOF) {
			return nil, err
		}
		moved := first/chunkPages%2 == 1
		for i := range page(n / pageBytes) {
			if at := placeOf(chunk[i*pageBytes:]); first+i > 0 && (moved || s.segment == nil && places[at] == 0) {
				places[at] = onDisk | first + i
			}
		}
	}
	for p := page(1); s.segment != nil && p < s.segment.used(); p++ {
		places[placeOf(s.segment.page(p))] = p
	}
	return places, nil
}

// recover finds the queues from their pages' headers.
func (s *Spool) recover() (queues []Leftover, err error) {
	places, err := s.locate()
	if err != nil {
		return nil, err
	}
	var ids []uint64
	for at := range places {
		if at.stream != 0 && at.stream%2 == 0 && at.index == 0 {
			ids = append(ids, at.stream/2)
		}
	}
	gather := func(st *stream, start uint64) ([]byte, error) {
		st.first, st.end = start/pagePayload, start
		for index := st.first; places[place{st.id, index}] != 0; index++ {
			st.pages = append(st.pages, places[place{st.id, index}])
		}
		return st.scan()
	}
	slices.Sort(ids)
	for _, id := range ids {
		q := Leftover{Queue: s.queue(id)}
		if q.Label, err = gather(&q.head, wordBytes); err != nil {
			return nil, err
		} else if q.Label == nil {
			continue // its owner died while making it
		}
		if q.topPage, q.top = q.head.pages[0], make([]byte, startAt+wordBytes); q.topPage&onDisk == 0 {
			q.top = s.segment.page(q.topPage)
		} else if _, err := s.file.ReadAt(q.top, q.topPage.fileOffset()); err != nil {
			return nil, err
		}
		if q.start = q.load(startAt); q.start >= 1<<62 {
			continue
		}
		if q.Newest, err = gather(&q.body, q.start); err != nil {
			return nil, err
		}
		closed := q.load(closedAt)
		q.Whole = s.segment != nil || closed > 0 && q.End() >= closed-1
		s.list(q.Queue)
		queues = append(queues, q)
	}
	return queues, nil
}

// Turn is a lock on a spool folder, with which processes take turns to adopt.
type Turn struct{ folder *os.File }

// TryTurn takes the folder's lock, and reports false if another holds it.
func TryTurn(dir string) (*Turn, bool) {
	folder, err := os.Open(dir)
	if err == nil && errors.Is(tryLock(folder), unix.EWOULDBLOCK) {
		folder.Close()
		return nil, false
	}
	return &Turn{folder}, true
}

// End lets go of the lock. It may be called again, and on nil.
func (t *Turn) End() {
	if t != nil {
		t.folder.Close()
	}
}
