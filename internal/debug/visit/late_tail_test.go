package visit_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/lookup"
	"example.com/splitpoint/internal/debug/marks"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/reducer/kv"
)

var lateTails = flag.Uint64("late-tails", 30, "rooms in which a run's last records come late")

func TestALateTailChangesNoAnswerThatMarksGive(t *testing.T) {
	const events, restart = 1200, 800
	kinds := []sim.Kind{"", sim.Misapplied, sim.Content, sim.Duplicate, sim.Drift}
	kept := uint64(0)
	for seed := range *lateTails {
		random := rand.New(rand.NewPCG(seed, 1))
		config := sim.Config{Seed: seed, Events: events, Keys: 20 << (seed % 7), OwnHash: seed%2 == 0, CheckEvery: seed % 3 * 50, Listed: seed%4 < 2}
		config.Lives = []sim.Life{
			{Kind: sim.Resync, Event: 300, Replica: 2},
			{Kind: sim.Resync, Event: restart, Replica: 1},
			{Kind: sim.Resync, Event: restart + 1 + random.Uint64N(300), Replica: 2, Peer: random.IntN(2)},
		}
		late := 1 + random.IntN(60)
		if kind := kinds[seed%5]; kind != "" {
			at := []int{100 + random.IntN(600), restart - 1 - random.IntN(late), restart + random.IntN(300)}[random.IntN(3)]
			config.Faults = []sim.Fault{{Kind: kind, Event: uint64(at), Replicas: []int{random.IntN(2)}, Heal: random.Uint64N(2) * 20}}
		}
		s := newStage(config)
		if random.IntN(2) == 0 {
			s.nameSources()
		}
		come, sweeper := s.withhold(1, late, history.Pos(random.IntN(2))), s.sweeper()
		for through := 0; through < len(s.logs[0]); {
			through += 1 + random.IntN(200)
			s.landThrough(through)
			sweep(t, sweeper)
		}
		come()
		compare := func(when string) (usedMarks bool) {
			for _, q := range []verdict.Query{{}, {Until: verdict.Bound{Replica: s.replicas[1], Pos: history.Pos(restart - 100 + random.IntN(300))}}} {
				got := s.ask(t, q)
				q.Exhaustive = true
				Equal(t, fmt.Sprintf("in room %d, the answer until %q with the %s marks", seed, q.Until, when), answer(got), answer(s.ask(t, q)))
				usedMarks = usedMarks || got.Background.Examined > 0
			}
			return usedMarks
		}
		if compare("earlier") {
			kept++
		}
		if seed%2 == 1 {
			sweeper = s.sweeper()
		}
		listed := sweep(t, sweeper)
		compare("later")
		book := s.spellBook(t)
		s.marks.DropMarks(room, func(source.Mark) bool { return true })
		Equal(t, fmt.Sprint("the listing of room ", seed), listed, sweep(t, s.sweeper()))
		Equal(t, fmt.Sprint("the book of room ", seed), book, s.spellBook(t))
	}
	if kept < *lateTails*2/3 {
		t.Errorf("the earlier marks were of use in only %d rooms", kept)
	}
}

// spellBook gives the stored links, and what the indexes say of their logs. All entries must be there.
func (s *stage) spellBook(t *testing.T) (spelled string) {
	for _, mark := range Must(marks.Copy(t.Context(), s, room, 0)) {
		Equal(t, "an entry is lost", len(mark.Value) == 0, false)
	}
	book := Must(marks.Load(t.Context(), s, room, nil))
	for _, link := range book.Links {
		if spelled += fmt.Sprintln(link.Begins, link.Size); !link.Inferred {
			spelled += fmt.Sprintln(link.From)
		}
	}
	for _, replica := range s.replicas {
		index := *book.Indexes[replica]
		spelled += fmt.Sprintln(index.Tie, index.Ledger.Drifts, index.Ledger.Unsure, timesOf(index.Runs))
	}
	return spelled
}

func timesOf(runs []lookup.Run) (times []int64) {
	for _, run := range runs {
		times = append(times, run.Earliest, run.Latest)
	}
	return times
}

// outrun is a room whose next few heads are each outdated by a late run, so that no record past some position can be read.
type outrun struct {
	*stage
	heads atomic.Int64
	past  history.Pos
}

func (o *outrun) Head(ctx context.Context, room string) (source.Head, error) {
	o.heads.Add(-1)
	return o.stage.Head(ctx, room)
}

func (o *outrun) Read(ctx context.Context, room string, ranges []source.Range) ([]history.Span, error) {
	for _, r := range ranges {
		if o.heads.Load() >= 0 && r.To > o.past {
			return nil, source.Moved(r)
		}
	}
	return o.stage.Read(ctx, room, ranges)
}

func TestALateRunDuringAVisitOrAQueryCostsNoMarks(t *testing.T) {
	const events, swept = 8000, 7900
	for heads := range int64(4) {
		o := &outrun{stage: newStage(sim.Config{Events: events, Keys: 32}), past: swept + 50}
		sweeper := visit.NewSweeper(o, o, kv.Reducer{})
		sweeper.Pace = pace
		o.landThrough(swept)
		sweep(t, sweeper)
		o.landThrough(events)
		o.heads.Store(heads)
		asked := o.costOf(func() {
			Must(verdict.Bisect(t.Context(), o, verdict.Query{Room: room, Pace: pace, Reducer: kv.Reducer{}}))
		})
		o.heads.Store(heads)
		visited := o.costOf(func() {
			for o.heads.Load() >= 0 {
				_, _ = sweeper.Visit(t.Context(), room, visit.Brief{NotPlain: true}) // one may fail
			}
			sweep(t, sweeper)
		})
		if asked.MarksRead > 3000*(heads+1) || visited.Records > 2000 {
			t.Errorf("with %d outdated heads a query cost %+v, and the visits %+v", heads, asked, visited)
		}
	}
}
