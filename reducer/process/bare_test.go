package process

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/reducer"
)

// mover gives each key the value of the next, and the last one its payload.
type mover struct{}

func (mover) Name() string { return "mover" }

func (mover) Apply(event reducer.Event, keys []history.Change) error {
	if event.ID != (history.ID{Origin: "a", Seq: 4}) || event.Build != history.DefaultBuild {
		return reducer.ErrRejected
	}
	for i := range keys {
		if keys[i].After = bytes.ReplaceAll(event.Payload, []byte(" "), []byte("\n")); i+1 < len(keys) {
			keys[i].After = keys[i+1].Before
		}
	}
	return nil
}

func askBare(call *reducer.Call) (isBare bool) {
	request, isBare := appendBare(nil, call)
	if isBare {
		var answer bytes.Buffer
		expect.Check(Serve(mover{}, bytes.NewReader(request), &answer))
		call.Err = (&child{isOwn: true}).readCall(bytes.TrimSpace(answer.Bytes()), call)
	}
	return isBare
}

func TestBareLinesCarryWhatJSONWould(t *testing.T) {
	callOf := func(origin, payload string, keysAndValues ...string) *reducer.Call {
		call := &reducer.Call{Event: reducer.Event{ID: history.ID{Origin: origin, Seq: 4}, Payload: []byte(payload)}}
		for i := 0; i < len(keysAndValues); i += 2 {
			value := []byte(keysAndValues[i+1])
			call.Keys = append(call.Keys, history.Change{Key: keysAndValues[i], Before: value, After: value})
		}
		return call
	}
	for want, call := range map[string]*reducer.Call{
		`|"="|"="|[1,2]`: callOf("a", "[1, 2]", "gone", "1", "new", "", "same", `"="`, "", `"="`),
		"":               callOf("a", "1"),
		"1|":             callOf("a", "", "k", "", "l", "1"),
	} {
		expect.Equal(t, "bare", askBare(call), true)
		var after []string
		for _, key := range call.Keys {
			after = append(after, string(key.After))
		}
		expect.Equal(t, "the values", []any{strings.Join(after, "|"), call.Err}, []any{want, nil})
	}
	rejected := callOf("b", "1", "k", "1")
	expect.Equal(t, "rejected", askBare(rejected) && errors.Is(rejected.Err, reducer.ErrRejected), true)
	asksMore := callOf("a", "1")
	asksMore.Event.Beyond = new(bool)
	for _, call := range []*reducer.Call{callOf("a\x1f", "1"), callOf("a", "1", "k\n", "1"), callOf("a", "1", history.WholeKey, "1"), asksMore} {
		expect.Equal(t, "bare", askBare(call), false)
	}
}
