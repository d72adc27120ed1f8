package process

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/reducer"
)

// teller writes all that it is given into the first key, on several lines, and removes the others.
type teller struct{}

func (teller) Name() string { return "teller" }

func (teller) Apply(event reducer.Event, keys []history.Change) error {
	switch string(event.Payload) {
	case `"reject"`:
		return reducer.ErrRejected
	case `"fail"`:
		return errors.New("failed")
	}
	keys[0].After = fmt.Appendf(nil, "[\n%q]", fmt.Sprintf("%s %s %s %s", event.ID, event.Payload, event.Build, keys[0].Before))
	for i := range keys[1:] {
		if keys[i+1].After = nil; keys[i+1].Key == hashKey {
			keys[i+1].After = fmt.Appendf(nil, " %d\n", event.ID.Seq)
		}
	}
	return nil
}

func TestServe(t *testing.T) {
	id := history.ID{Origin: "a", Seq: 4}
	requests := string(appendRequest(nil, reducer.Event{ID: id, Payload: []byte("1e+21")}, []history.Change{{Key: "k"}, {Key: "l\n", Before: []byte("1")}})) +
		string(appendRequest(nil, reducer.Event{ID: id, Payload: []byte(`"reject"`), Build: "v2"}, nil)) +
		`{"handle":1,"load":7,"build":"v2"}
{"handle":1,"events":[{"id":"a:5","payload":null}],"build":"v2"}
{"handle":1,"save":true}
{"handle":1,"drop":true}
{"id":"a:6","payload":"fail","before":{}}
`
	var answers bytes.Buffer
	err := Serve(reducer.ByBuild{Default: teller{}}, strings.NewReader(requests), &answers)
	expect.Equal(t, "the error", fmt.Sprint(err), "failed")
	expect.Equal(t, "the answers", strings.ReplaceAll(answers.String(), `,"holds":true`, "!"), `{"after":{"k":["a:4 1e+21 kv "],"l\n":null}!}
{"rejected":"the reducer rejects the event"!}
{"after":{}!}
{"after":{"hashes":[5]}!}
{"after":{"*":["a:5 null v2 7"]}!}
{"after":{}!}
`)
}

func TestServeNamesTheOtherKeysThatAnEventAsksFor(t *testing.T) {
	roaming := reducer.Func("roaming", func(_ reducer.Event, s reducer.State) error {
		s.Set("k", []byte("3"))
		s.Set("new", s.Get("k"))
		s.Get("new")
		s.Get("no text \xff")
		return nil
	})
	var answers bytes.Buffer
	expect.Check(Serve(roaming, strings.NewReader(`{"id":"a:1","payload":1,"before":{"k":2}}`+"\n"), &answers))
	expect.Equal(t, "the answer", answers.String(), `{"after":{"new":null,"k":3},"beyond":true,"holds":false}`+"\n")
}

func FuzzServe(f *testing.F) {
	f.Add(`{"id":"a:1","payload":1,"before":{"k":2}}` + "\n" + `{"handle":1,"load":7}` + "\n" + `{"handle":1,"events":[{"id":"a:5","payload":0}]}` + "\n")
	f.Add("+\x1fa\x1f1\x1fv1\x1f1\x1fk\x1f2\n")
	f.Fuzz(func(t *testing.T, requests string) {
		var answers bytes.Buffer
		if Serve(reducer.Func("idle", func(reducer.Event, reducer.State) error { return nil }), strings.NewReader(requests), &answers) == nil {
			expect.Equal(t, "answers", strings.Count(answers.String(), "\n"), strings.Count(requests, "\n"))
		}
	})
}

type countedWrites struct{ writes, lines int }

func (w *countedWrites) Write(p []byte) (int, error) {
	w.writes, w.lines = w.writes+1, w.lines+bytes.Count(p, []byte("\n"))
	return len(p), nil
}

func TestServeAnswersABatchInOneWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // in which it takes no time
		var answers countedWrites
		expect.Check(Serve(teller{}, strings.NewReader(strings.Repeat(`{"id":"a:1","payload":1,"before":{"k":2}}`+"\n", 100)), &answers))
		expect.Equal(t, "the answers", answers, countedWrites{writes: 1, lines: 100})
	})
}
