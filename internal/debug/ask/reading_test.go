package ask

import (
	"fmt"
	"strconv"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/inspect"
	"example.com/splitpoint/internal/format/lines"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/reducer"
)

// tens adds a payload to a whole state, whose hash leaves out its last digit.
type tens struct{}

func (tens) Name() string { return "tens" }

func (tens) Apply(event reducer.Event, keys []history.Change) error {
	n := Must(strconv.Atoi(string(keys[0].Before))) + Must(strconv.Atoi(string(event.Payload)))
	keys[0].After, keys[1].After = fmt.Append(nil, n), fmt.Appendf(nil, `"%d"`, n/10)
	return nil
}

func TestALaterHashTellsWhetherARepeatWasApplied(t *testing.T) {
	for lastHash, want := range map[string]string{"0": "9", "1": "11"} {
		src := new(memory.Source)
		for i, fields := range []string{
			`"restore":{"cut":{},"whole":{"hash":"0","state":0}}`,
			`"id":"u:1","payload":2,"whole":{"before":"0","after":"0"}`,
			`"id":"u:1","payload":2,"whole":{"before":"0","after":"0"}`,
			`"id":"u:2","payload":7,"whole":{"before":"0","after":"` + lastHash + `"}`,
		} {
			line := fmt.Appendf(nil, `{"room":"r","replica":"a","pos":%d,%s}`, i+1, fields)
			Check(src.Append("r", "a", Must(new(lines.Parser).Parse(line)).Record))
		}
		values, _, err := ReadAt(t.Context(), &Asker{Source: src, Reducer: tens{}}, Cut{Room: "r", Replicas: []string{"a"}}, func(at []*inspect.Point) ([]inspect.Value, error) {
			return inspect.State(at[0], inspect.StateQuery{})
		})
		if err != nil {
			t.Fatal(err)
		}
		Equal(t, "the state", string(values[0].Value), want)
	}
}
