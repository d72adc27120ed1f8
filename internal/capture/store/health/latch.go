// Package health says whether a store's disk may be written to. A Latch holds
// the failure that ends all writes, and a Space refuses those that wouldn't fit.
package health

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"example.com/splitpoint/internal/base/disk"
)

// Reasons to refuse a write.
var (
	ErrFull   = errors.New("the disk is full")
	ErrFailed = errors.New("the store takes no more writes")
)

// Latch holds the first error that leaves the disk in doubt. Nothing resets it:
// only opening the store again, which reads what really is on the disk, ends the doubt.
type Latch struct {
	logger *slog.Logger
	failed context.Context
	trip   context.CancelCauseFunc
}

// NewLatch returns one that holds no failure.
func NewLatch(logger *slog.Logger) *Latch {
	failed, trip := context.WithCancelCause(context.Background())
	return &Latch{logger: logger, failed: failed, trip: trip}
}

// Fail stops all writes and returns Err, unless err is nil.
func (l *Latch) Fail(err error) error {
	if err == nil {
		return nil
	}
	if disk.Full(err) {
		err = fmt.Errorf("%w: %w", ErrFull, err)
	}
	if l.Err() == nil {
		l.logger.Error("the store has failed", "error", err)
		l.trip(fmt.Errorf("%w: %w", ErrFailed, err))
	}
	return l.Err()
}

// Err returns the failure, which wraps ErrFailed, or nil.
func (l *Latch) Err() error { return context.Cause(l.failed) }

// Fatal is Err, unless the disk is merely full. A store opens on a full disk all
// the same, and serves what it has: what it recovers then stays in memory.
func (l *Latch) Fatal() error {
	if err := l.Err(); !errors.Is(err, ErrFull) {
		return err
	}
	return nil
}

// Context ends with the failure, which is its cause.
func (l *Latch) Context() context.Context { return l.failed }
