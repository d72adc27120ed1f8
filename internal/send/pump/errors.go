package pump

import (
	"errors"
	"fmt"
	"unicode/utf8"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/send/spool"
)

// Package recorder gives these to the host, and says what each means.
var (
	ErrClosed       = errors.New("the recorder or the log is closed")
	ErrConflict     = errors.New("it is already saved with other content, which stays")
	ErrErased       = source.ErrErased
	ErrExpired      = errors.New("the log has expired past it, so it can be neither kept nor compared")
	ErrFenced       = errors.New("another recorder writes the log too, so it is forked")
	ErrInGap        = errors.New("it lies in a gap that is already recorded, which only a new opening of the log can fill")
	ErrInvalid      = errors.New("invalid record")
	ErrNoCut        = errors.New("a snapshot needs State.Cut, or else Options.TrackCuts and a log that was given every event since its start or a Restore")
	ErrNoRestore    = errors.New("the log was opened again and given no Restore, so a fault near that place may get no verdict: call Log.Restore whenever a replica is loaded")
	ErrOutOfStep    = errors.New("the state isn't the one at the log's end")
	ErrSpoolDamaged = spool.ErrDamaged
	ErrSpoolFull    = spool.ErrFull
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

// Invalid returns an ErrInvalid with its reason.
func Invalid(format string, args ...any) error {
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
