package recorder

import (
	"errors"
	"fmt"
	"unicode/utf8"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/send/spool"
)

var (
	// ErrClosed is returned by a log or a recorder that was closed.
	ErrClosed = errors.New("the recorder or the log is closed")
	// ErrSpoolFull says that a record was not kept. Its position is a gap.
	ErrSpoolFull = spool.ErrFull
	// ErrInvalid says that a record can't be kept as it is. Its position is a gap.
	ErrInvalid = errors.New("invalid record")
	// ErrSpoolDamaged says that the spool's disk has lost records. Their positions are a gap, or their log stays unclosed.
	ErrSpoolDamaged = spool.ErrDamaged
	// ErrFenced says that a log with automatic positions was given a record after
	// another recorder had written to it. All is saved, but the log is forked there.
	ErrFenced = errors.New("another recorder writes the log too, so it is forked")
	// ErrExpired says that the log had expired past some records' place, so they aren't acknowledged. The log goes on.
	// Positions that are given again get no error if a later one proves equal to what is saved.
	ErrExpired = errors.New("the log has expired past it, so it can be neither kept nor compared")

	// The errors below end a log. Recorder.Log opens it anew.

	// ErrConflict says that a position was given again with other content.
	ErrConflict = errors.New("it is already saved with other content, which stays")
	// ErrInGap says that a position was given after a later one had made it a gap.
	ErrInGap = errors.New("it lies in a gap that is already recorded, and can't be filled afterwards")
	// ErrErased says that the cluster has erased the room. Its records are dropped, and no later run can save any.
	ErrErased = source.ErrErased
)

// Error is a failure that was found after Append had returned.
type Error struct {
	Room, Replica string
	Pos           history.Pos // zero unless one record is at fault
	Tag           uint64      // that record's, from AppendTagged
	Recovered     bool        // it concerns what an earlier recorder left in the spool
	Err           error
}

func (e *Error) Error() string {
	where := fmt.Sprintf("room %q, replica %q", e.Room, e.Replica)
	switch {
	case e.Room == "":
		return fmt.Sprintf("an earlier recorder's spool: %v", e.Err)
	case e.Recovered:
		where = "an earlier recorder's spool, " + where
	}
	if e.Pos != 0 {
		where += fmt.Sprintf(", position %d", e.Pos)
	}
	return fmt.Sprintf("%s: %v", where, e.Err)
}

func (e *Error) Unwrap() error { return e.Err }

func invalid(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrInvalid, fmt.Sprintf(format, args...))
}

func validName(name string) bool {
	return name != "" && len(name) <= history.MaxNameBytes && utf8.ValidString(name)
}

func checkNames(names []string) error {
	for _, name := range names {
		if !validName(name) {
			return fmt.Errorf("%.80q is not a name: want 1 to %d bytes of UTF-8", name, history.MaxNameBytes)
		}
	}
	return nil
}
