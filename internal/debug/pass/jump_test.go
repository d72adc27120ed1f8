package pass_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/pass"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/internal/lab/script"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/reducer"
	"example.com/splitpoint/reducer/kv"
)

var (
	rooms     = flag.Uint64("rooms", 20, "how many rooms to jump in")
	firstSeed = flag.Uint64("first", 0, "the seed of the first")
)

func TestMain(m *testing.M) {
	flag.Parse()
	if *exportFlag == "" {
		pass.Audit()
	}
	m.Run()
}

// stored serves a room as a node would: in blocks that hold all replicas, and from runs that aren't rounded.
type stored struct {
	*memory.Source
	// moved has the blocks from this position on lie on another chain than the records that Read gives. Zero is none.
	moved history.Pos
}

const blockRecords = 64

func (s stored) Read(ctx context.Context, room string, ranges []source.Range) ([]history.Span, error) {
	spans, err := s.Source.Read(ctx, room, ranges)
	for i := range spans {
		spans[i].Epoch = 1 << 60
	}
	return spans, err
}

func (s stored) Blocks(ctx context.Context, room string, r source.Range) ([][]byte, error) {
	var ranges []source.Range
	for _, l := range expect.Must(s.Head(ctx, room)).Logs {
		if r.From <= l.End {
			ranges = append(ranges, source.Range{Replica: l.Replica, From: r.From, To: r.From})
		}
	}
	spans, err := s.Read(ctx, room, ranges)
	if err != nil {
		return nil, err
	}
	for i := range spans {
		if s.moved != 0 && spans[i].First() >= s.moved {
			spans[i].Prev[0]++
			spans[i].Chain[0]++
		}
	}
	encoded, err := block.Append(nil, room, spans)
	return [][]byte{encoded}, err
}

func generate(config sim.Config) stored {
	logs, truth, err := sim.Generate(config)
	expect.Check(err)
	src := stored{Source: &memory.Source{SpanSize: blockRecords, Interval: 64}}
	for i, records := range logs {
		expect.Check(src.Append("r", truth.Replicas[i], records...))
	}
	return src
}

func splitsOf(ctx context.Context, src source.Source, collators int) ([]string, error) {
	return splitsIn(expect.Must(timeline.Open(ctx, src, "r")), pass.Options{Replayer: replay.New(kv.Reducer{}), Pace: 128, Collators: collators})
}

// splitsIn passes over a room, and lists its splits in a fixed order.
func splitsIn(room *timeline.Room, options pass.Options) ([]string, error) {
	forest := expect.Must(lineage.Grow(room, nil, 1))
	for _, life := range forest.Lives {
		life.Need(life.End)
		life.Compared = true
	}
	options.Origins, options.Hints, options.Patience = room.Origins, new(pass.Hints), options.Pace
	options.Forest = func() (*lineage.Forest, error) { return forest, nil }
	p := pass.New(pass.NewState(room.Origins), options)
	defer p.Rest()
	err := p.Bind(forest)
	for more := true; more && err == nil; {
		more, err = p.Round(0)
	}
	if err != nil {
		return nil, err
	}
	_, err = p.Finish()
	return slices.Sorted(strings.Lines(script.Incidents(p.Closed))), err
}

// anyBusyRoom has a few faults, and each feature of a real product's room in half of all cases.
func anyBusyRoom(seed uint64) sim.Config {
	random := rand.New(rand.NewPCG(seed, 0))
	either := func() bool { return random.IntN(2) == 0 }
	c := sim.Config{Seed: seed, Events: 2500, Replicas: 2 + random.IntN(4), Origins: 20, Keys: 300, Rate: float64(10 + random.IntN(150)), OwnHash: either()}
	if either() {
		c.Batches = 0.1
	}
	if either() {
		c.Repeats = 0.005
	}
	if either() {
		c.CheckEvery, c.Listed = 300, either()
	}
	if either() {
		c.Lives = []sim.Life{{Kind: sim.Restart, Checked: true, Event: 1900, Replica: random.IntN(c.Replicas)}}
	}
	if either() {
		c.Partitions = []sim.Partition{{Event: 700, Lasts: time.Duration(500 / c.Rate * float64(time.Second)), Side: []int{0}}}
	}
	for i := range random.IntN(5) {
		fault := sim.Fault{Kind: sim.Kinds[random.IntN(len(sim.Kinds))], Event: uint64(100 + 500*i + random.IntN(400)), Replicas: []int{random.IntN(c.Replicas)}}
		if fault.Kind != sim.Order {
			fault.Key, fault.Add = fmt.Sprint("k", 4+5*i), true
		}
		c.Faults = append(c.Faults, fault)
	}
	return c
}

func TestJumpsFindWhatRoundsDo(t *testing.T) {
	defer expectShortCuts(t)()
	for seed := *firstSeed; seed < *firstSeed+*rooms; seed++ {
		src := generate(anyBusyRoom(seed))
		expect.Equal(t, fmt.Sprint("the splits of seed ", seed), expect.Must(splitsOf(t.Context(), src, 3)), expect.Must(splitsOf(t.Context(), src, 0)))
	}
}

// expectShortCuts returns a check that each short cut has been taken, and audited, in the meantime.
func expectShortCuts(t *testing.T) func() {
	a := &pass.Audited
	counters := map[string]*atomic.Int64{
		"damaged keys": &a.Damage, "own hashes": &a.Owns, "unequal own hashes": &a.Mismatches,
		"checks": &a.Checks, "claims": &a.Claims, "a partition": &a.Partitions,
	}
	for _, counter := range counters {
		counter.Store(0)
	}
	return func() {
		for name, counter := range counters {
			t.Logf("%d of %d landings had %s", counter.Load(), a.Landings.Load(), name)
			if counter.Load() == 0 {
				t.Fail()
			}
		}
	}
}

func TestAJumpNoticesThatItHasReadAnotherChain(t *testing.T) {
	for _, moved := range []history.Pos{1, 1000} {
		src := generate(sim.Config{Events: 2500})
		src.moved = moved
		_, err := splitsOf(t.Context(), src, 3)
		if missing, ok := errors.AsType[*source.MissingError](err); !ok || missing.Missing[0].Reason != source.Chain {
			t.Errorf("with another chain from %d on: %v", moved, err)
		}
	}
}

// broken counts its calls, and fails each.
type broken struct {
	kv.Reducer
	calls atomic.Int64
}

func (b *broken) Apply(reducer.Event, []history.Change) error {
	b.calls.Add(1)
	return errors.New("no answer")
}

func TestEachCollatorStopsAtTheReducersFirstFailure(t *testing.T) {
	const collators = 3
	r, room := new(broken), expect.Must(timeline.Open(t.Context(), generate(sim.Config{Events: 2500, Rate: 100}), "r"))
	_, err := splitsIn(room, pass.Options{Replayer: replay.New(r), Pace: 128, Collators: collators})
	if err == nil || r.calls.Load() > collators+1 {
		t.Errorf("after %d calls: %v", r.calls.Load(), err)
	}
}

// batching is kv as a reducer.Batcher.
type batching struct {
	kv.Reducer
	batches, calls atomic.Int64
}

func (b *batching) ApplyAll(calls []*reducer.Call) {
	b.batches.Add(1)
	b.calls.Add(int64(len(calls)))
	for _, call := range slices.Backward(calls) {
		call.Err = b.Apply(call.Event, call.Keys)
	}
}

func TestBatchesOfReplaysFindWhatSingleOnesDo(t *testing.T) {
	for _, collators := range []int{0, 3} {
		r := new(batching)
		for seed := *firstSeed; seed < *firstSeed+*rooms/4; seed++ {
			src := generate(anyBusyRoom(seed))
			found := expect.Must(splitsIn(expect.Must(timeline.Open(t.Context(), src, "r")), pass.Options{Replayer: replay.New(r), Pace: 128, Collators: collators}))
			expect.Equal(t, fmt.Sprint("the splits of seed ", seed), found, expect.Must(splitsOf(t.Context(), src, 0)))
		}
		if r.calls.Load() <= 4*r.batches.Load() {
			t.Errorf("%d collators made %d calls in %d batches", collators, r.calls.Load(), r.batches.Load())
		}
	}
}

// storedCopy serves a scripted room in blocks.
func storedCopy(ctx context.Context, room *script.Room) stored {
	src := stored{Source: &memory.Source{SpanSize: blockRecords, Interval: 64}}
	for _, log := range expect.Must(room.Source().Head(ctx, "r")).Logs {
		for _, span := range expect.Must(room.Source().Read(ctx, "r", []source.Range{{Replica: log.Replica, From: 1, To: log.End}})) {
			expect.Check(src.Append("r", log.Replica, span.Records...))
		}
	}
	return src
}

// count has a replica apply an origin's first events, which add to a key of the origin's name.
func count(room *script.Room, replica, origin string, events int) {
	for n := 1; n <= events; n++ {
		room.Play(fmt.Sprintf("%s: %s:%d %s+1", replica, origin, n, origin))
	}
}

func requireAJumpAndNoSplit(t *testing.T, room *script.Room) {
	t.Helper()
	before := pass.Audited.Landings.Load()
	opened := expect.Must(timeline.Open(t.Context(), storedCopy(t.Context(), room), "r"))
	splits := expect.Must(splitsIn(opened, pass.Options{Replayer: replay.New(script.Calculator), Pace: 128, Collators: 2}))
	expect.Equal(t, "the splits", splits, []string{"no split\n"})
	expect.Equal(t, "whether it jumped", pass.Audited.Landings.Load() > before, true)
}

// A landing learns each lane's last match from its run-up. The audit fails if it goes without.
func TestAJumpDoesNotLandWhereAWholeRunUpWaits(t *testing.T) {
	const firstLanding, runUp = 2048, 256
	room := script.NewRoom("")
	for replica, origins := range map[string][2]string{"a": {"x", "y"}, "b": {"y", "x"}} {
		count(room, replica, "p", firstLanding-runUp)
		count(room, replica, origins[0], runUp)
		count(room, replica, origins[1], runUp)
		count(room, replica, "q", runUp)
	}
	requireAJumpAndNoSplit(t, room)
}

func TestAKeyThatDriftsAlikeOnAllLanesBetweenTwoBlocksIsJumped(t *testing.T) {
	room := script.NewRoom("")
	for replica, next := range map[string]string{"a": "r:1 p+1, s:1 p+2", "b": "s:1 p+2, r:1 p+1"} {
		count(room, replica, "p", 2*blockRecords)
		room.Play(replica + ": secretly p+500, " + next)
		count(room, replica, "q", 8*blockRecords)
	}
	requireAJumpAndNoSplit(t, room)
}
