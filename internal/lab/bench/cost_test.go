package bench

import (
	"slices"
	"testing"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/reducer/kv"
)

func swept(t *testing.T, config sim.Config) source.Source {
	t.Helper()
	logs, truth, err := sim.Generate(config)
	expect.Check(err)
	return sweptSource(t, truth, logs, kv.Reducer{})
}

func TestAKeyThatTakesEveryWriteLeavesLittleForAQuery(t *testing.T) {
	t.Parallel()
	const events = 40_000
	config := expect.Must(BigRoom{Name: "big", Shape: "hot-key", Events: events, Replicas: 3, Seed: 1}.config(time.Unix(1e9, 0)))
	// All that follows a hole waits until the sweeper gives up on its event, so the last faults must lie far enough back.
	config.Faults = slices.DeleteFunc(config.Faults, func(f sim.Fault) bool { return f.Event > events/3 })
	src := swept(t, config)
	if head := expect.Must(src.Mark(t.Context(), "big", "head", 0)); len(head.Value) > 100<<10 {
		t.Errorf("the book takes %d bytes", len(head.Value))
	}
	for _, since := range []verdict.Bound{{}, {Replica: "b", Pos: events / 6}} {
		q := verdict.Query{Room: "big", Since: since, Reducer: kv.Reducer{}}
		got := expect.Must(verdict.Bisect(t.Context(), src, q))
		q.Oracle = true
		if want := expect.Must(verdict.Bisect(t.Context(), src, q)); want.Culprit == nil || gist(got) != gist(want) || got.Replayed > events/10 {
			t.Errorf("since %v: %s after %d replays, and the oracle says %s", since, gist(got), got.Replayed, gist(want))
		}
	}
}

func TestAQueryDoesNotSearchBackToARepeatOnAColdKey(t *testing.T) {
	t.Parallel()
	read := func(events uint64) int64 {
		config := sim.Config{Room: "big", Seed: 1, Replicas: 3, Origins: 10, Rate: 20, Keys: 100, Events: 80_000}
		config.Faults = []sim.Fault{{Kind: sim.Duplicate, Event: 1000, Replicas: []int{2}, Key: "cold", Add: true}}
		q := verdict.Query{Room: "big", Until: verdict.Bound{Replica: "a", Pos: history.Pos(events)}, Reducer: kv.Reducer{}}
		r := expect.Must(verdict.Bisect(t.Context(), swept(t, config), q))
		if r.Culprit == nil || r.Culprit.Kind != report.Duplicate {
			t.Fatalf("through %d: %s", events, gist(r))
		}
		return r.BytesRead
	}
	if near, far := read(18_000), read(67_152); far > near*3/2 {
		t.Errorf("it reads %d bytes near the repeat, and %d far from it", near, far)
	}
}

func TestTheStateInALongPartitionIsNotStored(t *testing.T) {
	t.Parallel()
	// Replica c has heard nothing for 70,000 events, which wait on the other two.
	logs, truth, err := sim.Generate(sim.Config{Room: "big", Seed: 1, Replicas: 3, Origins: 10, Rate: 20, Keys: 100, Events: 70_100})
	expect.Check(err)
	src := new(memory.Source)
	logs[2] = logs[2][:100]
	for i, log := range logs {
		expect.Check(src.Append("big", truth.Replicas[i], log...))
	}
	for _, replica := range truth.Replicas {
		src.SetTail("big", replica, source.Live)
	}
	sweeper := visit.NewSweeper(src, src, kv.Reducer{})
	sweeper.Pace = 1 << 16 // so that it doesn't give c up
	for more := true; more; {
		more = expect.Must(sweeper.Sweep(t.Context(), "big")).Behind
	}
	if head := expect.Must(src.Mark(t.Context(), "big", "head", 0)); len(head.Value) == 0 || len(head.Value) > 100<<10 {
		t.Errorf("the book takes %d bytes", len(head.Value))
	}
}

func TestASweeperRefusesARoomOfTooManyGaps(t *testing.T) {
	src := new(memory.Source)
	for _, replica := range []string{"a", "b"} {
		for seq := range uint64(2400) {
			expect.Check(src.Append("r", replica, history.Record{ID: history.ID{Origin: "u", Seq: seq + 1}, Payload: []byte("1")}))
		}
		src.SetTail("r", replica, source.Closed)
	}
	for pos := history.Pos(2); pos < 2400; pos += 2 {
		src.Lose("r", source.Range{Replica: "a", From: pos, To: pos}, source.Gap)
	}
	if _, err := visit.NewSweeper(src, src, kv.Reducer{}).Sweep(t.Context(), "r"); err == nil {
		t.Error("it was swept")
	}
	report := expect.Must(verdict.Bisect(t.Context(), src, verdict.Query{Room: "r", Reducer: kv.Reducer{}}))
	if report.Reason != source.Gap || len(report.Missing) != 1199 {
		t.Errorf("%s, with %d missing ranges", gist(report), len(report.Missing))
	}
}
