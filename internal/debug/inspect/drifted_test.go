package inspect

import (
	"fmt"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/internal/lab/script"
)

// Both load a snapshot by its hash alone. On b, x drifts from 5 to 9 before any record has given it.
func TestAHashIsFoundPastADriftThatOnlyAnotherLineageShows(t *testing.T) {
	value := func(n int) []byte { return fmt.Append(nil, n) }
	hashOf := func(x int) history.StateHash { return history.KeyHash("x", value(x)) }
	cut := history.NewCut(new(history.Origins))
	cut.AddEvent(&history.Record{ID: history.ID{Origin: "p", Seq: 1}})
	src := new(memory.Source)
	for replica, x := range map[string]int{"a": 5, "b": 9} {
		records := []history.Record{{Pos: 1, Kind: history.Restore, Extra: &history.Extra{Cut: cut.Bytes(), State: hashOf(5)}}}
		for i := range 2 {
			records = append(records, history.Record{
				Pos: history.Pos(2 + i), ID: history.ID{Origin: "p", Seq: uint64(2 + i)}, Payload: []byte(`"x+1"`),
				Changes: []history.Change{{Key: "x", Before: value(x + i), After: value(x + i + 1)}},
			})
		}
		Check(src.Append("r", replica, records...))
	}
	page := func(b int) (Answer, error) {
		hashes := [2]string{"a=" + hashOf(7).String(), "b=" + hashOf(b).String()}
		return AnswerPage(t.Context(), src, AlertQuery{Room: "r", Hashes: hashes}, verdict.Query{Reducer: script.Calculator})
	}
	answer := Must(page(11))
	Equal(t, "the states", answer.Alert.States(), []history.Place{{Replica: "a", Pos: 3}, {Replica: "b", Pos: 3}})
	Equal(t, "the split", fmt.Sprint(answer.Report.Culprit.Kind, answer.Report.Culprit.Keys), "drift[x]")
	_, err := page(12)
	Equal(t, "a hash that b never had fails", err != nil, true)
}
