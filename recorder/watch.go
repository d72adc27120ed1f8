package recorder

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"sync"
	"time"

	"example.com/splitpoint/history"
)

// ErrOutOfStep says that a state was reported for another place than its log's end. It is left out, and the log has no gap.
var ErrOutOfStep = errors.New("the state isn't the one at the log's end")

var (
	errWatchedTwice = errors.New("the log is watched already")
	errWatchNumbers = errors.New("a log whose records give their positions can't be watched: call Check with a position")
)

// Report records a replica's whole state as a check, with its Cut and Except if it has them.
//
// Steps says which state that is: the number of events and restores that the replica has applied since the log was
// opened. The check is recorded only if the log has had just as many calls of Append, Restore and Skip. So a state
// that was read too early or too late is refused with ErrOutOfStep, and never passes for a drift.
//
// It may be called from any goroutine, doesn't wait, and keeps no reference to the state. No error that it returns leaves a gap.
type Report func(steps uint64, s *State) error

// Watch has the recorder ask for checks of the replica's whole state: once the log has its first event or restore,
// and then at least every interval, until the log ends. They expose a change that no event shows, and let a log that
// began in a running room get a verdict. The log must have automatic positions.
//
// The recorder calls ask on a goroutine of its own, and never twice at once for one log. Ask calls report where the
// state holds still: under the replica's lock, or later from its own loop or queue. It may also leave a turn out.
// Neither Append nor Close waits for it. The context ends with the recorder, and a panic goes to Options.OnWarning.
func (l *Log) Watch(interval time.Duration, ask func(ctx context.Context, report Report)) error {
	if interval <= 0 || ask == nil {
		return errors.New("recorder: Watch needs a positive interval and a function")
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.err != nil:
		return l.err
	case l.watch != nil:
		return errWatchedTwice
	case l.last > 0 && !l.counted:
		return errWatchNumbers
	}
	l.watch = &watch{log: l, interval: interval, ask: ask}
	if l.steps > 0 {
		l.watch.schedule(0)
	}
	return nil
}

// watch is a log's standing order for checks.
type watch struct {
	log      *Log
	interval time.Duration
	ask      func(context.Context, Report)
	timer    *time.Timer // nil until the log's first step; guarded by log.mu
}

// schedule needs log.mu.
func (w *watch) schedule(after time.Duration) { w.timer = time.AfterFunc(after, w.turn) }

// stop lets go of a log that has ended. It needs log.mu.
func (w *watch) stop() {
	if w != nil && w.timer != nil {
		w.timer.Stop()
	}
}

// step counts an event or a restore, also one that couldn't be kept. It needs l.mu.
func (l *Log) step() {
	l.steps++
	if l.steps == 1 && l.watch != nil {
		l.watch.schedule(0)
	}
}

// turn asks once, and schedules the next time however the host's function ends.
func (w *watch) turn() {
	l := w.log
	release := l.recorder.admitAsker()
	defer release()
	if l.hasEnded() {
		return
	}
	defer func() {
		if p := recover(); p != nil {
			l.warn(fmt.Errorf("the function given to Watch panicked: %v\n%s", p, debug.Stack()))
		}
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.err == nil {
			w.schedule(w.interval - rand.N(w.interval/4+1)) // so that logs which were opened together drift apart
		}
	}()
	w.ask(l.recorder.pump.ctx, l.report)
}

func (l *Log) hasEnded() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.err != nil
}

// A server that loads thousands of rooms must not have them all hashed at once. A function
// that takes longer than askerPatience loses its place, so that one which hangs holds up no other.
const (
	mostAskers    = 2
	askerPatience = time.Second
)

func (r *Recorder) admitAsker() (release func()) {
	r.askers <- struct{}{}
	leave := sync.OnceFunc(func() { <-r.askers })
	overdue := time.AfterFunc(askerPatience, leave)
	return func() {
		overdue.Stop()
		leave()
	}
}

// report is the log's Report. One lock covers the comparison of steps and the append, so no record comes between them.
//
// A check comes also from a server that has yet to learn that its replica has moved. It changes no state, so it
// doesn't count as a record that the host has given, by whose time a second writer is known.
func (l *Log) report(steps uint64, s *State) (err error) {
	r := s.record(history.Check)
	if s.givesCut() {
		if r.Extra.Cut, err = s.encodeCut(); err != nil {
			return err
		}
	}
	entry := appendEntry(nil, r, l.stamp(r), 0, 0)
	if err := checkShape(r, len(entry)); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.err != nil:
		return l.err
	case !l.counted || s.Pos != 0:
		return errWatchNumbers
	case steps != l.steps:
		return fmt.Errorf("%w: it follows %d events and restores, and the log was given %d", ErrOutOfStep, steps, l.steps)
	case l.succeeded: // and each check would move that one's positions
		return fmt.Errorf("%w: another recorder has written to the log since", ErrOutOfStep)
	case l.recorder.doubts.touches(l): // a check would take the log further, and so pass for proof that nothing was missed
		return fmt.Errorf("%w: the log may have missed a record", ErrOutOfStep)
	}
	setNumber(entry, l.last+1, true)
	if err := l.queue.Append(entry); err != nil {
		return err
	}
	l.last++
	l.touch()
	return nil
}
