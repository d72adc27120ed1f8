package cli

import (
	"testing"
	"testing/synctest"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/ask"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/reducer/kv"
)

func TestAPageWaitsForTheLogOfANewMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		before, after := newCounters("a: y1 x1-3"), newCounters("a: y1 x1-3 \n b: y1 x1 x3")
		before.SetMembers("r", "a", "b")
		before.SetTail("r", "a", source.Live)
		src := &changing{Source: before, after: after}
		defer time.AfterFunc(3*time.Second, func() { src.changed.Store(true) }).Stop()

		hash := func(x int) string { return hashOfCounts(map[string]int{"x": x, "y": 1}).String() }
		page := ask.Question{Room: "r", Hashes: []string{"a=" + hash(3), "b=" + hash(2)}}
		v := Must((&ask.Asker{Source: src, Reducer: kv.Reducer{}}).Bisect(t.Context(), page))
		Equal(t, "the outcome "+string(v.Reason), v.Outcome, report.Split)
		Equal(t, "the culprit", v.Culprit.ID.String(), "x:2")
	})
}
