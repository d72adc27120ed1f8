package verdict_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/reducer/kv"
)

// A drift past the marks must be told from the old damage, with the sweeper's help or without.
func TestALiveEndAfterThousandsOfSplits(t *testing.T) {
	t.Parallel()
	const swept, captured, all = 14_000, 15_000, 17_000
	for _, c := range []struct{ sweeps, drifts bool }{{true, false}, {true, true}, {false, false}, {false, true}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			config := sim.Config{Room: room, Seed: 1, Events: all, Rate: 661, Origins: 50, Faults: []sim.Fault{
				{Kind: sim.Misapplied, Event: 1000, Replicas: []int{1}, Add: true, Every: 2, Times: 5000},
			}}
			if c.drifts {
				config.Faults = append(config.Faults, sim.Fault{Kind: sim.Drift, Event: swept + 500, Replicas: []int{1}, Key: "k1", Add: true})
			}
			logs, truth, _ := sim.Generate(config)
			synctest.Test(t, func(t *testing.T) {
				room := longRoom{t, new(memory.Source), truth}
				capture := func(from, to int) {
					for i, replica := range truth.Replicas {
						Check(room.src.Append(config.Room, replica, logs[i][from:to]...))
						room.src.SetTail(config.Room, replica, source.Live)
					}
				}
				capture(0, swept)
				room.sweep()
				capture(swept, captured)
				if c.sweeps {
					time.AfterFunc(time.Millisecond, func() { capture(captured, all); room.sweep() })
				}
				src := &markCounter{Source: room.src}
				since := verdict.Bound{Replica: "a", Pos: history.Pos(swept - 1000)}
				report := Must(verdict.Bisect(t.Context(), src, verdict.Query{Room: config.Room, Reducer: kv.Reducer{}, Since: since}))
				if drift := report.Culprit != nil && report.Culprit.Kind == verdict.Drift; drift != c.drifts || !drift && report.Reason != source.Earlier {
					t.Errorf("got %s", gist(report))
				}
				if pages := src.pages.Load(); (pages < 40) != c.sweeps {
					t.Errorf("it read %d pages", pages)
				}
			})
		})
	}
}
