package recorder

import "example.com/splitpoint/internal/send/pump"

var (
	// ErrClosed is returned by a log or a recorder that was closed.
	ErrClosed = pump.ErrClosed
	// ErrSpoolFull says that a record was not kept. Its position is a gap.
	ErrSpoolFull = pump.ErrSpoolFull
	// ErrInvalid says that a record can't be kept as it is. Its position is a gap.
	ErrInvalid = pump.ErrInvalid
	// ErrSpoolDamaged says that the spool's disk has lost records. Their positions are a gap, or their log stays unclosed.
	ErrSpoolDamaged = pump.ErrSpoolDamaged
	// ErrFenced says that a log with automatic positions was given a record after
	// another recorder had written to it. All is saved, but the log is forked there.
	ErrFenced = pump.ErrFenced
	// ErrExpired says that the log had expired past some records' place, so they aren't acknowledged. The log goes on.
	// Positions that are given again get it too, since nothing shows that they were saved the first time.
	ErrExpired = pump.ErrExpired

	// The errors below end a log. Recorder.Log opens it anew.

	// ErrConflict says that a position was given again with other content.
	ErrConflict = pump.ErrConflict
	// ErrInGap says that a position in a gap was given after a later one, in one opening of its log. A new opening can fill it.
	ErrInGap = pump.ErrInGap
	// ErrErased says that the cluster has erased the room. Its records are dropped, and no later run can save any.
	ErrErased = pump.ErrErased
)

// ErrNoRestore is a warning, which a recorder gives once: see Options.OnWarning.
var ErrNoRestore = pump.ErrNoRestore

// Error is a failure that was found after Append had returned. It has these fields, and unwraps to Err:
//
//	Room, Replica string
//	Pos           history.Pos // zero unless one record is at fault
//	Tag           uint64      // that record's, from AppendTagged
//	Recovered     bool        // it concerns what an earlier recorder left in the spool
//	Err           error
type Error = pump.Error
