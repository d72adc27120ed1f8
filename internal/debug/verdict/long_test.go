package verdict_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/reducer/kv"
)

// These rooms are too long for the oracle, so they are held to what was planted.

type longRoom struct {
	*testing.T
	src   *memory.Source
	truth *sim.Truth
}

func newLongRoom(t *testing.T, config sim.Config, edit func([][]history.Record)) longRoom {
	logs, truth, err := sim.Generate(config)
	if err != nil {
		t.Fatal(err)
	}
	if edit != nil {
		edit(logs)
	}
	r := longRoom{t, &memory.Source{}, truth}
	for i, log := range logs {
		if err := r.src.Append(room, truth.Replicas[i], log...); err != nil {
			t.Fatal(err)
		}
	}
	return r
}

func (r longRoom) sweep() {
	sweeper := verdict.NewSweeper(r.src, r.src, kv.Reducer{})
	for more := true; more; {
		swept, err := sweeper.Sweep(r.Context(), room)
		if more = swept.Behind; err != nil {
			r.Fatal(err)
		}
	}
}

// ask checks one range's verdict against the truth.
func (r longRoom) ask(within sim.Range) *verdict.Report {
	q := verdict.Query{Room: room, Replicas: within.Replicas, Reducer: kv.Reducer{}}
	if within.Since != nil {
		q.Since = verdict.Bound{Replica: within.Since.Replica, Pos: within.Since.Pos}
	}
	if within.Until != nil {
		q.Until = verdict.Bound{Replica: within.Until.Replica, Pos: within.Until.Pos}
	}
	report, err := verdict.Bisect(r.Context(), r.src, q)
	if err != nil {
		r.Fatal(err)
	}
	want := r.truth.Expect(within)
	right := report.Outcome == verdict.Agree && !want.Earlier || report.Reason == source.Earlier && want.Earlier
	if len(want.Earliest) > 0 {
		right = report.Culprit != nil && slices.ContainsFunc(want.Earliest, func(s *sim.Split) bool {
			return string(s.Kind) == string(report.Culprit.Kind) && (s.ID == nil || *s.ID == *report.Culprit.ID) &&
				report.Culprit.Healed != slices.Contains(want.Lasting, s)
		})
	}
	if !right {
		r.Errorf("since %v, until %v: %s (%s); want one of %d splits, or earlier: %v", q.Since, q.Until, gist(report), report.Detail, len(want.Earliest), want.Earlier)
	}
	return report
}

func (r longRoom) randomRange(dice *rand.Rand) (within sim.Range) {
	a, b := &r.truth.Points[dice.IntN(len(r.truth.Points))], &r.truth.Points[dice.IntN(len(r.truth.Points))]
	if a.Pos > b.Pos {
		a, b = b, a
	}
	choice := dice.IntN(3)
	if choice != 0 {
		within.Since = a
	}
	if choice == 0 || choice == 1 && a.Replica == b.Replica {
		within.Until = b
	}
	return within
}

// The findings fill many pages, of which a query must read few.
func TestOneBugSplitsTheRoomThousandsOfTimes(t *testing.T) {
	t.Parallel()
	r := newLongRoom(t, sim.Config{Room: room, Seed: 1, Events: 30000, Rate: 661, Origins: 50, Faults: []sim.Fault{
		{Kind: sim.Misapplied, Event: 2000, Replicas: []int{1}, Add: true, Every: 5, Times: 5000},
	}}, nil)
	r.sweep()
	dice := rand.New(rand.NewPCG(1, 2))
	for range 30 {
		if report := r.ask(r.randomRange(dice)); report.Examined > 10000 {
			t.Errorf("the query examined %d events, though the room is swept", report.Examined)
		}
	}
}

// The range's last window shows the damage, and must not take every finding to explain it.
func TestARangeAfterThousandsOfSplits(t *testing.T) {
	t.Parallel()
	r := newLongRoom(t, sim.Config{Room: room, Seed: 1, Events: 30000, Rate: 661, Origins: 50, Faults: []sim.Fault{
		{Kind: sim.Misapplied, Event: 2000, Replicas: []int{1}, Add: true, Every: 2, Times: 5000},
	}}, nil)
	r.sweep()
	src := &markCounter{Source: r.src}
	replica := r.truth.Replicas[0]
	report, err := verdict.Bisect(t.Context(), src, verdict.Query{
		Room: room, Reducer: kv.Reducer{}, Since: verdict.Bound{Replica: replica, Pos: 15000}, Until: verdict.Bound{Replica: replica, Pos: 20300},
	})
	if err != nil || report.Reason != source.Earlier || src.pages.Load() > 8 {
		t.Errorf("got %s, %v, after reading %d pages; want a refusal as earlier, from a few", gist(report), err, src.pages.Load())
	}
}

// markCounter counts the pages of findings that are read.
type markCounter struct {
	source.Source
	pages atomic.Int32
}

func (c *markCounter) Mark(ctx context.Context, room, key string, atLeast uint64) (source.Mark, error) {
	if strings.HasPrefix(key, "f/") {
		c.pages.Add(1)
	}
	return c.Source.Mark(ctx, room, key, atLeast)
}

func TestRangesThatEndInsideAPartition(t *testing.T) {
	t.Parallel()
	r := newLongRoom(t, sim.Config{
		Room: room, Seed: 2, Events: 40000, Rate: 661, Origins: 50,
		Partitions: []sim.Partition{{Event: 5000, Lasts: 30 * time.Second, Side: []int{2}}},
		Faults: []sim.Fault{
			{Kind: sim.Misapplied, Event: 4000, Replicas: []int{0}, Key: "heals inside", Heal: 6000},
			{Kind: sim.Skipped, Event: 12000, Replicas: []int{1}, Key: "skipped"},
			{Kind: sim.Misapplied, Event: 18000, Replicas: []int{2}, Key: "lasts"},
		},
	}, nil)
	r.sweep()
	dice, recalled := rand.New(rand.NewPCG(2, 2)), 0
	for range 40 {
		within := r.randomRange(dice)
		report := r.ask(within)
		if within.Until != nil && report.Examined == 0 {
			recalled++
		}
		if report.Examined > 3*2*4096 {
			t.Errorf("a query examined %d events", report.Examined)
		}
	}
	if recalled == 0 {
		t.Error("no query did without examining the partition")
	}
}

func TestASecondDriftOfACounter(t *testing.T) {
	t.Parallel()
	drift := sim.Fault{Kind: sim.Drift, Event: 1000, Replicas: []int{1}, Key: "k404", Add: true, Every: 15000, Times: 2}
	r := newLongRoom(t, sim.Config{Room: room, Seed: 3, Events: 30000, Rate: 661, Faults: []sim.Fault{drift}}, nil)
	since := r.truth.Points[slices.IndexFunc(r.truth.Points, func(p sim.Point) bool { return p.Pos > 15000 })]
	for range 2 {
		if report := r.ask(sim.Range{Since: &since}); report.Outcome != verdict.Split {
			t.Errorf("got %s", gist(report))
		}
		r.sweep()
	}
}

// A refusal suggests the whole ranges on either side of a gap. Both must get their verdicts.
func TestEitherSideOfAGap(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			dice := rand.New(rand.NewPCG(seed, 4))
			config := sim.Config{Room: room, Seed: seed, Events: 3000, Rate: []float64{4, 661}[seed%2], Origins: []int{0, 300}[dice.IntN(2)]}
			config.Faults = []sim.Fault{{Kind: sim.Kinds[dice.IntN(len(sim.Kinds))], Event: []uint64{300, 2500, 2999}[dice.IntN(3)], Replicas: []int{dice.IntN(3)}, Key: "own", Add: true}}
			if config.Faults[0].Kind == sim.Drift || config.Faults[0].Kind == sim.Order {
				config.Faults[0].Kind = sim.Misapplied
			}
			first, length, lacking := 800+dice.IntN(500), 1+dice.IntN(600), dice.IntN(3)
			r := newLongRoom(t, config, func(logs [][]history.Record) { logs[lacking] = slices.Delete(logs[lacking], first, first+length) })
			if seed%3 == 0 {
				r.sweep()
			}
			replica, fault := r.truth.Replicas[lacking], config.Faults[0].Event
			for _, q := range []verdict.Query{
				{Until: verdict.Bound{Replica: replica, Pos: history.Pos(first)}},
				{Since: verdict.Bound{Replica: replica, Pos: history.Pos(first + length + 1)}},
			} {
				q.Room, q.Reducer = room, kv.Reducer{}
				report, err := verdict.Bisect(t.Context(), r.src, q)
				if err != nil {
					t.Fatal(err)
				}
				split := r.truth.Splits[0]
				switch before := fault == 300; {
				case before == q.Since.IsZero() && split.Effect:
					if report.Culprit == nil || *report.Culprit.ID != *split.ID {
						t.Errorf("%+v: %s (%s), want event %v", q, gist(report), report.Detail, split.ID)
					}
				case before && report.Reason != source.Earlier, !before && report.Outcome != verdict.Agree:
					t.Errorf("%+v: %s (%s)", q, gist(report), report.Detail)
				}
			}
		})
	}
}
