package silence

import (
	"slices"
	"time"

	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// A running replica may have moved with no close, and its old recorder then vouches for a log that it has left. Only
// a record from after the question shows that it hasn't. A host gives one as a check, when a reader asks.

// Running is what an agreement owes to the running replicas whose ends it takes in.
type Running struct {
	// Any says that there are some. The recorders that answer must then send their openings first.
	Any bool
	// Behind lack events. As a rule they only lag, so a silence is only listed for them.
	Behind Suspicions
	// Unshown have no record since the question began, so any silence refuses.
	Unshown Suspicions
	// MayShow says that each of those has had one so lately that another is worth a wait.
	MayShow bool
}

// AfterTheRunning is zero for a split.
func (r *Review) AfterTheRunning() (running Running) {
	for _, l := range r.running() {
		if running.Any = true; r.isBehind(l) {
			running.Behind = append(running.Behind, after(l, OnlyListed))
		}
	}
	unshown := slices.DeleteFunc(r.mayHaveMoved(), r.hasShownItself)
	for _, l := range unshown {
		running.Unshown = append(running.Unshown, after(l, source.SomeSilent))
	}
	isIdle := func(l *timeline.Log) bool { return max(l.Idle, time.Since(l.Given)) > source.ChecksApart }
	running.MayShow = r.x.Room.Window == nil && !slices.ContainsFunc(unshown, isIdle)
	return running
}

// running lists the running replicas whose ends an agreement takes in.
func (r *Review) running() []*timeline.Log {
	return slices.DeleteFunc(slices.Clone(r.x.Logs), func(l *timeline.Log) bool { return !r.agrees() || !l.Running || !r.x.IsOpen(l) })
}

// mayHaveMoved is running, unless the range ends before any silence.
func (r *Review) mayHaveMoved() []*timeline.Log {
	if until := r.q.Until.Time; !until.IsZero() && until.Add(scope.ClockSkew).Before(r.x.Room.AllHeard) {
		return nil
	}
	return r.running()
}

// hasShownItself reports whether a log's last record was made since the question, or an export's, began. It must
// have reached the nodes since then too, which no clock that is wrong can feign. Records' times are in milliseconds.
func (r *Review) hasShownItself(l *timeline.Log) bool {
	began := r.q.Asked
	if window := r.x.Room.Window; window != nil {
		began = window.Through
	}
	return !began.IsZero() && !l.Given.Before(began.Truncate(time.Millisecond)) && l.Idle <= time.Since(r.q.Asked)
}
