package archive_test

import (
	"path/filepath"
	"testing"

	"example.com/splitpoint/internal/debug/archive"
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
	plan.Marks, err = archive.CollectMarks(t.Context(), src, "r")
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
