package inspect

import (
	"errors"
	"strconv"
	"strings"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/reducer"
	"example.com/splitpoint/reducer/kv"
)

// pointers applies events such as "point x". The key p names another key.
func pointers(event reducer.Event, state reducer.State) error {
	verb, key, _ := strings.Cut(strings.Trim(string(event.Payload), `"`), " ")
	if key == "" {
		state.Set(verb, []byte("1"))
		return nil
	}
	old := strings.Trim(string(state.Get("p")), `"`)
	switch verb {
	case "move":
		state.Set(old, nil)
		state.Set(key, []byte("1"))
	case "add":
		state.Set(key, []byte("1"))
	case "mark":
		state.Set(old, []byte("2"))
	case "copy":
		state.Set(key, state.Get(old))
	}
	state.Set("p", []byte(`"`+key+`"`))
	return nil
}

// likeACommand never says whether an event kept to the keys that it was given.
type likeACommand struct{ reducer.Reducer }

func (c likeACommand) Apply(event reducer.Event, keys []history.Change) error {
	event.Confined = nil
	return c.Reducer.Apply(event, keys)
}

// searching is a command for which "clear" also deletes the key x, if it comes across one.
type searching struct{ reducer.Reducer }

func (c searching) Apply(event reducer.Event, keys []history.Change) error {
	err := likeACommand(c).Apply(event, keys)
	for i := range keys {
		if keys[i].Key == "x" && string(event.Payload) == `"clear"` {
			keys[i].After = nil
		}
	}
	return err
}

// diffWithout compares two healthy replicas, of which b applied one more event before the last.
func diffWithout(t *testing.T, r reducer.Reducer, extra, last string) ([]Difference, *Point, error) {
	t.Helper()
	f := &fixture{t: t, src: &memory.Source{}}
	payloads := map[string]string{"u:1": "add x", "v:1": extra, "w:1": last}
	for _, replica := range []string{"a", "b"} {
		state := reducer.Map{}
		apply := func(event reducer.Event, tracked reducer.State) error {
			if state["x"] != nil && string(event.Payload) == `"clear"` { // as searching does
				tracked.Set("x", nil)
			}
			return pointers(event, tracked)
		}
		for _, id := range []string{"u:1", "v:1", "w:1"} {
			if replica == "a" && id == "v:1" {
				continue
			}
			event := reducer.Event{ID: Must(history.ParseID(id)), Payload: []byte(`"` + payloads[id] + `"`)}
			record := history.Record{Kind: history.Event, ID: event.ID, Payload: event.Payload, Changes: Must(reducer.Track(state, event, apply))}
			if err := f.src.Append("room", replica, record); err != nil {
				t.Fatal(err)
			}
		}
	}
	points := Must(Match(f.logs(), replay.New(r)))
	found, err := Diff(points[0], points[1], StateQuery{})
	return found, points[1], err
}

func TestAReplayThatNeedsOtherKeysGivesNoDifference(t *testing.T) {
	function := reducer.Func("pointers", pointers)
	for _, c := range []struct {
		name        string
		reducer     reducer.Reducer
		extra, last string
		want        error
	}{
		{"a delete", function, "move y", "move z", ErrOtherKeys},
		{"a command's delete", likeACommand{function}, "move y", "move z", ErrOtherKeys},
		{"a command's write", likeACommand{function}, "point y", "mark z", ErrOtherKeys},
		{"a delete of an untouched key", function, "point y", "move z", ErrOtherKeys},
		{"a read", function, "point y", "copy z", ErrOtherKeys},
		{"a command's delete of an untouched key", likeACommand{function}, "point y", "move z", ErrOtherKeys},
		{"a command's read", likeACommand{function}, "point y", "copy z", ErrOtherKeys},
		{"a command's search", searching{function}, "move y", "clear", ErrOtherKeys},
		{"a command's other keys", likeACommand{function}, "move y", "note", nil},
		{"fixed keys", function, "add y", "add z", nil},
		{"a command's fixed keys", likeACommand{function}, "add y", "add z", nil},
	} {
		found, b, err := diffWithout(t, c.reducer, c.extra, c.last)
		if len(found) > 0 || !errors.Is(err, c.want) {
			t.Errorf("%s: got %s and %v, want no difference and %v", c.name, found, err, c.want)
		}
		if _, err := State(b, StateQuery{}); !errors.Is(err, c.want) {
			t.Errorf("%s: the state: got %v, want %v", c.name, err, c.want)
		}
		if known := c.want == nil; b.Sure != known {
			t.Errorf("%s: the hash is known: got %t, want %t", c.name, b.Sure, known)
		}
	}
}

func TestASearchThatListedNoKeyGivesNoDifference(t *testing.T) {
	idle := reducer.Func("nothing but a search", func(reducer.Event, reducer.State) error { return nil })
	for payload, want := range map[string]error{`"clear"`: ErrOtherKeys, `"note"`: nil} {
		f := &fixture{t: t, src: &memory.Source{}}
		log := func(replica, origin, payload string, changes ...history.Change) {
			Check(f.src.Append("room", replica, history.Record{Kind: history.Event, ID: history.ID{Origin: origin, Seq: 1}, Payload: []byte(payload), Changes: changes}))
		}
		put, removal := history.Change{Key: "x", After: []byte("1")}, history.Change{Key: "x", Before: []byte("1")}
		log("a", "u", `"put"`, put)
		log("b", "u", `"put"`, put)
		log("a", "v", `"remove"`, removal)
		log("a", "w", payload)
		if want == nil {
			log("b", "w", payload)
		} else {
			log("b", "w", payload, removal)
		}
		points := Must(Match(f.logs(), replay.New(searching{idle})))
		if found, err := Diff(points[0], points[1], StateQuery{}); len(found) > 0 || !errors.Is(err, want) {
			t.Errorf("%s: got %s and %v, want no difference and %v", payload, found, err, want)
		}
	}
}

func TestACommandWithFixedKeysConstructsTheStatesOfAGoReducer(t *testing.T) {
	logs := simulate(t, sim.Config{Seed: 1, Replicas: 2}).logs()
	inGo, command := replayer(), replay.New(likeACommand{kv.Reducer{}})
	for pos := history.Pos(50); pos < 3000; pos += 100 {
		at := source.Bound{Replica: "a", Pos: pos}
		want, got := Must(Match(logs, inGo, at))[1], Must(Match(logs, command, at))[1]
		Equal(t, "the hash is known", got.Sure, true)
		Equal(t, "the hash", got.Hash, want.Hash)
	}
	Equal(t, "the command was given more keys", command.Calls() > inGo.Calls(), true)
}

func TestACommandThatCannotBeGivenTheWholeStateIsNotTrusted(t *testing.T) {
	function := reducer.Func("count", func(_ reducer.Event, state reducer.State) error {
		n, _ := strconv.Atoi(string(state.Get("n")))
		state.Set("n", []byte(strconv.Itoa(n+1)))
		return nil
	})
	wide := []byte(`"` + strings.Repeat("x", 1<<19) + `"`)
	for want, opening := range map[replay.Stray]history.Record{
		replay.StateUnknown: {Kind: history.Restore, Extra: &history.Extra{State: history.KeyHash("wide", wide)}},
		replay.TooWide:      {Kind: history.Event, ID: history.ID{Origin: "u", Seq: 1}, Payload: []byte("0"), Changes: []history.Change{{Key: "wide", After: wide}}},
	} {
		f := &fixture{t: t, src: &memory.Source{}}
		for replica, ids := range map[string][]history.ID{"a": nil, "b": {{Origin: "v", Seq: 1}}} {
			Check(f.src.Append("room", replica, opening))
			for seq := range uint64(520) {
				ids = append(ids, history.ID{Origin: "w", Seq: seq + 1})
			}
			var n []byte
			for _, id := range ids {
				keys := []history.Change{{Key: "n", Before: n}}
				Check(function.Apply(reducer.Event{}, keys))
				Check(f.src.Append("room", replica, history.Record{Kind: history.Event, ID: id, Payload: []byte("0"), Changes: keys}))
				n = keys[0].After
			}
		}
		Equal(t, "a command", Must(Match(f.logs(), replay.New(likeACommand{function})))[1].Stray, want)
		Equal(t, "a reducer that vouches", Must(Match(f.logs(), replay.New(function)))[1].Stray, replay.Stray(""))
	}
}

func TestAStartThatOnlyAHashGivesIsNotTakenForEmpty(t *testing.T) {
	f := &fixture{t: t, src: &memory.Source{}}
	Check(f.src.Append("room", "a", history.Record{Kind: history.Restore, Extra: &history.Extra{State: history.KeyHash("title", []byte("1"))}}))
	if values, err := State(Must(Match(f.logs(), replayer()))[0], StateQuery{}); err == nil {
		t.Errorf("got %s as the whole state, want an error", values)
	}
}
