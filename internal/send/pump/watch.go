package pump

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

var (
	errWatchedTwice = errors.New("the log is watched already")
	errWatchNumbers = errors.New("a log whose records give their positions can't be watched: call Check with a position")
)

// Watch has ask called after the log's first step, and then at least every interval, which must be positive.
func (l *Log) Watch(interval time.Duration, ask func(context.Context)) error {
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
	l.recorder.watches.Store(true)
	if l.steps > 0 {
		l.watch.schedule(0)
	}
	return nil
}

// watch is a log's standing order for checks.
type watch struct {
	log      *Log
	interval time.Duration
	ask      func(context.Context)
	timer    *time.Timer // nil until the log's first step; guarded by log.mu, like the rest

	reported   <-chan struct{} // closed once the check that a reader last asked for has come, or is overdue
	noteReport func()          // closes that
	again      bool            // it asked during a turn, which may have read the state already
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
		if l.err == nil && w.again {
			w.again = false
			w.schedule(0)
		} else if l.err == nil {
			w.schedule(w.interval - rand.N(w.interval/4+1)) // so that logs which were opened together drift apart
		}
	}()
	w.ask(l.recorder.pump.ctx)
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

// Report appends a check if the log has had so many steps.
// One lock covers the comparison of steps and the append, so no record comes between them.
//
// A check comes also from a server that has yet to learn that its replica has moved. It changes no state, so it
// doesn't count as a record that the host has given, by whose time a second writer is known.
func (l *Log) Report(steps uint64, r *history.Record) error {
	l.markNumbers(r)
	entry := appendEntry(nil, r, l.stamp(r), 0, 0)
	if err := checkShape(r, len(entry)); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if w := l.watch; w != nil && w.noteReport != nil {
		defer w.noteReport()
	}
	switch {
	case l.err != nil:
		return l.err
	case !l.counted || r.Pos != 0:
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
