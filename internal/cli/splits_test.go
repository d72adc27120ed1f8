package cli

import (
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/sweep"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/reducer/kv"
)

func TestSplitsShowsWhatIsNotSure(t *testing.T) {
	readings := sweep.Cause{Readings: []report.Reading{"misapplied", report.OrReducer}}
	summary := sweep.Summary{
		Groups: []sweep.Group{{Kind: report.Misapplied, Cause: readings}},
		Splits: []sweep.Finding{
			{Room: "r", Incident: sweep.Incident{Kind: report.Misapplied}, Cause: readings, Unlisted: 3},
			{Room: "r", Incident: sweep.Incident{Kind: report.Drift}, ShownBy: report.ByOwnHash, Healed: report.HealingUnknown, Unlisted: 3},
		},
		Sweepers: []sweep.Status{{}},
	}
	var text strings.Builder
	Check(printSplits(&text, summary, false, true))
	Check((&App{Stderr: &text}).explainSweepers(summary))
	const want = `(?s)\n0 +0 +misapplied or wrong reducer.*\nr +misapplied or wrong reducer.*\nr +drift[^\n]* unknown [^\n]*only own hashes.*leaves out 3 more splits`
	if !regexp.MustCompile(want).MatchString(text.String()) {
		t.Errorf("splits printed\n%s", &text)
	}
}

func TestARefusedRoomIsListedIfItsReplicasDiffer(t *testing.T) {
	const movedOrSkipped = "a: x1-4 check \n b: x1 x3-4 check \n c: x1 x3-4 check \n d: load=b:3/x:2 x2"
	const sealedInAHole = "a: x1-4 y1 check \n b: x1 x3-4 sealed \n"
	for script, differ := range map[string]bool{
		movedOrSkipped: true,
		"a: x1_ y1_ y2-4 hash \n b: x1!_ y1_ y2-4 hash":         true,
		"a: x1_ y1_ y2-4 hash y5 \n b: x1!_ y1_ y2-4 hash y5":   true,
		"a: x1_ y1_ y2-4 hash \n b: x1_ y1_ y2-4 hash":          false,
		"a: x1_ y1_ y2-4 hash \n b: x1_ y1_ y2-3 hash":          false,
		"p: x1~ y1-2~ \n a: load=p:2 y2-4 \n b: load=p:3! y3-4": true,
		sealedInAHole + "c: x1-4 y1! check":                     true,
		sealedInAHole + "c: x1-4 y1 check":                      false, // b has left, perhaps with x:2 on its way
	} {
		room := newCounters(script)
		if code, text := newShell(t, room).run("bisect r"); code == 0 && differ {
			t.Fatalf("%s\n%s", script, text)
		}
		var listed bool
		synctest.Test(t, func(t *testing.T) {
			sweeper := visit.NewSweeper(room, room, kv.Reducer{})
			var swept visit.Swept
			for range 3 { // a hole is judged once it has had its grace
				swept = Must(sweeper.Sweep(t.Context(), "r"))
				time.Sleep(15 * time.Second)
			}
			for _, c := range swept.Splits {
				Equal(t, "a suspect is listed as a split", c.Kind == report.Skipped, false)
			}
			listed = len(swept.Splits) > 0 || swept.Unexplained != ""
		})
		if listed != differ {
			t.Errorf("listed is %t for\n%s", listed, script)
		}
	}
}
