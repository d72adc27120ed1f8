package sweep

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
)

const (
	// A visit that outlasts stuckAfter gives up its place in the lane, and goes
	// on by itself: a reducer in this process can't be interrupted.
	stuckAfter = 10 * time.Second
	maxStuck   = 256
	// shortBacklog is in visits.
	shortBacklog = 8
	// visitTimeout is generous, since a visit that is always cut off would never get anywhere.
	visitTimeout = 10 * time.Minute
)

// work holds one of a lane's places, and either calls done or hands the place on.
func (s *Sweeper) work(ctx context.Context, l *lane, done func()) {
	for ctx.Err() == nil {
		r, since := s.next(l)
		if r == nil {
			select {
			case <-l.ready:
			case <-ctx.Done():
			}
			continue
		}
		var settled atomic.Bool // whichever of the visit and its watchdog comes second leaves the place to the other
		returned := make(chan struct{})
		watchdog := time.AfterFunc(stuckAfter, func() {
			if !s.countStuck(1) {
				select {
				case <-returned:
				case <-ctx.Done():
				}
			}
			if !settled.Swap(true) {
				go s.work(ctx, l, done)
				<-returned
			}
			s.countStuck(-1)
		})
		s.visit(ctx, r, since)
		watchdog.Stop()
		replaced := settled.Swap(true)
		close(returned)
		if replaced {
			return
		}
	}
	done()
}

// countStuck reports whether there is room for the stuck visits.
func (s *Sweeper) countStuck(change int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stuck += change
	return s.stuck <= maxStuck
}

func (s *Sweeper) visit(ctx context.Context, r *room, unswept time.Time) {
	began := time.Now()
	visiting, cancel := context.WithTimeout(ctx, visitTimeout)
	defer cancel()
	swept, err := s.sweep(visiting, r.name)
	if ctx.Err() != nil {
		return
	}
	if err != nil {
		s.warnings.Do(func() { s.options.Log.Warn("can't sweep a room", "room", r.name, "error", err) })
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	s.status.Visits++
	s.status.Events += uint64(swept.Examined)
	if swept.Skimmed {
		s.status.Skims++
		s.status.SkimmedEvents += uint64(swept.Examined)
	}
	s.status.Replayed += uint64(swept.Replayed)
	r.inLane = false
	now := time.Now()
	switch {
	case !s.owned[r.partition]:
		delete(s.reports, r.name)
		return
	case err != nil:
		s.status.Failures++
		r.failures++
		pace := min(minPace<<min(r.failures, 10), maxRetry)
		if errors.Is(err, source.ErrUnavailable) || errors.As(err, new(*source.MissingError)) && r.failures < int(maxRetry/outageRetry) {
			pace = min(pace, outageRetry)
		}
		s.schedule(r, &s.quiet, now.Add(pace).Truncate(beat))
		return
	}

	if swept.Handover != nil {
		s.leave(r, swept.Handover)
	}
	since := r.visited
	if since.IsZero() {
		since = unswept
	}
	fresh := max(swept.Examined-r.held, 0)
	r.held = swept.Held
	// A rate falls slowly, so that one lull doesn't demote a busy room.
	elapsed := max(began.Sub(since), beat).Seconds()
	r.rate = max(float64(fresh)/elapsed, r.rate*max(0.5, 1-elapsed/4))
	hastened := r.visited.Before(r.hastened)
	r.visited, r.failures = began, 0
	if swept.Behind {
		if r.unswept.IsZero() {
			r.unswept = began
		}
		// A short backlog is cleared at once. Queued behind long ones, a busy room might never catch up.
		lane := &s.busy
		if r.slices++; r.slices > shortBacklog {
			lane = &s.backlog
		}
		s.schedule(r, lane, now)
		return
	}
	r.unswept, r.slices = time.Time{}, 0
	switch {
	case !r.heardOf.Before(began):
		r.unswept = began
		s.scheduleChanged(r, now)
	case swept.Again, fresh > 0 && r.rate*busyPace.Seconds() >= eventsPerVisit: // sooner than the feed would say so
		s.scheduleChanged(r, now)
	case swept.Split != nil:
		s.schedule(r, &s.quiet, now.Add(refreshEvery))
	}
	if hastened && (r.timer == nil || r.due.Sub(now) > minPace) { // the rate so far is mostly that of its quiet time
		s.schedule(r, &s.quiet, r.turnAfter(now, minPace))
	}
}

func (s *Sweeper) sweep(ctx context.Context, room string) (swept verdict.Swept, err error) {
	defer recoverAs(&err, "sweeping")
	swept, err = s.options.Visit(ctx, room)
	if errors.Is(err, source.ErrNoRoom) {
		swept, err = verdict.Swept{}, nil
	}
	// With a backlog left, a split may just not have been found again yet.
	if swept.Split != nil || err == nil && !swept.Behind {
		err = errors.Join(err, s.record(ctx, findingOf(room, swept.Split)))
	}
	return swept, err
}

func recoverAs(err *error, what string) {
	if p := recover(); p != nil {
		*err = fmt.Errorf("%s panicked: %v", what, p)
	}
}
