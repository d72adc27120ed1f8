package verdict_test

import (
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/lab/script"
)

func TestUntilKeepsASkipThatARestartsCutLeavesOut(t *testing.T) {
	src := script.NewRoom("a: q:1 x+2 after p:1, restore a:1\nb: p:1 x+1, q:1 x+2 after p:1").Source()
	for _, until := range []string{"a:1", "a:2", "b:2"} {
		Equal(t, "until "+until, ask(t, src, verdict.Query{Until: at(until), Reducer: script.Calculator}).Outcome, report.Split)
	}
}
