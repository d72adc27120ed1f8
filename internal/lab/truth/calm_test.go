package truth_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/calm"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/pack/packtest"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
)

var showsAlarms = flag.Bool("alarms", false, "print how the stream ends in each room")

// stream gives a growing room's blocks to package calm, and visits it only when a sweeper would.
type stream struct {
	*trial
	src     *memory.Source
	sweeper *visit.Sweeper
	watch   *calm.Room
	replays calm.Replays
	given   map[string]history.Pos
	encode  func(room string, spans []history.Span) ([]byte, error)

	doubted time.Time
	// Both markers visit whenever the stream vouches for the room. Only the first is told so.
	markers [2]*visit.Sweeper
	spared  int64 // replays
}

// newSpans returns what the logs have gained, in any order of replicas.
func (s *stream) newSpans(ctx context.Context, head source.Head) (spans []history.Span) {
	for _, log := range head.Logs {
		from := s.given[log.Replica] + 1
		if s.given[log.Replica] = log.End; from > log.End {
			continue
		}
		whole := history.Span{Replica: log.Replica, Epoch: log.Epoch, Chain: log.Chain}
		for next := from; next <= log.End; {
			for _, span := range expect.Must(s.src.Read(ctx, roomName, []source.Range{{Replica: log.Replica, From: next, To: log.End}})) {
				if span.Replica != log.Replica || next < span.First() || next > span.Last() {
					continue
				} else if whole.Records == nil {
					if whole.Prev, whole.Epoch = span.Prev, span.Epoch; next > span.First() {
						whole.Prev = span.ChainAt(next - 1)
					}
				}
				whole.Checkpoints = append(whole.Checkpoints, block.Trim(&span, next, span.Last()).Checkpoints...)
				whole.Records, next = append(whole.Records, span.Records[next-span.First():]...), span.Last()+1
			}
		}
		spans = append(spans, whole)
	}
	s.Shuffle(len(spans), func(i, j int) { spans[i], spans[j] = spans[j], spans[i] })
	return spans
}

func (s *stream) take(ctx context.Context, seeds bool) error {
	head, err := s.src.Head(ctx, roomName)
	if errors.Is(err, source.ErrNoRoom) {
		return nil
	}
	if slices.ContainsFunc(head.Logs, func(l source.Log) bool { return len(l.Missing) > 0 }) {
		return errors.New("a gap") // a span that follows one raises an alarm
	}
	spans := s.newSpans(ctx, head)
	if seeds {
		seed, err := calm.ReadSeed(ctx, s.src, roomName)
		if err != nil {
			return err
		}
		s.watch = calm.NewUnseeded()
		if err := s.note(s.watch.Sow(seed, time.Now(), &s.replays)); err != nil {
			return err
		}
	}
	arrival := calm.Arrival{At: time.Now(), Logs: len(head.Logs)}
	for _, log := range head.Logs {
		if log.Tail == source.Closed {
			arrival.Closed = append(arrival.Closed, history.Place{Replica: log.Replica, Pos: log.End})
		}
	}
	for some := range slices.Chunk(spans, pick(s.plan, 1, 64, 64, 64)) {
		if s.watch == nil {
			break
		}
		arrival.Block = expect.Must(s.encode(roomName, some))
		if err := s.note(s.watch.Take(arrival, &s.replays)); err != nil {
			return err
		}
	}
	return nil
}

func (s *stream) note(out calm.Outcome, err error) error {
	defer func() { s.replays = calm.Replays{} }()
	if out.Doubt != "" {
		s.doubted = time.Now()
	}
	if err != nil {
		return err
	}
	return s.replays.Check(s.room.Reducer, out.Owed)
}

// vouches reports whether no visit is due, once it has made those that are.
func (s *stream) vouches(ctx context.Context, patience time.Duration) bool {
	if s.watch == nil {
		return false
	}
	since := s.watch.WaitsSince()
	waits := !since.IsZero() && time.Since(since) >= patience
	if waits && s.doubted.IsZero() {
		s.doubted = time.Now()
	}
	time.Sleep(time.Millisecond)
	if began := time.Now(); !s.doubted.IsZero() {
		swept, err := s.sweeper.Visit(ctx, roomName, visit.Brief{InDoubt: true})
		if err == nil && swept.Clear {
			var behind []string
			for _, b := range swept.Lagging {
				behind = append(behind, b.Replica)
			}
			if s.watch.Excuse(began.Add(-patience), swept.Read, behind); s.watch.WaitsFor(behind) {
				s.doubted = time.Time{}
			}
		}
	}
	return s.doubted.IsZero() && !s.watch.Warming() && s.watch.WaitsSince().IsZero()
}

type streamCounts struct{ flawless, vouched, spared atomic.Int64 }

func (s *stream) mark(ctx context.Context, counts *streamCounts) {
	if s.watch != nil && !s.watch.Warming() && s.doubted.IsZero() {
		briefed, _ := s.markers[0].Visit(ctx, roomName, visit.Brief{Calm: s.watch.Ends()}) // compareMarkers meets any lasting failure
		plain, _ := s.markers[1].Sweep(ctx, roomName)
		s.spared += plain.Replayed - briefed.Replayed
		counts.spared.Add(plain.Replayed - briefed.Replayed)
	}
}

// compareMarkers demands that the replays which the stream has spared a visit change nothing that is listed later.
func (s *stream) compareMarkers(ctx context.Context) *failure {
	if s.spared == 0 {
		return nil
	}
	briefed, plain := describeListing(expect.Must(listingOf(ctx, s.markers[0]))), describeListing(expect.Must(listingOf(ctx, s.markers[1])))
	if briefed != plain {
		return fail(s.room, s.whole, "stream: its brief changes a listing", "%s, and not %s", briefed, plain)
	}
	return nil
}

// examineStream demands that a sweeper which visits every room lists nothing in one that the stream vouches for.
func (t *trial) examineStream(ctx context.Context, seeded, short bool, counts *streamCounts) *failure {
	s := &stream{trial: t, src: &memory.Source{Interval: t.anyInterval()}, given: map[string]history.Pos{}}
	s.encode = func(room string, spans []history.Span) ([]byte, error) { return block.Append(nil, room, spans) }
	if short {
		s.encode = new(packtest.Shelver).Block
	}
	s.sweeper = visit.NewSweeper(s.src, nil, t.room.Reducer)
	for i, pace := 0, t.anyPace(); i < len(s.markers); i++ {
		s.markers[i] = visit.NewSweeper(s.src, nil, t.room.Reducer)
		s.markers[i].Pace = pace
	}
	rounds, seedRound, sent := pick(t.plan, 1, 2, 5, 20, 60), 0, map[string]int{}
	if seeded {
		seedRound = 1 + t.IntN(1+rounds/3)
	} else {
		s.watch = new(calm.Room)
	}
	if t.judge.Flawless() {
		counts.flawless.Add(1)
	}
	const patience = 14 * time.Second
	between := pick(t.plan, time.Second, 10*time.Second)
	for round := 1; round <= rounds; round++ {
		expect.Check(t.grow(s.src, t.whole, sent, round, rounds))
		if alarm := s.take(ctx, round == seedRound); alarm != nil {
			t.showStream(alarm)
			s.watch, seedRound = nil, round+1+t.IntN(1+rounds/5)
		}
		s.mark(ctx, counts)
		time.Sleep(between)
		s.vouches(ctx, patience)
	}
	if failed := s.compareMarkers(ctx); failed != nil {
		return failed
	}
	if failed := t.examinePatience(ctx, s, patience); failed != nil {
		return failed
	}
	time.Sleep(2 * time.Minute)
	if !s.vouches(ctx, patience) {
		t.showStream("visits go on")
		return nil
	}
	t.showStream("calm")
	counts.vouched.Add(1)
	listing := expect.Must(listingOf(ctx, t.newSweeper(s.src)))
	if len(listing.Splits)+len(listing.Lagging) > 0 || listing.Unexplained != "" || listing.WrongReducer {
		return fail(t.room, t.whole, "stream: it hides a listing", "%s, behind %v, in %d rounds, seeded in %d", describeListing(listing), listing.Lagging, rounds, seedRound)
	}
	return nil
}

// examinePatience demands that a room has no split while the stream puts off a visit to its logs that are only behind.
func (t *trial) examinePatience(ctx context.Context, s *stream, patience time.Duration) *failure {
	time.Sleep(patience)
	if s.vouches(ctx, patience) || s.watch == nil || s.watch.Warming() || !s.doubted.IsZero() || time.Since(s.watch.WaitsSince()) >= patience {
		return nil
	}
	t.showStream("only behind")
	if listing := expect.Must(listingOf(ctx, t.newSweeper(s.src))); len(listing.Splits) > 0 || listing.Unexplained != "" {
		return fail(t.room, t.whole, "stream: it puts off a listing", "%s", describeListing(listing))
	}
	return nil
}

func (t *trial) showStream(end any) {
	if *showsAlarms {
		fmt.Printf("stream: flawless %v: %v\n", t.judge.Flawless(), end)
	}
}

func TestTheStreamIsNeverCalmWhereAVisitListsSomething(t *testing.T) {
	var counts streamCounts
	t.Cleanup(func() {
		if flawless, vouched := counts.flawless.Load(), counts.vouched.Load(); flawless >= 40 && vouched < flawless/5 {
			t.Errorf("the stream vouched for %d rooms, though %d are flawless", vouched, flawless)
		} else if flawless >= 40 && counts.spared.Load() <= 0 {
			t.Error("the stream spared visits no replay")
		}
	})
	examineAll(t, map[string]aspect{
		"from_the_start": enacted(func(t *trial, ctx context.Context) *failure { return t.examineStream(ctx, false, false, &counts) }),
		"short_records":  enacted(func(t *trial, ctx context.Context) *failure { return t.examineStream(ctx, false, true, &counts) }),
		"from_a_seed":    enacted(func(t *trial, ctx context.Context) *failure { return t.examineStream(ctx, true, false, &counts) }),
	}, scenarios, newRoom, 0)
}
