package spool

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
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
}

// Damage is an error if the orphan has entries that no Leftover shows. Its file is then never deleted.
func (o Orphan) Damage() error {
	if !o.damaged {
		return nil
	}
	return fmt.Errorf("%w, and has records that can't be placed in their logs: it is kept as %s", ErrDamaged, withSuffix(o.path, damagedSuffix))
}

// Unlock lets another process adopt the orphan. Its queues must not be changed afterwards.
func (o Orphan) Unlock() {
	if file, ok := o.file.(*os.File); ok {
		_ = unix.Flock(int(file.Fd()), unix.LOCK_UN) // or else Close does
	}
}

// Adopt opens the spools in dir that are for the destination and have neither an owner nor an adopter, oldest first.
// Files that it can't read are left alone. They are named in the error.
func Adopt(dir, destination string) ([]Orphan, error) {
	return adopt(dir, destination, dyingTime, func(string) bool { return true })
}

// HasOrphans reports whether dir has a spool for the destination whose owner has gone. It keeps no lock.
func HasOrphans(dir, destination string) bool {
	return slices.ContainsFunc(spoolsIn(dir), func(path string) bool { return IsOrphan(path, destination) })
}

// IsOrphan reports whether one of the Neighbours is for the destination and has lost its owner, whoever has adopted it.
func IsOrphan(path, destination string) bool {
	_ = renameIfOrphaned(path, destination) // Adopt tells of any failure
	o, _, err := open(withSuffix(path, orphanSuffix), destination, unix.LOCK_UN)
	if err == nil {
		_ = o.release() // nothing was written
	}
	return err == nil
}

// Neighbours lists the other spools in the folder.
func (s *Spool) Neighbours() []string {
	return slices.DeleteFunc(spoolsIn(filepath.Dir(s.path)), func(path string) bool { return tokenOf(path).id() == s.ID() })
}

// spoolsIn lists a folder's spools in order, by the names that their owners gave them.
func spoolsIn(dir string) (paths []string) {
	files, _ := os.ReadDir(dir)
	for _, file := range files {
		if ext := filepath.Ext(file.Name()); ext == suffix || ext == orphanSuffix {
			paths = append(paths, withSuffix(filepath.Join(dir, file.Name()), suffix))
		}
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}

// ID tells the spool from any other, wherever its folder is mounted. It is zero for one of version 1.
func (s *Spool) ID() uint64 {
	if s.segment != nil {
		return s.segment.token.id()
	}
	return tokenOf(s.path).id()
}

// Others lists the IDs of the other spools in the folder, with an owner or without.
func (s *Spool) Others() (ids []uint64) {
	for _, path := range append(s.Neighbours(), partialIn(filepath.Dir(s.path))...) {
		ids = append(ids, tokenOf(path).id())
	}
	return ids
}

// AdoptAmong is Adopt for some Neighbours. It also returns those that are left.
func AdoptAmong(neighbours []string, destination string) (orphans []Orphan, left []string, err error) {
	orphans, err = adopt(filepath.Dir(neighbours[0]), destination, 0, func(path string) bool {
		_, found := slices.BinarySearch(neighbours, withSuffix(path, suffix))
		return found
	})
	return orphans, slices.DeleteFunc(neighbours, func(path string) bool {
		return slices.ContainsFunc(orphans, func(o Orphan) bool { return withSuffix(o.path, suffix) == path }) || isGone(path) && isGone(withSuffix(path, orphanSuffix))
	}), err
}

func adopt(dir, destination string, patience time.Duration, wanted func(path string) bool) (orphans []Orphan, err error) {
	note := func(path string, failure error) {
		if failure != nil && !errors.Is(failure, errInUse) && !errors.Is(failure, errElsewhere) && !errors.Is(failure, fs.ErrNotExist) {
			err = errors.Join(err, fmt.Errorf("spool %s: %w", path, failure))
		}
	}
	files, _ := os.ReadDir(dir)
	for _, file := range files {
		if path := filepath.Join(dir, file.Name()); filepath.Ext(path) != suffix {
			removeIfStillborn(path)
		} else if wanted(path) {
			note(path, renameIfOrphaned(path, destination))
		}
	}
	files, listErr := os.ReadDir(dir)
	deadline := time.Now().Add(patience)
	for _, file := range files {
		path := filepath.Join(dir, file.Name())
		if filepath.Ext(path) != orphanSuffix || !wanted(path) {
			continue
		}
		o, size, openErr := open(path, destination, unix.LOCK_EX)
		for ; errors.Is(openErr, errInUse) && time.Now().Before(deadline); o, size, openErr = open(path, destination, unix.LOCK_EX) {
			time.Sleep(time.Millisecond)
		}
		if note(path, openErr); openErr != nil {
			continue
		}
		o.Queues = o.salvage(size)
		o.partial.Store(o.mayLackOpening())
		note := loadNote(path)
		for i := range o.Queues {
			o.Queues[i].clock = note
		}
		orphans = append(orphans, o)
	}
	return orphans, errors.Join(listErr, err)
}

// renameIfOrphaned looks with a shared lock. Only an owner ever holds a file
// exclusively under its first name, so nobody takes an adopter for one.
func renameIfOrphaned(path, destination string) error {
	o, _, err := open(path, destination, unix.LOCK_SH)
	if err != nil {
		return err
	}
	return errors.Join(o.release(), os.Rename(path, withSuffix(path, orphanSuffix)))
}

func withSuffix(path, suffix string) string {
	return strings.TrimSuffix(path, filepath.Ext(path)) + suffix
}

// dyingTime is how long to wait for an orphan that another process has adopted.
// If that one was killed, it may let go of its Turn before its files.
const dyingTime = time.Second / 2

var (
	errInUse     = errors.New("it is in use")
	errElsewhere = errors.New("it is for another destination")
)

// unreadableError is about a spool that has no owner, and can't be adopted.
type unreadableError struct {
	error
	id uint64
}

func (e unreadableError) Unwrap() error { return e.error }

// Unreadable returns the IDs of the spools with no owner that an error of Adopt names.
func Unreadable(err error) (ids []uint64) {
	switch err := err.(type) { //nolint:errorlint // it walks the whole tree
	case unreadableError:
		return []uint64{err.id}
	case interface{ Unwrap() error }:
		return Unreadable(err.Unwrap())
	case interface{ Unwrap() []error }:
		for _, part := range err.Unwrap() {
			ids = append(ids, Unreadable(part)...)
		}
	}
	return ids
}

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

// open also returns the file's size.
func open(path, destination string, lock int) (_ Orphan, size int64, err error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return Orphan{}, 0, err
	}
	defer func() {
		if err != nil {
			file.Close()
		}
	}()
	if err := unix.Flock(int(file.Fd()), lock|unix.LOCK_NB); errors.Is(err, unix.EWOULDBLOCK) {
		return Orphan{}, 0, errInUse
	} else if err != nil {
		return Orphan{}, 0, err
	}
	info, err := os.Stat(path) // by name: its owner may have deleted it before letting go
	if err != nil {
		return Orphan{}, 0, err
	}
	if !isOurs(info) {
		return Orphan{}, 0, errors.New("it belongs to another user")
	}
	s := &Spool{path: path, file: file, scribe: &scribe{file: file}, segment: findSegment(path)}
	if s.segment == nil && info.Size() == 0 { // nothing ever reached the disk
		return Orphan{Spool: s}, 0, nil
	} else if err := s.readVersion(destination); err != nil {
		return Orphan{}, 0, errors.Join(unreadableError{err, s.ID()}, s.segment.detach())
	}
	return Orphan{Spool: s}, info.Size(), nil
}

// readVersion believes the header or, if that is not what it should be, its twin. If neither was ever written, it believes the file's name.
func (s *Spool) readVersion(destination string) error {
	headers := make([]byte, 2*pageBytes)
	if s.segment != nil {
		copy(headers, s.segment.page(0))
	} else {
		s.readPages([]page{0, twinHeader}, headers)
	}
	failure := fmt.Errorf("not a spool of version 1 to %d", version)
	if trouble := s.trouble.Load(); trouble != nil {
		failure = *trouble
	} else if bytes.Equal(headers, make([]byte, len(headers))) && tokenOf(s.path).standsFor(header(version, destination)) {
		s.version = version
		return nil
	}
	for got := range slices.Chunk(headers, pageBytes) {
		found, sum := binary.LittleEndian.Uint32(got[len(magic):]), binary.LittleEndian.Uint32(got[headerSumAt:])
		switch {
		case !bytes.HasPrefix(got, []byte(magic)) || found < 1 || found > version:
		case bytes.Equal(got, header(found, destination)):
			s.version = found
			return nil
		case found < 3 && sum == 0 || sum == headerSum(got):
			failure = errElsewhere
		}
	}
	return failure
}

func isGone(path string) bool {
	_, err := os.Lstat(path)
	return errors.Is(err, fs.ErrNotExist)
}

func isOurs(info fs.FileInfo) bool {
	stat, ok := info.Sys().(*syscall.Stat_t)
	return ok && int(stat.Uid) == os.Geteuid()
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
