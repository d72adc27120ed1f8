package casefile

import (
	"os"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/reducer"
	"example.com/splitpoint/reducer/kv"
)

func TestAKillWouldLeaveNoCaseOnDisk(t *testing.T) {
	logs, _, err := sim.Generate(sim.Config{Events: 50, Faults: []sim.Fault{{Kind: sim.Misapplied, Event: 20, Replicas: []int{1}, Key: "x"}}})
	Check(err)
	src, dir := load(t, logs), t.TempDir()
	t.Setenv("TMPDIR", dir)
	look := func() {
		if left := Must(os.ReadDir(dir)); len(left) > 0 {
			t.Errorf("it would leave %v", left)
		}
	}
	looking := function(func(event reducer.Event, keys []history.Change) error { look(); return kv.Reducer{}.Apply(event, keys) })
	report := Must(verdict.Bisect(t.Context(), src, verdict.Query{Room: "room", Reducer: kv.Reducer{}}))
	Check(Decode(t.Context(), Must(Encode(t.Context(), src, report, looking)), func(*Case) error { look(); return nil }))
}
