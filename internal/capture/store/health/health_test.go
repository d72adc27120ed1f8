package health

import (
	"context"
	"errors"
	"log/slog"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	. "example.com/splitpoint/internal/base/expect"
)

func TestALatchKeepsItsFirstFailure(t *testing.T) {
	for first, isFatal := range map[error]bool{syscall.EIO: true, syscall.ENOSPC: false} {
		l := NewLatch(slog.New(slog.DiscardHandler))
		Check(errors.Join(l.Fail(nil), l.Err(), l.Context().Err()))
		failure := l.Fail(first)
		Equal(t, "it wraps its cause and ErrFailed", errors.Is(failure, first) && errors.Is(failure, ErrFailed), true)
		Equal(t, "after another", l.Fail(errors.New("another")), failure)
		Equal(t, "the context's cause", context.Cause(l.Context()), failure)
		Equal(t, "it is fatal", l.Fatal() != nil, isFatal)
	}
}

func TestOnlyAWriteThatFreesSpaceMayUseTheReserve(t *testing.T) {
	const free, reserve, owed = 300, 100, 50
	fs := vfs.NewMem()
	fs.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: free, TotalBytes: 10 * reserve})
	s := NewSpace(SpaceOptions{
		FS: fs, MaxReserve: 1 << 30, Logger: slog.New(slog.DiscardHandler),
		Owed: func() int64 { return owed },
	})
	Equal(t, "the reserve", s.Reserve(), int64(reserve))
	refused := func(_ func(), err error) bool { return errors.Is(err, ErrFull) }
	done := Must(s.Book(free - reserve - owed))
	Equal(t, "full before a refusal", s.Full(), false)
	Equal(t, "a byte more is refused", refused(s.Book(1)), true)
	Equal(t, "full after it", s.Full(), true)
	Equal(t, "over half of the reserve is refused", refused(s.BookToFree(reserve/2+1)), true)
	Must(s.BookToFree(reserve / 2))()
	done()
	Equal(t, "what was booked but never written is refused", refused(s.Book(free-reserve-owed)), false)
}

func TestTheIndexOwesWhatItBuffersAndWritesWaitForItsCompactions(t *testing.T) {
	const free, reserve = 1000, 800
	fs := vfs.NewMem()
	fs.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: free, TotalBytes: 10 * reserve})
	s := NewSpace(SpaceOptions{FS: fs, MaxReserve: 1 << 30, Logger: slog.New(slog.DiscardHandler), Owed: func() int64 { return 0 }})
	takes := func(bytes int64) bool {
		done, err := s.Book(bytes)
		if err == nil {
			done()
		}
		return err == nil
	}
	s.Buffer(free - reserve)
	Equal(t, "it takes a write before the flush", takes(1), false)
	s.BeginFlush()()
	Equal(t, "and after it", takes(1), true)

	Must(s.BookToCompact(free - reserve/8))()
	_, err := s.BookToCompact(free)
	Equal(t, "a larger one", err, ErrFull)
	Equal(t, "it takes a write, or an opening, while that waits", takes(1) || s.TakesAnOpening(), false)
	fs.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 2 * free, TotalBytes: 10 * reserve})
	Must(s.BookToCompact(free))()
	Equal(t, "and once it had room", takes(1), true)
}
