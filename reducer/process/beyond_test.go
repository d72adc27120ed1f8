package process

import (
	"bytes"
	"strings"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/reducer"
)

// A right reducer writes to other keys than it was given, on inputs that no replica had.
func TestAWriteToAKeyThatWasNotGivenIsNoError(t *testing.T) {
	inGo := reducer.Func("go", func(_ reducer.Event, state reducer.State) error {
		state.Set("k", []byte("1"))
		state.Set("other", []byte("2"))
		return nil
	})
	var served bytes.Buffer
	Check(Serve(inGo, strings.NewReader(`{"id":"a:1","payload":0,"before":{"k":null}}`+"\n"), &served))
	command := func(answer string) reducer.Reducer {
		r := New(t.Context(), Options{Command: answering(answer)})
		t.Cleanup(func() { Check(r.Close()) })
		return r
	}
	for name, c := range map[string]struct {
		reducer reducer.Reducer
		beyond  bool
	}{
		"in Go":                     {inGo, true},
		"served":                    {command(strings.TrimSpace(served.String())), true},
		"a command":                 {command(`{"after":{"k":1,"other":2}}`), true},
		"a command that only reads": {command(`{"after":{"k":1,"other":null}}`), false},
	} {
		var beyond bool
		keys := []history.Change{{Key: "k"}}
		if err := c.reducer.Apply(reducer.Event{ID: history.ID{Origin: "a", Seq: 1}, Payload: []byte("0"), Beyond: &beyond}, keys); err != nil {
			t.Fatal(name, ": ", err)
		}
		Equal(t, name+": the value", string(keys[0].After), "1")
		Equal(t, name+": beyond", beyond, c.beyond)
	}
}

func TestACommandMayVouchThatItNeededNoOtherKey(t *testing.T) {
	served := func(key string) string {
		reads := reducer.Func("go", func(_ reducer.Event, state reducer.State) error {
			state.Get(key)
			return nil
		})
		var answer bytes.Buffer
		Check(Serve(reads, strings.NewReader(`{"id":"a:1","payload":0,"before":{"k":null}}`+"\n"), &answer))
		return strings.TrimSpace(answer.String())
	}
	for answer, want := range map[string]bool{
		served("k"):                             true,
		served("other"):                         false,
		`{"after":{}}`:                          false,
		`{"after":{},"confined":true}`:          true,
		`{"after":{"other":1},"confined":true}`: false,
	} {
		var confined bool
		r := New(t.Context(), Options{Command: answering(answer)})
		Check(r.Apply(reducer.Event{ID: history.ID{Origin: "a", Seq: 1}, Payload: []byte("0"), Confined: &confined}, []history.Change{{Key: "k"}}))
		Check(r.Close())
		Equal(t, answer, confined, want)
	}
}

func TestACommandShowsThatItReadOrDeletedAnotherKey(t *testing.T) {
	reads := reducer.Func("go", func(_ reducer.Event, state reducer.State) error {
		state.Get("other")
		return nil
	})
	var served bytes.Buffer
	Check(Serve(reads, strings.NewReader(`{"id":"a:1","payload":0,"before":{"k":null}}`+"\n"), &served))
	for answer, want := range map[string]bool{strings.TrimSpace(served.String()): true, `{"after":{"other":null}}`: true, `{"after":{"k":null}}`: false} {
		var reached bool
		r := New(t.Context(), Options{Command: answering(answer)})
		Check(r.Apply(reducer.Event{ID: history.ID{Origin: "a", Seq: 1}, Payload: []byte("0"), Reached: &reached}, []history.Change{{Key: "k"}}))
		Check(r.Close())
		Equal(t, answer, reached, want)
	}
}
