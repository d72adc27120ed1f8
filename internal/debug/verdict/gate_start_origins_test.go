package verdict_test

import (
	"fmt"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
)

// What b lacks follows what it has, so the search of its start needn't look up an event for each origin, and reach its limit.
func TestADriftIsNamedInALogThatIsBehindOnManyOrigins(t *testing.T) {
	const origins = 1500
	p, a, b := newPlay()
	b.apply(a.make("x=1"))
	for i := range origins {
		b.apply(a.makeAs(fmt.Sprint("u", i), "x+1"))
	}
	b.secretly("y=5")
	b.apply(a.make("y+1"))
	b.log("check", "hash") // whose cut has no event from before the log
	for i := range origins {
		a.makeAs(fmt.Sprint("u", i), "x+1")
	}
	for _, replica := range p.actors {
		for i, record := range replica.records {
			record["time"] = time.Unix(1e9, 0).Add(time.Duration(i) * time.Minute).UTC().Format(time.RFC3339)
		}
	}

	report := ask(t, p.capture(), verdict.Query{Reducer: p.reducer()})
	if report.Culprit == nil {
		t.Fatal(report.Outcome, report.Detail)
	}
	Equal(t, "the culprit", fmt.Sprintln(report.Culprit.Kind, report.Culprit.Replica, report.Culprit.Keys), "drift b [y]\n")
}
