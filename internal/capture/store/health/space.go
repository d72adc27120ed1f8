package health

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"example.com/splitpoint/internal/base/disk"
)

// SpaceOptions configure a Space. All are required.
type SpaceOptions struct {
	FS  disk.FS
	Dir string
	// MaxReserve bounds the bytes that are kept free, which are otherwise a tenth of the disk.
	MaxReserve int64
	// Owed returns the bytes that are in memory, and have yet to be written as blocks.
	Owed func() int64
	// SetReserve is told the size of the reserve at each measurement.
	SetReserve func(bytes int64)
	Logger     *slog.Logger
}

// Space keeps the store's own writes from filling the disk, since expiry has to write before it frees anything.
// A write books all that it may come to, and what is only in the log and in memory is still owed.
type Space struct {
	options   SpaceOptions
	inReserve atomic.Bool
	crowded   atomic.Bool

	mu        sync.Mutex
	left      int64 // beyond the reserve and all that is owed
	reserve   int64
	booked    int64     // by calls in progress
	lastShort time.Time // when a write was last refused
}

// NewSpace returns one that has yet to measure its disk.
func NewSpace(options SpaceOptions) *Space { return &Space{options: options} }

// Book sets bytes aside until done is called, or fails with ErrFull.
func (s *Space) Book(bytes int64) (done func(), err error) { return s.book(bytes, false) }

// BookToFree is Book for a write that will free more than it takes. It may use half of the reserve.
func (s *Space) BookToFree(bytes int64) (done func(), err error) { return s.book(bytes, true) }

func (s *Space) book(bytes int64, frees bool) (done func(), err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.left < bytes {
		s.measure()
	}
	if frees && s.left+s.reserve/2 < bytes {
		return nil, ErrFull
	} else if !frees && s.left < bytes {
		s.lastShort = time.Now()
		return nil, ErrFull
	}
	s.left, s.booked = s.left-bytes, s.booked+bytes
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.booked -= bytes
	}, nil
}

// Measure asks the disk how much is free.
func (s *Space) Measure() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.measure()
}

// measure needs mu. It looks at what is owed before the disk, since bytes move from one to the other.
func (s *Space) measure() {
	owed := s.booked + s.options.Owed()
	available, size, err := disk.Space(s.options.FS, s.options.Dir)
	if err != nil { // then only a write can tell
		s.left = math.MaxInt64 / 2
		return
	}
	free := int64(min(available, math.MaxInt64/2))
	s.reserve = s.reserveOf(size)
	s.left = free - s.reserve - owed
	s.options.SetReserve(s.reserve)
	s.crowded.Store(available < size/4)
	if full := free < s.reserve; s.inReserve.Swap(full) != full {
		s.options.Logger.Warn("disk space", "full", full, "free", free)
	}
}

func (s *Space) reserveOf(diskBytes uint64) int64 {
	return int64(min(uint64(s.options.MaxReserve), diskBytes/10))
}

// Left returns the bytes that writes may still take. It reports false if the disk doesn't say.
func (s *Space) Left() (bytes int64, known bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return max(s.left, 0), s.reserve > 0
}

// Crowded reports whether less than a quarter of the disk was free at the last measurement.
func (s *Space) Crowded() bool { return s.crowded.Load() }

// InReserve reports whether less than the reserve was free at the last measurement.
func (s *Space) InReserve() bool { return s.inReserve.Load() }

// Full reports whether the disk is in its reserve, or Book has just refused a write.
func (s *Space) Full() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.InReserve() || (!s.lastShort.IsZero() && time.Since(s.lastShort) < 2*time.Second)
}

// TakesAnOpening reports whether writes work, with enough room to make blocks of
// the log and to expire old ones, though perhaps not yet to take packs.
func (s *Space) TakesAnOpening() bool {
	available, size, err := disk.Space(s.options.FS, s.options.Dir)
	if err == nil && available <= uint64(s.reserveOf(size)/4) {
		return false
	}
	return s.tryWrites() == nil
}

// tryWrites makes, fills and syncs as many files at once as an opening does, and deletes them.
func (s *Space) tryWrites() error {
	const files, bytes = 16, 4 << 10
	for i := range files {
		name := s.options.FS.PathJoin(s.options.Dir, fmt.Sprint("trial-", i))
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
