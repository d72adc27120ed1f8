package truth_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/internal/lab/truth"
)

// Replica b goes without x:2 for twelve steps, and may restart halfway. It is then put back on an older snapshot, and catches up.
func TestNoAgreementPassesOverAnOldHoleThatARollbackEnded(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		for step, want := range map[time.Duration]string{time.Second: "agree over a hole that outlasted its grace", time.Second / 2: ""} {
			events := []sim.Act{write(id("x", 1), "add", "j"), write(id("x", 2), "add", "k")}
			for n := range 13 {
				events = append(events, write(id("x", uint64(3+n)), "add", "j"))
			}
			var restart []sim.Act
			if restarts {
				restart = []sim.Act{{Kind: sim.Save, Snapshot: 1}, {Kind: sim.Load, Snapshot: 1}}
			}
			a, b := slices.Clone(events), slices.Concat(events[:1], []sim.Act{{Kind: sim.Save}}, events[2:9], restart, events[9:], []sim.Act{{Kind: sim.Load}}, events[1:])
			for _, acts := range [][]sim.Act{a, b} {
				for i := range acts {
					acts[i].Time = 1e18 + int64(i)*int64(step)
				}
			}
			room := sim.Enact(storyOf([][]sim.Act{a, b}).Opened(nil), sim.Style{From: true})
			for name, view := range map[string]truth.View{
				"the room": {},
				"a page":   {States: []history.Place{{Replica: "a", Pos: 6}, {Replica: "b", Pos: 5}}},
				"--until":  {Until: verdict.Bound{Replica: "a", Pos: 6}},
			} {
				got := truth.NewJudge(room).Check(&report.Report{Outcome: report.Agree}, view)
				expect.Equal(t, fmt.Sprintf("%s, with steps of %v and a restart: %t", name, step, restarts), classOf(got), want)
			}
		}
	}
}
