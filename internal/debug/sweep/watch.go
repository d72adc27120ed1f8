package sweep

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/internal/debug/calm"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/internal/format/source"
)

const (
	// A calm room is visited for its marks and indexes once a query would have so much to do.
	unmarkedRecords, unmarkedReplays = 1 << 14, 1 << 11
	// It is also visited about this often while it changes, for the sake of retention.
	calmVisitEvery = time.Hour
	// feedDelay is how long after a block was filed a feed may still tell of its records.
	feedDelay = 2 * time.Second
	// A watch ends once its room has been idle for watchIdle, or something has waited in it for watchStuck.
	watchIdle, watchStuck = 30 * time.Minute, 2 * time.Minute
	// reseedAfter doubles with each alarm of a room, up to mostReseedDoublings times.
	reseedAfter, mostReseedDoublings = 15 * time.Second, 7
	// errandWorkers read seeds and heads.
	errandWorkers     = 16
	defaultWatchBytes = 2 << 30
)

const (
	errNoSeed calm.Alarm = "a seed can't be read"
	errFull   calm.Alarm = "the watches' memory is full"
	errStuck  calm.Alarm = "something has waited for minutes"
)

// Watcher is what it takes to compare rooms' blocks.
type Watcher struct {
	Source      source.Source
	Reducers    Reducers
	MemoryBytes uint64 // for all rooms; zero is the default
}

// watch is a room's calm.Room.
type watch struct {
	began time.Time
	mu    sync.Mutex // two streams may have blocks of a room
	room  *calm.Room
}

// watching is what the stream has made of a room. Sweeper.mu guards it.
type watching struct {
	watch      *watch
	watchBytes uint64
	// unwatched says that the stream doesn't vouch for its new records, so that each change gets a visit.
	unwatched bool
	// doubted is when it last needed a visit that finds it clear, or zero once it has had one.
	doubted time.Time
	cleared time.Time // when the last visit began all of whose records have been found so

	deferred     time.Time   // since when a change has waited for its block
	covered      time.Time   // until when a feed's news is of the last block
	waitsSince   time.Time   // as in calm.Room
	lacks        []calm.Lack // the same
	awaitsGlance bool

	unmarked, replays int // since its last visit
	alarms            int
	// isAlarmed says that no visit has yet listed what its last alarm was about, or found that there is nothing to list.
	isAlarmed bool
	nextSeed  time.Time
}

// streamCounts are for metrics.
type streamCounts struct {
	records, watched uint64
	referrals        map[string]uint64 // how often it has asked for a visit, by reason
}

// streamFor returns the stream that brings a room's blocks, or nil. It needs s.mu.
func (s *Sweeper) streamFor(r *room) *stream {
	if s.streamOf == nil {
		return nil
	}
	return s.streamOf[r.partition]
}

// leavesToStream reports whether a room's changes need no visit. It needs s.mu.
func (s *Sweeper) leavesToStream(r *room) bool {
	needsVisits := r.unwatched || !r.doubted.IsZero() || r.failures > 0 || s.files[r.name] != nil
	return !needsVisits && s.streamFor(r) != nil
}

// awaitBlock has a room visited unless a block of it comes in time.
func (r *watching) awaitBlock(now time.Time) { r.deferred = cmp.Or(r.deferred, now) }

// visitSoon sees that a visit begins after now. It needs s.mu.
func (s *Sweeper) visitSoon(r *room, l *lane, why string, now time.Time) {
	s.streamed.referrals[why]++
	if s.options.Log.Enabled(context.Background(), slog.LevelDebug) {
		s.options.Log.Debug("a room needs a visit", "room", r.name, "why", why)
	}
	r.heardOf, r.unswept, r.deferred = now, cmp.Or(r.unswept, r.deferred, now), time.Time{}
	switch {
	case r.failures > 0:
	case l == &s.alarmed && r.inLane && r.began.IsZero():
		s.putForward(r, l, now)
	case l == &s.alarmed || r.timer == nil || r.due.After(now):
		s.schedule(r, l, now)
	}
}

// doubt has a room visited until it is found clear. It needs s.mu.
func (s *Sweeper) doubt(r *room, l *lane, why string, now time.Time) {
	r.doubted = now
	s.visitSoon(r, l, why, now)
}

// endWatch leaves a room to visits, until it is seeded again. It needs s.mu.
func (s *Sweeper) endWatch(r *room, why error, now time.Time) {
	wasWatched, l := !r.unwatched, &s.quiet
	s.watchBytes -= r.watchBytes
	r.watch, r.watchBytes, r.waitsSince, r.lacks, r.unwatched = nil, 0, time.Time{}, nil, true
	if !errors.Is(why, calm.ErrUnseeded) {
		r.nextSeed = now.Add(reseedAfter << min(r.alarms, mostReseedDoublings))
		r.alarms++
	}
	isRecordsAlarm := !errors.Is(why, calm.ErrUnseeded) && !errors.Is(why, errNoSeed) && !errors.Is(why, errFull) && !errors.Is(why, errStuck)
	if isRecordsAlarm {
		l, r.isAlarmed = &s.alarmed, true
	}
	if wasWatched || isRecordsAlarm {
		s.doubt(r, l, why.Error(), now)
	}
}

// reviewWatch has a room visited if the stream has kept it waiting, and forgets a watch that gets no blocks. It needs s.mu.
func (s *Sweeper) reviewWatch(r *room, now time.Time) {
	switch st := s.streamFor(r); {
	case !s.owned[r.partition]:
		s.watchBytes -= r.watchBytes
		r.watching = watching{}
	case st == nil:
		if r.watch != nil {
			s.endWatch(r, calm.ErrUnseeded, now)
		} else if !r.deferred.IsZero() {
			s.visitSoon(r, &s.quiet, "no node streams it", now)
		}
	case !r.unwatched && st.isOverdue(r.waitsSince):
		r.unwatched = true
		s.doubt(r, &s.quiet, "an event waits for some log", now)
	case r.deferred.IsZero() || r.awaitsGlance:
	case !s.leavesToStream(r):
		s.visitSoon(r, &s.quiet, "it needs visits", now)
	case !st.isOverdue(r.deferred):
	case r.watch == nil:
		s.visitSoon(r, &s.quiet, "it has had no block", now)
	default:
		select {
		case s.errands <- func(ctx context.Context) { s.glance(ctx, r) }:
			r.awaitsGlance = true
		default: // its next review asks again
		}
	}
}

// noteVisit takes in a visit that succeeded. It needs s.mu.
func (r *room) noteVisit(began time.Time, clearance visit.Clearance) {
	switch clearance {
	case visit.Unclear:
		r.doubted = later(r.doubted, began)
	case visit.Unmatched:
	case visit.ClearBefore:
		r.cleared = r.visited
	case visit.Clear:
		r.cleared = began
	}
	if r.cleared.After(r.doubted) {
		r.doubted = time.Time{}
	}
	r.visited, r.failures, r.unmarked, r.replays = began, 0, 0, 0
}

// watchOf returns a room's watch, if it has one, and the time for calm.Room.Excuse. It needs s.mu.
func (s *Sweeper) watchOf(name string) (r *room, _ *watch, excused time.Time) {
	r, known := s.find(name)
	if s.streamFor(r) == nil || !s.owned[r.partition] {
		return nil, nil, excused
	}
	now := time.Now()
	if !known {
		s.rooms[name], r.heardOf = r, now
	}
	if r.watch == nil && !r.unwatched {
		r.watch = &watch{began: now, room: new(calm.Room)}
	} else if r.watch == nil && now.After(r.nextSeed) && r.failures == 0 && s.files[name] == nil {
		select {
		case s.errands <- func(ctx context.Context) { s.seed(ctx, r) }:
			r.nextSeed = now.Add(reseedAfter)
		default: // its next block asks again
		}
	}
	if !r.cleared.IsZero() && r.unwatched {
		excused = r.cleared.Add(-s.streamFor(r).patience())
	}
	return r, r.watch, excused
}

// noteOutcome acts on what a room's watch has made of some blocks, and reports whether it goes on. It needs w.mu.
func (s *Sweeper) noteOutcome(r *room, w *watch, filed time.Time, out calm.Outcome, err error) (goesOn bool) {
	bytes, waitsSince, isWarming := uint64(0), time.Time{}, false
	if err != nil {
		w.room = nil
	} else {
		bytes, waitsSince, isWarming = uint64(w.room.Bytes()), w.room.WaitsSince(), w.room.Warming()
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	if r.watch != w {
		return false
	}
	st := s.streamFor(r)
	s.streamed.records += uint64(out.Records)
	s.watchBytes, r.watchBytes, r.waitsSince = s.watchBytes+bytes-r.watchBytes, bytes, waitsSince
	switch {
	case err != nil:
	case st == nil:
		err = calm.ErrUnseeded
	case s.watchBytes > cmp.Or(s.options.Watcher.MemoryBytes, defaultWatchBytes):
		err = errFull
	case !waitsSince.IsZero() && filed.Sub(waitsSince) > watchStuck:
		err = errStuck
	}
	if err != nil {
		s.endWatch(r, err, now)
		return false
	}
	r.lacks = w.room.AppendLacks(r.lacks[:0])
	if r.unwatched = isWarming || r.unwatched && st.isOverdue(waitsSince); out.Doubt != "" {
		s.doubt(r, &s.quiet, string(out.Doubt), now)
	}
	if out.Records > 0 {
		s.noteBlock(r, filed, out, now)
	}
	return true
}

// noteBlock takes in a calm block with new records. It needs s.mu.
func (s *Sweeper) noteBlock(r *room, filed time.Time, out calm.Outcome, now time.Time) {
	if r.covered = filed.Add(feedDelay); !r.changed.After(r.covered) {
		r.deferred = time.Time{}
	} else if !r.deferred.IsZero() {
		r.deferred = later(r.deferred, filed)
	}
	r.unmarked, r.replays = r.unmarked+out.Records, r.replays+out.Owed.Len()
	if s.leavesToStream(r) && r.unswept.IsZero() && s.owesMarks(r, now) {
		s.visitSoon(r, &s.quiet, "its marks are due", now)
	}
}

func (s *Sweeper) owesMarks(r *room, now time.Time) bool {
	every := min(calmVisitEvery, s.shareOfRetention())
	every -= time.Duration(xxh3.HashString(r.name) % uint64(every/2)) // so that rooms which began together aren't due together
	return r.unmarked >= unmarkedRecords || r.replays >= unmarkedReplays || now.Sub(later(r.visited, r.watch.began)) > every
}
