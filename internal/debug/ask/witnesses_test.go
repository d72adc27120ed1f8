package ask

import (
	"fmt"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/internal/lab/script"
)

// All load one snapshot by its hash, and then find a value of x. The page is about a and b.
func TestOtherReplicasNameTheSideOfAPagesDrift(t *testing.T) {
	value := func(n int) []byte { return fmt.Append(nil, n) }
	cut := history.NewCut(new(history.Origins))
	cut.AddEvent(&history.Record{ID: history.ID{Origin: "p", Seq: 1}})
	for _, c := range []struct {
		found []int
		named []string
		want  string
	}{
		{[]int{5, 9}, nil, "drift on  among [a b]"},
		{[]int{5, 9, 5}, nil, "drift on b among [a b c]"},
		{[]int{5, 9, 9, 9}, nil, "drift on a among [a b c d]"},
		{[]int{5, 9, 5, 9}, nil, "drift on  among [a b]"},
		{[]int{5, 9, 7}, nil, "drift on  among [a b]"},
		{[]int{5, 9, 5}, []string{"a", "b"}, "drift on  among [a b]"},
	} {
		src := new(memory.Source)
		for i, x := range c.found {
			replica := string(rune('a' + i))
			Check(src.Append("r", replica,
				history.Record{Pos: 1, Kind: history.Restore, Extra: &history.Extra{Cut: cut.Bytes(), State: history.StateHash{Lo: 1}}},
				history.Record{
					Pos: 2, ID: history.ID{Origin: "p", Seq: 2}, Payload: []byte(`"x+1"`), Extra: &history.Extra{OwnHash: fmt.Sprint("own", x+1)},
					Changes: []history.Change{{Key: "x", Before: value(x), After: value(x + 1)}},
				}))
			src.SetTail("r", replica, source.Live)
		}
		asker := Asker{Source: src, Reducer: script.Calculator}
		v := Must(asker.Bisect(t.Context(), Question{Room: "r", Replicas: c.named, Hashes: []string{"a=own6", "b=own10"}}))
		Equal(t, fmt.Sprint(c.found, c.named), fmt.Sprint(v.Culprit.Kind, " on ", v.Culprit.Replica, " among ", v.Replicas), c.want)
	}
}
