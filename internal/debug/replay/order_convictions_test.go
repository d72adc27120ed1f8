package replay

import (
	"fmt"
	"strconv"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/canon"
	"example.com/splitpoint/internal/format/lines"
	"example.com/splitpoint/reducer"
)

// verdictOf replays the fields of an event's line, with a reducer to which their order may matter.
func verdictOf(fields string, apply func(reducer.State)) Verdict {
	record := Must(new(lines.Parser).Parse([]byte(`{"room":"r","replica":"a","pos":1,"id":"a:1","parents":[],"payload":1,` + fields + `}`))).Record
	return Must(New(reducer.Func("ordered", func(event reducer.Event, state reducer.State) error {
		if event.Ordered != nil {
			*event.Ordered = true
		}
		apply(state)
		return nil
	})).Verify(&timeline.Entry{Record: &record}))
}

func TestASumThatAnotherOrderRoundsOtherwiseConvictsNoRecord(t *testing.T) {
	sum := func(prices []byte) (total float64) {
		for _, price := range canon.Members(prices) {
			total += Must(strconv.ParseFloat(string(price), 64))
		}
		return total
	}
	for prices, want := range map[string]Verdict{`{"ham":9.7,"oil":8.1,"pie":2.9,"egg":4,"jam":0.3,"tea":0.9}`: Unknown, `{"oil":20.5,"ham":5.25,"egg":1}`: Wrong} {
		recorded := sum([]byte(prices))
		if want == Wrong {
			recorded += 1e-12
		}
		fields := fmt.Sprintf(`"before":{"items":%s,"total":0},"after":{"items":%[1]s,"total":%v}`, prices, recorded)
		Equal(t, prices, verdictOf(fields, func(s reducer.State) { s.Set("total", fmt.Append(nil, sum(s.Get("items")))) }), want)
	}
}

func TestASortedSnapshotConvictsNoRecordOfAReducerThatGoesByOrder(t *testing.T) {
	for state, want := range map[string]Verdict{`{"notes":1,"budget":2}`: Unknown, `{"notes":2,"budget":2}`: Wrong} {
		Equal(t, state, verdictOf(`"whole":{"before":"h","after":"h1","state":`+state+`}`, func(s reducer.State) {
			for _, first := range canon.Members(s.Get(history.WholeKey)) {
				s.Set(HashKey, fmt.Appendf(nil, `"h%s"`, first))
				break
			}
		}), want)
	}
}
