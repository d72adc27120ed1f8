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

// ReserveShare is the part of a small disk that is kept free.
const ReserveShare = 10

// SpaceOptions configure a Space. All are required.
type SpaceOptions struct {
	FS  disk.FS
	Dir string
	// MaxReserve bounds the bytes that are kept free, which are otherwise a tenth of the disk.
	MaxReserve int64
	// Owed returns the bytes that are in memory, and have yet to be written as blocks or given to the index.
	Owed   func() int64
	Logger *slog.Logger
}

// Space keeps the store's own writes from filling the disk, since expiry has to write before it frees anything.
// A write books all that it may come to, and what is only in the log and in memory is still owed.
// The reserve is for the work that frees space: copies of blocks may use half, and the index's compactions all but an eighth.
type Space struct {
	options   SpaceOptions
	inReserve atomic.Bool
	crowded   atomic.Bool

	buffered, flushed atomic.Int64 // bytes that the index has been given so far, and those of them that it has written

	mu        sync.Mutex
	left      int64 // beyond the reserve and all that is owed
	measured  int64 // left, at the last measurement
	reserve   int64
	booked    int64     // by calls in progress
	counted   int64     // how much of buffered left allows for
	lacked    int64     // the free bytes that a compaction waits for
	lastShort time.Time // when a write was last refused
}

// NewSpace returns one that has measured its disk.
func NewSpace(options SpaceOptions) *Space {
	s := &Space{options: options}
	s.Measure()
	return s
}

// Book sets bytes aside until done is called, or fails with ErrFull.
func (s *Space) Book(bytes int64) (done func(), err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lacked > 0 || !s.has(bytes) {
		s.lastShort = time.Now()
		return nil, ErrFull
	}
	return s.book(bytes), nil
}

// BookToFree is Book for a write that will free more than it takes.
func (s *Space) BookToFree(bytes int64) (done func(), err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.has(bytes - s.reserve/2) {
		return nil, ErrFull
	}
	return s.book(bytes), nil
}

// BookToCompact is BookToFree for a compaction, which can't be put off for good. Once it has failed, so does
// Book, until it succeeds or Compacted is called. Expiry makes the room meanwhile.
func (s *Space) BookToCompact(bytes int64) (done func(), err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lacked = bytes + min(bytes, s.reserve/8); !s.has(s.lacked - s.reserve) {
		return nil, ErrFull
	}
	s.lacked = 0
	return s.book(bytes), nil
}

// Compacted says that a compaction has done without a booking.
func (s *Space) Compacted() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lacked = 0
}

// has reports whether so many bytes are left beyond the reserve. It needs mu.
// A small write may come to several times what it books, so that measures again long before all is booked.
func (s *Space) has(bytes int64) bool {
	if s.countBuffered(); s.left < bytes || s.left < s.measured-s.measured/8 {
		s.measure()
	}
	return s.left >= bytes
}

func (s *Space) countBuffered() {
	buffered := s.buffered.Load()
	s.left, s.counted = s.left-(buffered-s.counted), buffered
}

// book needs mu.
func (s *Space) book(bytes int64) (done func()) {
	s.left, s.booked = s.left-bytes, s.booked+bytes
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.booked -= bytes
	}
}

// Buffer notes bytes that the index has taken into memory. They are owed until the end of a flush that begins later.
func (s *Space) Buffer(bytes int64) { s.buffered.Add(bytes) }

// BeginFlush returns what to call once the flush has written them.
func (s *Space) BeginFlush() (end func()) {
	buffered := s.buffered.Load()
	return func() { s.flushed.Store(buffered) }
}

// Measure asks the disk how much is free.
func (s *Space) Measure() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.measure()
}

// measure needs mu. It looks at what is owed before the disk, since bytes move from one to the other.
func (s *Space) measure() {
	flushed := s.flushed.Load()
	s.counted = s.buffered.Load()
	owed := s.booked + s.options.Owed() + s.counted - flushed
	available, size, err := disk.Space(s.options.FS, s.options.Dir)
	if err != nil { // then only a write can tell
		s.left = math.MaxInt64 / 2
		return
	}
	free := int64(min(available, math.MaxInt64/2))
	s.reserve = s.reserveOf(size)
	s.left = free - s.reserve - owed
	s.measured = s.left
	s.crowded.Store(available < size/4)
	if full := free < s.reserve; s.inReserve.Swap(full) != full {
		s.options.Logger.Warn("disk space", "full", full, "free", free)
	}
}

func (s *Space) reserveOf(diskBytes uint64) int64 {
	return int64(min(uint64(s.options.MaxReserve), diskBytes/ReserveShare))
}

// Left returns the bytes that writes may still take. It reports false if the disk doesn't say.
func (s *Space) Left() (bytes int64, known bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return max(s.left, 0), s.reserve > 0
}

// Reserve returns the bytes that are kept free, or zero if the disk doesn't say.
func (s *Space) Reserve() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.reserve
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
	s.mu.Lock()
	lacked := s.lacked
	s.mu.Unlock()
	available, size, err := disk.Space(s.options.FS, s.options.Dir)
	if err == nil && available <= uint64(s.reserveOf(size)/4+lacked) {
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
