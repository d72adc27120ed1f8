package store

import (
	"errors"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
)

func TestTheClockGoesOnThroughAReopeningAfterAFullDisk(t *testing.T) {
	bubble(t, func(t *testing.T) {
		fs := newSmall(1 << 30)
		s := openOn(t, fs)
		fs.size.Store(bytesUnder(fs, "data"))
		time.Sleep(time.Hour)
		Equal(t, "the disk is full", errors.Is(s.Err(), ErrFull), true)
		fs.size.Store(1 << 30)
		_ = s.Close() // it tells of the full disk
		options := s.options
		options.Clock = s.Clock()
		s = Must(Open(options))
		defer s.Close()
		Equal(t, "how far the clock is behind", time.Since(s.Now()), time.Duration(0))
	})
}
