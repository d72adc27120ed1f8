package verdict_test

import (
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
)

func TestOpenBugAnUntilInsideAPartitionTakesFewReplays(t *testing.T) {
	OpenBug(t, "until-inside-a-partition-replays-it-all")
	p, a, b := newPlay()
	var fromA, fromB []deed
	for range 20000 {
		fromA, fromB = append(fromA, a.make("n+1")), append(fromB, b.make("n+1"))
	}
	a.apply(fromB...)
	b.apply(fromA...)
	src := p.capture()
	p.sweep(t, src)
	if report := ask(t, src, verdict.Query{Reducer: p.reducer(), Until: at("a:15000")}); report.Replayed > 10000 {
		t.Errorf("%d replays for %s", report.Replayed, gist(report))
	}
}
