package cli

import (
	"fmt"
	"path/filepath"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/inspect"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/reducer/kv"
)

var faultyThirds = []string{"y1-2 x1-4 x5! x6 y3-8", "y1-2 x1-5 x4 x6 y3-8", "y1-2 x1-4 x6 y3-8", "x1-5 y1-2 drift y3-4 x6 y5-8"}

// A swept room's report keeps the positions of records that have expired since.
func TestASceneLeavesOutAWitnessThatHasExpired(t *testing.T) {
	for _, c := range faultyThirds {
		room := newCounters("a: x1-6 y1-8 \n b: y1-2 x1-6 y3-8 \n c: " + c)
		report := Must(verdict.Bisect(t.Context(), room, verdict.Query{Room: "r", Reducer: kv.Reducer{}}))
		room.Expire("r", "a", 10)
		scene := Must(inspect.Stage(Must(inspect.Open(t.Context(), room, "r")).Logs, report.Culprit, replay.New(kv.Reducer{})))
		var lanes []string
		for _, lane := range scene.Lanes {
			lanes = append(lanes, lane.Replica)
		}
		Equal(t, c, lanes, []string{"b", "c"})
	}
}

func TestAPageAndACaseChangeNoExitCodeAtTheEdgeOfRetention(t *testing.T) {
	for _, c := range faultyThirds {
		for expired := range 5 * 3 * 3 {
			script := fmt.Sprintf("a: x1-6 y1-8 expire=%d \n b: y1-2 x1-6 y3-8 expire=%d \n c: %s expire=%d", expired/9*2, expired/3%3*2, c, expired%3*3)
			s := newShell(t, newCounters(script))
			want, _ := s.run("bisect r")
			for _, flag := range []string{"--html", "--case"} {
				if code, output := s.run("bisect r " + flag + " " + filepath.Join(t.TempDir(), "extra")); code != want {
					t.Fatalf("%s: %s exits %d, not %d:\n%s", script, flag, code, want, output)
				}
			}
		}
	}
}
