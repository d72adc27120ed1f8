package cli

import (
	"encoding/json"
	"fmt"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/ask"
	"example.com/splitpoint/reducer"
	"example.com/splitpoint/reducer/kv"
)

// tally's whole state is {"n":N}, and its hash is N as a text.
type tally struct{ kv.Reducer }

func (tally) Apply(_ reducer.Event, keys []history.Change) error {
	var state struct{ N int }
	err := json.Unmarshal(keys[0].Before, &state)
	keys[0].After, keys[1].After = fmt.Appendf(nil, `{"n":%d}`, state.N+1), fmt.Appendf(nil, `"%d"`, state.N+1)
	return err
}

func TestADriftOfAWholeStateHasPathsThoughItsRecordHasNoSnapshot(t *testing.T) {
	line := func(replica string, pos int, rest string, args ...any) string {
		return fmt.Sprintf(`{"room":"r","replica":%q,"pos":%d,%s}`+"\n", replica, pos, fmt.Sprintf(rest, args...))
	}
	const event = `"id":"u:%d","payload":0,"whole":{"before":"%d","after":"%d"%s}`
	const opening = `"restore":{"cut":{},"whole":{"hash":"0"}}`
	for name, room := range map[string]string{
		"a load from a check": line("a", 1, event, 1, 0, 1, `,"state":{"n":0}`) + line("a", 2, `"check":{"cut":{"u":1},"whole":{"hash":"1"}}`) +
			line("b", 1, `"restore":{"cut":{"u":1},"whole":{"hash":"7","state":{"n":7}},"from":{"replica":"a","pos":2}}`) +
			line("a", 3, event, 2, 1, 2, "") + line("b", 2, event, 2, 7, 8, ""),
		"an opening that only a peer spells out": line("a", 1, opening) + line("b", 1, opening) + line("b", 2, `"check":{"cut":{},"whole":{"hash":"7","state":{"n":7}}}`) +
			line("a", 2, event, 1, 0, 1, `,"state":{"n":0}`) + line("b", 3, event, 1, 7, 8, ""),
	} {
		found := Must((&ask.Asker{Source: roomOf(room), Reducer: tally{}}).Bisect(t.Context(), ask.Question{Room: "r"}))
		if c := found.Culprit; c == nil || len(c.Evidence.Differences) != 1 || c.Evidence.Differences[0].Path != "n" {
			t.Errorf("%s: %s", name, textOf(found))
		}
	}
}
