package store

import (
	"errors"
	"fmt"
	"math"
	"os"
	"sync"
	"time"

	"example.com/splitpoint/internal/base/disk"
)

// space keeps the store's own writes from filling the disk, since expiry has to write before it frees anything.
// A write books all that it may come to, and what is only in the log and in memory is still owed.
type space struct {
	mu        sync.Mutex
	left      int64 // beyond the reserve and all that is owed
	reserve   int64
	booked    int64     // by calls in progress
	lastShort time.Time // when a write was last refused
}

// book sets bytes aside until done is called, or fails with ErrFull. A write that will free more may use half of the reserve.
func (s *Store) book(bytes int64, frees bool) (done func(), err error) {
	p := &s.space
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.left < bytes {
		s.measureSpace()
	}
	if frees && p.left+p.reserve/2 < bytes {
		return nil, ErrFull
	} else if !frees && p.left < bytes {
		p.lastShort = time.Now()
		return nil, ErrFull
	}
	p.left, p.booked = p.left-bytes, p.booked+bytes
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.booked -= bytes
	}, nil
}

func (s *Store) checkSpace() {
	s.space.mu.Lock()
	defer s.space.mu.Unlock()
	s.measureSpace()
}

// measureSpace needs space.mu. It looks at the drafts before the disk, since bytes move from one to the other.
func (s *Store) measureSpace() {
	p := &s.space
	owed := p.booked + s.backlog.bytes.Load()
	usage, err := s.options.FS.GetDiskUsage(s.options.Dir)
	if err != nil { // then only a write can tell
		p.left = math.MaxInt64 / 2
		return
	}
	free := int64(min(usage.AvailBytes, math.MaxInt64/2))
	p.reserve = s.reserve(usage.TotalBytes)
	p.left = free - p.reserve - owed
	s.shelf.fileBytes.Store(min(p.reserve/2, blockFileBytes)) // so that a full disk has room to rewrite any one
	s.crowded.Store(usage.AvailBytes < usage.TotalBytes/4)
	if full := free < p.reserve; s.full.Swap(full) != full {
		s.options.Logger.Warn("disk space", "full", full, "free", free)
	}
}

func (s *Store) reserve(diskBytes uint64) int64 {
	return int64(min(uint64(s.options.Memory), diskBytes/10))
}

// Full reports whether writes are refused until disk space is freed.
func (s *Store) Full() bool {
	s.space.mu.Lock()
	defer s.space.mu.Unlock()
	return s.full.Load() || (!s.space.lastShort.IsZero() && time.Since(s.space.lastShort) < 2*time.Second)
}

// Hangs reports whether a write has taken so long that the disk is more than slow.
func (s *Store) Hangs() bool { return s.wal != nil && s.wal.Waiting() > 20*time.Second }

// Refuses reports whether the store takes no writes, for now or for good.
func (s *Store) Refuses() bool { return s.Err() != nil || s.Full() }

// payIfPinched makes blocks of the drafts and frees the log, which gives back most of what they had booked.
func (s *Store) payIfPinched() {
	if s.Full() && s.backlog.bytes.Load()+s.wal.Size() > 0 {
		_ = s.flush(s.closing) // it has failed the store, or that is closing
	}
}

// Mendable reports whether the store has failed, and opening it again is likely to end that.
// A disk that has reported a bad write is for an operator to judge. Any other is tried.
func (s *Store) Mendable() bool {
	switch err := s.Err(); {
	case errors.Is(err, ErrIndex) || errors.Is(err, ErrStale):
		return true
	case err == nil || disk.Unreadable(err) || s.floorNote.owed.Load():
		return false
	}
	// Enough to make blocks of the log and to expire old ones, though not yet to take packs.
	if usage, err := s.options.FS.GetDiskUsage(s.options.Dir); err == nil && usage.AvailBytes <= uint64(s.reserve(usage.TotalBytes)/4) {
		return false
	}
	return s.tryWrites() == nil
}

// tryWrites makes, fills and syncs as many files at once as an opening does, and deletes them.
func (s *Store) tryWrites() error {
	const files, bytes = 16, 4 << 10
	for i := range files {
		name := s.path(fmt.Sprint("trial-", i))
		file, err := s.options.FS.Create(name, "")
		if errors.Is(err, os.ErrNotExist) {
			return nil // the folder has gone, and an opening makes another
		} else if err != nil {
			return err
		}
		defer s.options.FS.Remove(name) //nolint:errcheck // the next trial writes over it
		defer file.Close()
		if _, err := file.Write(make([]byte, bytes)); err != nil {
			return err
		}
		if err := file.Sync(); err != nil {
			return err
		}
	}
	return nil
}
