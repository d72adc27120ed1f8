package inspect

import (
	"errors"
	"strings"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/reducer"
)

// pointers applies events such as "point x". The key p names another key.
func pointers(event reducer.Event, state reducer.State) error {
	verb, key, _ := strings.Cut(strings.Trim(string(event.Payload), `"`), " ")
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

// diffWithout compares two healthy replicas, of which b applied one more event before the last.
func diffWithout(t *testing.T, r reducer.Reducer, extra, last string) ([]Difference, *Point, error) {
	t.Helper()
	f := &fixture{t: t, src: &memory.Source{}}
	payloads := map[string]string{"u:1": "add x", "v:1": extra, "w:1": last}
	for _, replica := range []string{"a", "b"} {
		state := reducer.Map{}
		for _, id := range []string{"u:1", "v:1", "w:1"} {
			if replica == "a" && id == "v:1" {
				continue
			}
			event := reducer.Event{ID: Must(history.ParseID(id)), Payload: []byte(`"` + payloads[id] + `"`)}
			record := history.Record{Kind: history.Event, ID: event.ID, Payload: event.Payload, Changes: Must(reducer.Track(state, event, pointers))}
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
		{"fixed keys", function, "add y", "add z", nil},
		{"a command's fixed keys", likeACommand{function}, "add y", "add z", nil},
	} {
		found, b, err := diffWithout(t, c.reducer, c.extra, c.last)
		if len(found) > 0 || !errors.Is(err, c.want) {
			t.Errorf("%s: got %s and %v, want no difference and %v", c.name, found, err, c.want)
		}
		if known := c.want == nil; b.Sure != known {
			t.Errorf("%s: the hash is known: got %t, want %t", c.name, b.Sure, known)
		}
	}
}
