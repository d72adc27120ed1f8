package inspect

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/script"
)

// roomWithSkips scripts a chain of events from several origins. Replica a skips some, though never the last, and b has
// them all. Both restart now and then. So neither is behind, and their last states are at one cut.
func roomWithSkips(random *rand.Rand) (text string, ends []source.Bound) {
	var events []string
	seqs, parent := map[byte]int{}, ""
	for range 2 + random.IntN(7) {
		origin := "pqrs"[random.IntN(4)]
		seqs[origin]++
		id := fmt.Sprintf("%c:%d", origin, seqs[origin])
		events, parent = append(events, fmt.Sprintf("%s %c+%d%s", id, "xyz"[random.IntN(3)], 1+random.IntN(9), parent)), " after "+id
	}
	for _, replica := range []string{"a", "b"} {
		var steps []string
		for i, event := range events {
			if skips := replica == "a" && i < len(events)-1 && random.IntN(3) == 0; !skips {
				steps = append(steps, event)
			}
			if len(steps) > 0 && random.IntN(3) == 0 {
				steps = append(steps, fmt.Sprintf("%s %s:%d", []string{"restore", "copy"}[random.IntN(2)], replica, len(steps)))
			}
		}
		text += replica + ": " + strings.Join(steps, ", ") + "\n"
		ends = append(ends, source.Bound{Replica: replica, Pos: history.Pos(len(steps))})
	}
	return text, ends
}

func TestDiffAgreesWithStateOnBothSides(t *testing.T) {
	for seed := range uint64(400) {
		text, ends := roomWithSkips(rand.New(rand.NewPCG(seed, 0)))
		src, states := script.NewRoom(text).Source(), map[string][2]string{}
		for side, end := range ends {
			for _, v := range Must(State(Must(pointsIn(t, src, end.Replica))[0], StateQuery{})) {
				both := states[v.Key]
				both[side] = string(v.Value)
				states[v.Key] = both
			}
		}
		want := map[string][2]string{}
		for key, both := range states {
			if both[0] != both[1] {
				want[key] = both
			}
		}
		for _, at := range [][]source.Bound{nil, ends, ends[:1], ends[1:]} {
			points := Must(pointsIn(t, src, "a b", at...))
			found, err := Diff(points[0], points[1], StateQuery{})
			got := map[string][2]string{}
			for _, d := range found {
				got[d.Key] = [2]string{string(bytes.TrimPrefix(d.Values[0], []byte("null"))), string(bytes.TrimPrefix(d.Values[1], []byte("null")))}
			}
			if IsRefusal(err) { // for keys that a's log may have begun with. The rest are still given
				for key, both := range want {
					if _, given := got[key]; !given && both[0] == "" {
						got[key] = both
					}
				}
			} else {
				Check(err)
			}
			Equal(t, fmt.Sprintf("seed %d at %v:\n%s", seed, at, text), got, want)
		}
		if t.Failed() {
			return
		}
	}
}
