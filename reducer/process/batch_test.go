package process

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/reducer"
)

// echoing runs some shell code for each line l, and then answers with its payload as the key k.
func echoing(first string) string {
	return `while read -r l; do ` + first + `; p=${l#*payload\":}; printf '{"after":{"k":%s}}\n' "${p%%,*}"; done`
}

// applyAll makes calls whose events and payloads are numbered from 1.
func applyAll(r *Reducer, n int, padding string) []*reducer.Call {
	r.flushing.trusted = true // or a slow start would leave no batch to test
	var calls []*reducer.Call
	for seq := uint64(1); seq <= uint64(n); seq++ {
		event := reducer.Event{ID: history.ID{Origin: "a", Seq: seq}, Payload: fmt.Appendf(nil, `"%d%s"`, seq, padding)}
		calls = append(calls, &reducer.Call{Event: event, Keys: []history.Change{{Key: "k"}}})
	}
	r.ApplyAll(calls)
	return calls
}

func TestEachCallOfABatchGetsItsOwnAnswer(t *testing.T) {
	r := New(t.Context(), Options{Command: echoing(`case $l in *'"a:7"'*) echo '{"rejected":"no"}'; continue; esac`)})
	for _, call := range applyAll(r, 300, strings.Repeat("x", 600)) { // more than both pipes hold
		expect.Equal(t, "whether it is rejected", errors.Is(call.Err, reducer.ErrRejected), call.Event.ID.Seq == 7)
		if call.Event.ID.Seq != 7 {
			expect.Equal(t, "its answer", string(call.Keys[0].After), string(call.Event.Payload))
		}
	}
	expect.Equal(t, "whether batches go on", r.takesBatches(), true)
	expect.Check(r.Close())
}

func TestABatchIsSentBeforeItsFirstAnswer(t *testing.T) {
	r := New(t.Context(), Options{Command: `for i in 1 2 3 4; do read -r l || exit 1; done; for i in 1 2 3 4; do echo '{"after":{}}'; done`})
	for _, call := range applyAll(r, 4, "") {
		expect.Check(call.Err)
	}
	expect.Check(r.Close())
}

func TestAFailureInABatchIsTiedToItsEvent(t *testing.T) {
	r := New(t.Context(), Options{Command: echoing(`case $l in *'"a:7"'*) exit 9; esac`)})
	for _, call := range applyAll(r, 10, "") {
		if call.Event.ID.Seq < 7 {
			expect.Equal(t, "an earlier answer", fmt.Sprint(string(call.Keys[0].After), call.Err), fmt.Sprint(string(call.Event.Payload), nil))
		} else if call.Err == nil || !strings.Contains(call.Err.Error(), `given event "a:7"`) {
			t.Errorf("%v: %v", call.Event.ID, call.Err)
		}
	}
	expect.Check(r.Close())
}

func TestRepeatedCallsOfABatchGoRoundAllCopies(t *testing.T) {
	r := New(t.Context(), Options{Command: `while read -r l; do echo "{\"after\":{\"k\":$$}}"; done`})
	r.flushing.trusted = true
	for repeated, want := range map[bool]int{true: maxCopies, false: 1} {
		var calls []*reducer.Call
		for range 63 {
			calls = append(calls, &reducer.Call{Event: reducer.Event{Payload: []byte("1"), Repeated: repeated}, Keys: []history.Change{{Key: "k"}}})
		}
		r.ApplyAll(calls)
		copies := map[string]bool{}
		for _, call := range calls {
			expect.Check(call.Err)
			copies[string(call.Keys[0].After)] = true
		}
		expect.Equal(t, fmt.Sprint("the copies, if repeated: ", repeated), len(copies), want)
	}
	expect.Check(r.Close())
}
