package replay

import (
	"strconv"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/canon"
	"example.com/splitpoint/reducer"
)

func TestAnOrderOfFieldsCountsOnlyIfTheRecordBearsItOut(t *testing.T) {
	appendsNames := reducer.Func("names", func(event reducer.Event, state reducer.State) error {
		if event.Ordered != nil {
			*event.Ordered = true
		}
		names := string(canon.Text(state.Get("k")))
		for name := range canon.Members(event.Payload) {
			names += string(name)
		}
		state.Set("k", []byte(strconv.Quote(names)))
		return nil
	})
	for recorded, want := range map[string]Status{`"apq"`: Sure, `"aqp"`: Unsure} {
		e := &timeline.Entry{Record: &history.Record{
			Payload: []byte(`{"p":1,"q":2}`), Changes: []history.Change{{Key: "k", Before: []byte(`"a"`), After: []byte(recorded)}},
		}}
		Equal(t, "on other inputs, after "+recorded, Must(New(appendsNames).Apply(e, []Value{{Seen: []byte(`"b"`)}}))[0].Status, want)
	}
}
