package recorder

import (
	"context"
	"errors"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/send/pump"
)

// ErrOutOfStep says that a state was reported for another place than its log's end. It is left out, and the log has no gap.
var ErrOutOfStep = pump.ErrOutOfStep

// Report records a replica's whole state as a check, with its Cut and Except if it has them.
//
// Steps says which state that is: the number of events and restores that the replica has applied since the log was
// opened. The check is recorded only if the log has had just as many calls of Append, Restore and Skip. So a state
// that was read too early or too late is refused with ErrOutOfStep, and never passes for a drift.
//
// It may be called from any goroutine, doesn't wait, and keeps no reference to the state. No error that it returns leaves a gap.
type Report func(steps uint64, s *State) error

// Watch has the recorder ask for checks of the replica's whole state: once the log has its first event or restore,
// and then at least every interval, until the log ends. A verdict that may be `agree` asks too, and waits
// up to two seconds for the report. They expose a change that no event shows, and let a log that
// began in a running room get a verdict. The log must have automatic positions.
//
// The recorder calls ask on a goroutine of its own, and never twice at once for one log. Ask calls report where the
// state holds still: under the replica's lock, or later from its own loop or queue. It may also leave a turn out.
// Neither Append nor Close waits for it. The context ends with the recorder, and a panic goes to Options.OnWarning.
func (l *Log) Watch(interval time.Duration, ask func(ctx context.Context, report Report)) error {
	if interval <= 0 || ask == nil {
		return errors.New("recorder: Watch needs a positive interval and a function")
	}
	return l.inner.Watch(interval, func(ctx context.Context) { ask(ctx, l.report) })
}

// report is the log's Report.
func (l *Log) report(steps uint64, s *State) (err error) {
	r := s.record(history.Check)
	if s.givesCut() {
		if r.Extra.Cut, err = s.encodeCut(); err != nil {
			return err
		}
	}
	return l.inner.Report(steps, r)
}
