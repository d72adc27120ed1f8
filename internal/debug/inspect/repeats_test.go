package inspect

import (
	"fmt"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/reducer/kv"
)

func TestAnEventIsShownWithItsRepeats(t *testing.T) {
	for name, lives := range map[string][]sim.Life{"one life": nil, "a restart in between": {{Kind: sim.Restart, Event: 1300, Replica: 1}}} {
		f := simulate(t, sim.Config{Repeats: 0.05, Lives: lives, Faults: []sim.Fault{{Kind: sim.Duplicate, Event: 1000, Replicas: []int{1}, Key: "own", Add: true, Late: 900}}})
		id, want := *f.truth.Splits[0].ID, ""
		for _, log := range f.records {
			had := false
			for i, r := range log {
				if r.Kind == history.Event && r.ID == id && r.Changed() {
					want, had = want+fmt.Sprintln(i+1, had), true
				}
			}
		}
		shown := func() (got string) {
			for _, o := range Must(FindEvent(f.logs()[0].Room, id, replayer())).Outcomes {
				got += fmt.Sprintln(o.Pos, o.Repeat)
			}
			return got
		}
		Equal(t, name, shown(), want)
		for sweeper, more := visit.NewSweeper(f.src, f.src, kv.Reducer{}), true; more; {
			swept := Must(sweeper.Sweep(t.Context(), "room"))
			more = swept.Behind || swept.Again
		}
		Equal(t, name+", swept", shown(), want)
	}
}
