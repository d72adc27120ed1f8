package store

import (
	"errors"
	"time"

	"example.com/splitpoint/internal/base/disk"
)

// Err returns the failure after which the store takes no writes, or nil. Only
// opening it again, which reads what really is on the disk, ends that.
func (s *Store) Err() error { return s.health.Err() }

// Failed is closed when Err is no longer nil.
func (s *Store) Failed() <-chan struct{} { return s.health.Context().Done() }

// Fail stops all writes, for a cause that lies outside the store.
func (s *Store) Fail(cause error) { _ = s.health.Fail(cause) }

// Full reports whether writes are refused until disk space is freed.
func (s *Store) Full() bool { return s.space.Full() }

// Hangs reports whether a write has taken so long that the disk is more than slow.
func (s *Store) Hangs() bool { return s.log.wal != nil && s.log.wal.Waiting() > 20*time.Second }

// Refuses reports whether the store takes no writes, for now or for good.
func (s *Store) Refuses() bool { return s.Err() != nil || s.Full() }

// payIfPinched makes blocks of the drafts and frees the log, which gives back most of what they had booked.
func (s *Store) payIfPinched() {
	if s.Full() && s.backlog.bytes.Load()+s.log.wal.Size() > 0 {
		_ = s.flush(s.calls.closing) // it has failed the store, or that is closing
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
	return s.space.TakesAnOpening()
}

// enterToWrite begins a call that a failed or full disk refuses.
func (s *Store) enterToWrite() error {
	if err := s.Err(); err != nil {
		return err
	}
	if s.space.InReserve() {
		return ErrFull
	}
	return s.calls.enter()
}
