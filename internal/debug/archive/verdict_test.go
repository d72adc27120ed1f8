package archive_test

import (
	"path/filepath"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/archive"
	"example.com/splitpoint/internal/debug/ask"
	"example.com/splitpoint/internal/debug/marks"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/reducer/kv"
)

func TestFileCarriesTheSweepersWork(t *testing.T) {
	const events = 40_000
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	logs, truth, err := sim.Generate(sim.Config{Events: events, Rate: 600, Faults: []sim.Fault{{Kind: sim.Misapplied, Event: 30_000, Replicas: []int{1}, Key: "own", Heal: 50}}})
	check(err)
	src := new(memory.Source)
	for i, log := range logs {
		check(src.Append("r", truth.Replicas[i], log...))
	}
	sweeper := visit.NewSweeper(src, src, kv.Reducer{})
	for swept := (visit.Swept{Behind: true}); swept.Behind; check(err) {
		swept, err = sweeper.Sweep(t.Context(), "r")
	}
	plan, path := archive.Plan{Room: "r"}, filepath.Join(t.TempDir(), "r")
	plan.Marks, err = marks.Copy(t.Context(), src, "r", 0)
	check(err)
	plan.Head, err = src.Head(t.Context(), "r")
	check(err)
	_, err = archive.Write(t.Context(), path, src, plan)
	check(err)
	file, err := archive.Open(t.Context(), path, nil)
	check(err)
	defer file.Close()

	query := verdict.Query{Room: "r", Reducer: kv.Reducer{}}
	want, err := verdict.Bisect(t.Context(), src, query)
	check(err)
	got, err := verdict.Bisect(t.Context(), file, query)
	check(err)
	if got.Culprit == nil || *got.Culprit.ID != *want.Culprit.ID || got.Background != want.Background || got.Examined > events/2 {
		t.Errorf("the file gives %+v, want %+v", got, want)
	}
}

func TestAnExportHasLittleOfTheMarksOfOldRecords(t *testing.T) {
	const events, hours = 60_000, 48
	faults := []sim.Fault{{Kind: sim.Misapplied, Event: 9000, Replicas: []int{1}, Key: "own", Heal: 50}}
	logs, truth, err := sim.Generate(sim.Config{Events: events, Rate: events / (hours * 3600.0), Keys: 200, Faults: faults})
	Check(err)
	src := new(memory.Source)
	for i, log := range logs {
		Check(src.Append("r", truth.Replicas[i], log...))
	}
	sweeper := visit.NewSweeper(src, src, kv.Reducer{})
	sweeper.Pace = 32
	for swept := (visit.Swept{Behind: true}); swept.Behind || swept.Again; {
		swept = Must(sweeper.Sweep(t.Context(), "r"))
	}
	size := func(recent time.Duration) (bytes int) {
		for _, mark := range Must(marks.Copy(t.Context(), src, "r", recent)) {
			bytes += len(mark.Value)
		}
		return bytes
	}
	if all, kept := size(0), size(marks.Recent); kept > all/2 {
		t.Errorf("it has %d bytes of %d", kept, all)
	}
	path := filepath.Join(t.TempDir(), "r")
	Must(archive.Export(t.Context(), path, src, archive.Request{Room: "r"}))
	file := Must(archive.Open(t.Context(), path, nil))
	defer file.Close()
	for _, until := range []string{"", "a:8000", "a:20000", "a:59000"} {
		query := verdict.Query{Room: "r", Reducer: kv.Reducer{}, Pace: sweeper.Pace}
		if until != "" {
			query.Until = Must(ask.ParseBound(until))
		}
		want, got := Must(verdict.Bisect(t.Context(), src, query)), Must(verdict.Bisect(t.Context(), file, query))
		Equal(t, "until "+until, []any{got.Outcome, got.Culprit, got.Examined < events/10}, []any{want.Outcome, want.Culprit, true})
	}
}
