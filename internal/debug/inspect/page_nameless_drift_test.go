package inspect

import (
	"fmt"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/internal/lab/script"
)

// Both load one snapshot by its hash. Then a first finds 5, and b finds 9. No record says which the snapshot held.
func TestAPagesHashesNameNoReplicaForADriftThatNoLogShows(t *testing.T) {
	value := func(n int) []byte { return fmt.Append(nil, n) }
	term := func(x int) history.StateHash { return history.KeyHash("x", value(x)) }
	cut := history.NewCut(new(history.Origins))
	cut.AddEvent(&history.Record{ID: history.ID{Origin: "p", Seq: 1}})
	for _, stored := range []int{5, 9} {
		src := new(memory.Source)
		for replica, x := range map[string]int{"a": 5, "b": 9} {
			Check(src.Append("r", replica,
				history.Record{Pos: 1, Kind: history.Restore, Extra: &history.Extra{Cut: cut.Bytes(), State: term(stored)}},
				history.Record{
					Pos: 2, ID: history.ID{Origin: "p", Seq: 2}, Payload: []byte(`"x+1"`), Extra: &history.Extra{OwnHash: fmt.Sprint("own", x+1)},
					Changes: []history.Change{{Key: "x", Before: value(x), After: value(x + 1)}},
				}))
		}
		named := func(a, b any) string {
			search := AlertQuery{Room: "r", Hashes: [2]string{fmt.Sprint("a=", a), fmt.Sprint("b=", b)}}
			culprit := Must(AnswerPage(t.Context(), src, search, verdict.Query{Reducer: script.Calculator})).Report.Culprit
			Equal(t, "the kind", culprit.Kind, report.Drift)
			return culprit.Replica
		}
		running := func(found int) history.StateHash { return term(stored).Sub(term(found)).Add(term(found + 1)) }
		Equal(t, "by the replicas' hashes", named(term(6), term(10)), "")
		Equal(t, "by the logs' running hashes", named(running(5), running(9)), "")
		Equal(t, "by the product's own hashes", named("own6", "own10"), "")
	}
}

// Both replicas change x between two events, so that is no split. But at the page only one had.
func TestAPageBetweenTwoLikeDriftsIsRefused(t *testing.T) {
	value := func(n int) []byte { return fmt.Append(nil, n) }
	event := func(n int, key string, before []byte, after int) history.Record {
		return history.Record{
			Pos: history.Pos(n), ID: history.ID{Origin: "p", Seq: uint64(n)}, Payload: fmt.Appendf(nil, `"%s+1"`, key),
			Changes: []history.Change{{Key: key, Before: before, After: value(after)}},
		}
	}
	src := new(memory.Source)
	for _, replica := range []string{"a", "b"} {
		Check(src.Append("r", replica, event(1, "x", nil, 1), event(2, "y", nil, 1), event(3, "x", value(5), 6)))
	}
	stateWith := func(x int) history.StateHash {
		return history.KeyHash("x", value(x)).Add(history.KeyHash("y", value(1)))
	}
	search := AlertQuery{Room: "r", Hashes: [2]string{fmt.Sprint("a=", stateWith(5)), fmt.Sprint("b=", stateWith(1))}}
	answer := Must(AnswerPage(t.Context(), src, search, verdict.Query{Reducer: script.Calculator}))
	Equal(t, "the answer", fmt.Sprint(answer.Report.Outcome, " ", answer.Report.Reason, " ", answer.Alert.Meaning), "refused undecided incomparable")
}
