package verdict

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/examine"
	"example.com/splitpoint/internal/debug/skim"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/reducer"
)

const (
	// sweepSlice bounds one call, so that a backlog is saved as it goes and starves no other room.
	sweepSlice = 4 * time.Second
	// rejudgeAfter is how stale the listed split of a live room may get.
	rejudgeAfter = 10 * time.Second
	// keptPages is how many pages of unhealed findings are worth keeping in memory between visits.
	keptPages = 8

	// Many visits run at once, so each examines a little and caches little. A
	// few at a time may take on a backlog, with all the cores and more memory.
	lightEvents, lightCacheBytes = 1 << 13, 32 << 20
	heavyVisits, heavyCacheBytes = 2, 256 << 20
	// lightEventsInAll bounds the backlogs that light visits examine at once.
	lightEventsInAll = 96 * lightEvents
	// lightRecords bounds what one pair of replicas holds of a long partition in a light visit.
	lightRecords = 1 << 14
	// A heavy one takes about recordBytes for each, and defaultPartitionBytes in all.
	recordBytes, defaultPartitionBytes = 600, 4 << 30
	// skimmedBacklog is the most that is left to a skim, which has one core.
	skimmedBacklog = 1 << 16
)

var (
	errSliceOver = errors.New("the slice is over")
	errUnopened  = errors.New("can't open it")
	errTooLight  = errors.New("a long partition in it must wait for memory")
)

// Sweeper examines rooms as their data lands, and stores its work as marks.
// It is safe for concurrent use on different rooms.
type Sweeper struct {
	Window uint64 // as in Query
	// PartitionBytes bounds the memory for comparing replicas that were long apart. Zero is the default.
	PartitionBytes uint64

	src     source.Source
	writer  source.MarkWriter
	reducer reducer.Reducer
	kept    sync.Map // of room to *keptRoom
	calm    calmRooms

	light *semaphore.Weighted // events
	heavy *semaphore.Weighted // visits
	spare *semaphore.Weighted // one more, for a visit that can't be light, which backlogs would keep waiting
	wide  *semaphore.Weighted // see examine.Stretch.WideTurns
}

// keptRoom is the unhealed findings of a room that has very many, as of one version of its book.
type keptRoom struct {
	version uint64
	tallies map[uint64]*tally // by generation
}

// Swept is what one call of Sweep did.
type Swept struct {
	Split              *Culprit   // the room's earliest so far
	Splits             []*Culprit // the first split of each of the room's incidents, in order of rank
	Lagging            []Behind   // as in Report.Behind
	WrongReducer       bool       // the reducer doesn't reproduce what the replicas agree on, so Splits rests on the records alone
	Behind             bool       // there is more to do already
	Again              bool       // some work is put off, and needs another call even if no record comes
	Skimmed            bool       // it took the short way
	Examined, Replayed int64      // an event is examined once for each pair of replicas
	Held               int64      // of Examined, the events that the marks can't take yet
	Handover           []byte     // if set, another Sweeper can TakeOver from it
}

// NewSweeper returns a sweeper that reads from src and stores its work through writer.
func NewSweeper(src source.Source, writer source.MarkWriter, r reducer.Reducer) *Sweeper {
	return &Sweeper{
		src: src, writer: writer, reducer: r, calm: calmRooms{rooms: map[string]*calmRoom{}},
		light: semaphore.NewWeighted(lightEventsInAll),
		heavy: semaphore.NewWeighted(heavyVisits), spare: semaphore.NewWeighted(1), wide: semaphore.NewWeighted(1),
	}
}

func (s *Sweeper) window() history.Pos { return history.Pos(cmp.Or(s.Window, examine.DefaultWindow)) }

// Sweep advances one room's marks.
func (s *Sweeper) Sweep(ctx context.Context, room string) (Swept, error) {
	swept, err := s.sweep(ctx, room)
	if swept.Split != nil {
		swept.Splits = []*Culprit{swept.Split}
	}
	return swept, err
}

func (s *Sweeper) sweep(ctx context.Context, room string) (Swept, error) {
	how, known := skimming, s.calm.take(room)
	if known != nil {
		swept, err := s.skim(ctx, known, false)
		if how = byBacklog; err == nil {
			return swept, nil
		} else if !errors.Is(err, skim.ErrUnread) {
			known = nil
		}
	}
	swept, err := s.visit(ctx, room, how)
	if known != nil && errors.Is(err, errUnopened) {
		s.calm.keep(known) // or an outage would cost every room its unsaved work
	}
	if errors.Is(err, skim.ErrNotCalm) {
		swept, err = s.visit(ctx, room, byBacklog)
	}
	if errors.Is(err, errTooLight) {
		return s.visit(ctx, room, heavily)
	}
	return swept, err
}

// approach is how a visit goes about its work.
type approach int

const (
	skimming  approach = iota // if the book allows
	byBacklog                 // in full; heavy if there is much to do, and a place for that is free
	heavily                   // or not at all for now
)

// visit starts from the room's book and head.
func (s *Sweeper) visit(ctx context.Context, room string, how approach) (Swept, error) {
	if how == heavily {
		if !s.spare.TryAcquire(1) {
			return Swept{}, errTooLight
		}
		defer s.spare.Release(1)
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	q := Query{Room: room, Reducer: s.reducer, Window: s.Window}
	v := &visit{inquiry: newInquiry(ctx, s.src, q), deadline: time.Now().Add(sweepSlice), turn: make(chan struct{}, 1)}
	logs, err := v.open()
	if err != nil {
		return Swept{}, fmt.Errorf("%w: %w", errUnopened, err)
	}
	if v.heavy = how == heavily; !v.heavy && v.backlog > lightEvents && s.heavy.TryAcquire(1) {
		defer s.heavy.Release(1)
		v.heavy = true
	}
	if logs.CacheBytes = lightCacheBytes; v.heavy {
		logs.CacheBytes = heavyCacheBytes
	}
	if err := v.survey(logs); err != nil {
		return Swept{}, err
	}
	for _, t := range v.threads {
		if t.MaxRecords = lightRecords; v.heavy {
			t.MaxRecords, t.WideTurns = int(cmp.Or(s.PartitionBytes, defaultPartitionBytes)/recordBytes), s.wide
		}
	}
	if kept, ok := s.kept.LoadAndDelete(v.Room); ok && kept.(*keptRoom).version == v.book.Version {
		v.tallies = kept.(*keptRoom).tallies
	}
	if err := v.expire(); err != nil {
		return Swept{}, err
	}
	if how == skimming && v.backlog > 0 && (v.backlog <= skimmedBacklog || !v.heavy) {
		if c := cmp.Or(v.calm(), v.newborn()); c != nil {
			if swept, err := s.skim(ctx, c, !v.live); err == nil {
				return swept, nil
			}
			return Swept{}, skim.ErrNotCalm
		}
	}
	if events := int64(min(v.backlog, lightEvents)); !v.heavy {
		if err := s.light.Acquire(ctx, events); err != nil {
			return Swept{}, err
		}
		defer s.light.Release(events)
	}
	swept, err := s.sweepFully(ctx, v)
	if !v.heavy && errors.Is(err, examine.ErrTooWide) {
		err = errTooLight
	}
	return swept, err
}

func (s *Sweeper) sweepFully(ctx context.Context, v *visit) (Swept, error) {
	if err := v.eachThread(v.advance); err != nil {
		return Swept{}, err
	}
	if v.stirred && v.book.Split == nil {
		v.book.Judged = 0 // so that the next visit lists what this one found, if this one can't
	}
	err := v.anchor()
	if err == nil && (v.moved || v.book.TrashDue()) {
		v.book.Replayed, v.moved = v.book.Replayed+v.replayer.Calls(), false
		err = v.book.Save(ctx, s.writer)
	}
	if err == nil && (v.stirred && (v.book.Split == nil || !v.live || time.Since(time.UnixMilli(v.book.Judged)) > rejudgeAfter)) {
		if err = v.list(); err == nil {
			err = v.book.Save(ctx, s.writer)
		}
	}
	if err != nil {
		return Swept{}, err
	}
	for generation, t := range v.tallies {
		if len(t.pages) < keptPages {
			delete(v.tallies, generation)
		}
	}
	if len(v.tallies) > 0 {
		s.kept.Store(v.Room, &keptRoom{v.book.Version, v.tallies})
	}
	if c := v.calm(); c != nil && v.backlog <= skimmedBacklog {
		s.calm.keep(c)
	}
	swept := Swept{Behind: v.behind, Examined: v.examined.Load(), Replayed: v.replayer.Calls() + v.prover.Calls()}
	if swept.Held = swept.Examined - v.passed; v.book.Split != nil {
		err = json.Unmarshal(v.book.Split, &swept.Split)
	}
	return swept, err
}
