package verdict_test

import (
	"fmt"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/internal/lab/script"
)

// Replica b misapplies u:1, which heals, and then v:1 and q:1, which last. The last is v:1's grandparent,
// and comes so late that for a long stretch no replica has even heard of it.
func TestALateGrandparentIsTheEarliestThatLastsAtEveryPace(t *testing.T) {
	src := &memory.Source{Interval: 4}
	for replica, outcome := range map[string]string{"a": "1", "b": "7"} {
		state := map[string][]byte{}
		set := func(origin string, seq uint64, key, after string, parents ...history.ID) {
			Check(src.Append("r", replica, history.Record{
				ID: history.ID{Origin: origin, Seq: seq}, Parents: parents, Payload: fmt.Appendf(nil, `"%s=1"`, key),
				Changes: []history.Change{{Key: key, Before: state[key], After: []byte(after)}},
			}))
			state[key] = []byte(after)
		}
		set("u", 1, "x", outcome)
		set("u", 2, "x", "1")
		set("v", 1, "y", outcome, history.ID{Origin: "p", Seq: 1})
		for seq := range uint64(200) {
			set("w", seq+1, "n", "1")
		}
		set("q", 1, "z", outcome, history.ID{Origin: "u", Seq: 2})
		set("p", 1, "n", "1", history.ID{Origin: "q", Seq: 1})
	}
	for _, pace := range []uint64{0, 1, 8} {
		report := Must(verdict.Bisect(t.Context(), src, verdict.Query{Room: "r", Reducer: script.Calculator, Pace: pace}))
		Equal(t, fmt.Sprint("the culprit and what lasts, at pace ", pace), fmt.Sprint(report.Culprit.ID, " ", report.Lasting.ID), "u:1 q:1")
	}
}
