package kv_test

import (
	"errors"
	"testing"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/canon"
	"example.com/splitpoint/reducer"
	"example.com/splitpoint/reducer/kv"
)

func apply(id history.ID, payload, before string) (string, error) {
	keys := []history.Change{{Key: "k", Before: []byte(before), After: []byte(before)}}
	err := kv.Reducer{}.Apply(reducer.Event{ID: id, Payload: []byte(payload)}, keys)
	return string(keys[0].After), err
}

func TestOperations(t *testing.T) {
	const held = `{"count":2,"id":"b:9","ts":5,"value":"old"}`
	const set5 = `{"key":"k","op":"set","ts":5,"value":1}`
	for _, c := range []struct{ name, id, payload, before, want string }{
		{"set an absent key", "a:1", `{"key":"k","op":"set","ts":-3,"value":{"a":["}",1]}}`, ``, `{"id":"a:1","ts":-3,"value":{"a":["}",1]}}`},
		{"later set wins", "a:1", `{"key":"k","op":"set","ts":10,"value":1}`, held, `{"count":2,"id":"a:1","ts":10,"value":1}`},
		{"earlier set loses", "z:1", `{"key":"k","op":"set","ts":4.5,"value":1}`, held, held},
		{"tie goes to the origin", "c:1", set5, held, `{"count":2,"id":"c:1","ts":5,"value":1}`},
		{"then to the number", "b:10", set5, held, `{"count":2,"id":"b:10","ts":5,"value":1}`},
		{"origin is compared alone", "b!:1", set5, held, `{"count":2,"id":"b!:1","ts":5,"value":1}`},
		{"repeat changes nothing", "b:9", set5, held, held},
		{"ts is exact to 64 bits", "z:1", `{"key":"k","op":"set","ts":9007199254740992,"value":1}`, `{"id":"a:1","ts":9007199254740993,"value":0}`, `{"id":"a:1","ts":9007199254740993,"value":0}`},
		{"del", "a:1", `{"key":"k","op":"del","ts":6}`, held, `{"count":2,"id":"a:1","ts":6,"value":null}`},
		{"put always wins", "a:1", `{"key":"k","op":"put","ts":1,"value":1}`, held, `{"count":2,"id":"a:1","ts":1,"value":1}`},
		{"add keeps the register", "a:1", `{"key":"k","n":-3,"op":"add"}`, held, `{"count":-1,"id":"b:9","ts":5,"value":"old"}`},
		{"add of zero writes", "a:1", `{"key":"k","n":0,"op":"add"}`, ``, `{"count":0}`},
		{"add wraps", "a:1", `{"key":"k","n":1,"op":"add"}`, `{"count":9223372036854775807}`, `{"count":-9223372036854775808}`},
		{"a long n wraps too", "a:1", `{"key":"k","n":-18446744073709551617,"op":"add"}`, ``, `{"count":-1}`},
		{"also with an exponent", "a:1", `{"key":"k","n":1e+23,"op":"add"}`, ``, `{"count":200376420520689664}`},
		{"ts is exact at any length", "z:1", `{"key":"k","op":"set","ts":18446744073709551557,"value":1}`, `{"id":"a:1","ts":18446744073709551558,"value":0}`, `{"id":"a:1","ts":18446744073709551558,"value":0}`},
		{"batch", "a:1", `{"op":"batch","ops":[{"key":"k","n":1,"op":"add"},` + set5 + `,{"key":"k","n":1,"op":"add"}]}`, ``, `{"count":2,"id":"a:1","ts":5,"value":1}`},
		{"foreign members stay", "a:1", `{"key":"k","n":1,"op":"add"}`, `{"a":1,"z":2}`, `{"a":1,"count":1,"z":2}`},
		{"empty batch", "a:1", `{"op":"batch","ops":[]}`, held, held},
		{"origin is quoted", "<\"\n:1", set5, ``, `{"id":"<\"\n:1","ts":5,"value":1}`},
	} {
		t.Run(c.name, func(t *testing.T) {
			id, _ := history.ParseID(c.id)
			if got, err := apply(id, c.payload, c.before); err != nil || got != c.want {
				t.Errorf("got %s, %v; want %s", got, err, c.want)
			}
		})
	}
}

func TestRejections(t *testing.T) {
	for _, c := range [][2]string{
		{`7`, ``}, {`{}`, ``}, {`{"key":"k","op":"mul"}`, ``}, {`{"key":"other","n":1,"op":"add"}`, ``},
		{`{"key":"k","n":1.5,"op":"add"}`, ``}, {`{"key":"k","op":"set","ts":1}`, ``}, {`{"key":"k","op":"set","ts":"1","value":1}`, ``},
		{`{"op":"batch","ops":3}`, ``}, {`{"op":"batch","ops":[3]}`, ``}, {`{"key":"k","n":1,"op":"add"}`, `"text"`},
	} {
		if _, err := apply(history.ID{Origin: "a", Seq: 1}, c[0], c[1]); !errors.Is(err, reducer.ErrRejected) {
			t.Errorf("%s on %q: got %v, want a rejection", c[0], c[1], err)
		}
	}
}

// FuzzApply checks that any JSON is rejected or gives canonical JSON, and that the input stays as it was.
func FuzzApply(f *testing.F) {
	f.Add("a", `{"key":"k","op":"set","ts":5,"value":[1]}`, `{"count":2,"id":"b:9","ts":5,"value":"old"}`)
	f.Add("\"", `{"op":"batch","ops":[{"key":"k","n":1,"op":"add"},{"key":"k","op":"del","ts":1e30}]}`, `{"x":1}`)
	f.Fuzz(func(t *testing.T, origin, payload, before string) {
		event := reducer.Event{ID: history.ID{Origin: origin, Seq: 1}}
		value, err := canon.Value([]byte(before))
		if event.Payload, _ = canon.Value([]byte(payload)); err != nil || event.Payload == nil {
			return
		}
		given := string(event.Payload) + string(value)
		keys := []history.Change{{Key: "k", Before: value, After: value}}
		if err := (kv.Reducer{}).Apply(event, keys); err != nil && !errors.Is(err, reducer.ErrRejected) {
			t.Fatal(err)
		}
		if again, _ := canon.Value(keys[0].After); string(again) != string(keys[0].After) || given != string(event.Payload)+string(value) {
			t.Fatalf("the outcome %s is not canonical, or the input changed", keys[0].After)
		}
	})
}

func BenchmarkSet(b *testing.B) {
	before := []byte(`{"id":"c17:88","ts":1700000000123,"value":"the quick fox"}`)
	event := reducer.Event{ID: history.ID{Origin: "c4", Seq: 91}, Payload: []byte(`{"key":"k1","op":"set","ts":1700000000456,"value":"lazy dog"}`)}
	keys := make([]history.Change, 1)
	b.ReportAllocs()
	for b.Loop() {
		keys[0] = history.Change{Key: "k1", Before: before, After: before}
		if err := (kv.Reducer{}).Apply(event, keys); err != nil {
			b.Fatal(err)
		}
	}
}
