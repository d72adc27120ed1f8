package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/reducer"
	"example.com/splitpoint/reducer/kv"
)

// rewriting is kv, but for what it makes of each payload.
type rewriting func(event reducer.Event) (payload []byte)

func (rewriting) Name() string { return "mended" }

func (r rewriting) Apply(event reducer.Event, keys []history.Change) error {
	if event.Payload = r(event); event.Payload != nil {
		return kv.Reducer{}.Apply(event, keys)
	}
	for i := range keys {
		keys[i].After = keys[i].Before
	}
	return nil
}

func TestAFixMustMendEverySplitOfACase(t *testing.T) {
	order, healed := sim.Fault{Kind: sim.Order, Event: 30}, sim.Fault{Kind: sim.Misapplied, Event: 10, Replicas: []int{1}, Key: "own", Heal: 3}
	for name, faults := range map[string][]sim.Fault{"alone": {order}, "after one that healed": {healed, order}} {
		t.Run(name, func(t *testing.T) {
			story := Must(sim.Tell(sim.Config{Replicas: 2, Events: 40, Faults: faults}))
			r := &boundedRoom{Reality: sim.Enact(story, sim.Style{}), t: t}
			saved := filepath.Join(t.TempDir(), "case")
			r.run(r.write(r.load(map[string][]history.Record{"a": r.Log("a"), "b": r.Log("b")})), "bisect", "r", "--case", saved)
			args := []string{"bisect", "--check-fix"}
			check := func(mended reducer.Reducer, want int, why string) {
				r.Reducer = mended
				if code, out, notes := r.run(saved, args...); code != want || !strings.Contains(out, why) {
					t.Errorf("want %d and %q, got %d: %s%s", want, why, code, out, notes)
				}
			}
			check(kv.Reducer{}, 1, "still reach different values")
			putIsSet := rewriting(func(e reducer.Event) []byte { return bytes.ReplaceAll(e.Payload, []byte(`"put"`), []byte(`"set"`)) })
			if len(faults) > 1 { // only the order split shows by itself that the reducer has changed
				check(putIsSet, 2, "it mends the lasting split, but not the earlier one")
				args = append(args, "--broken-cmd", playback(r.Log("b")))
			}
			check(putIsSet, 0, "the fix works")
			check(rewriting(func(e reducer.Event) []byte {
				if e.ID.Origin == "a" && bytes.Contains(e.Payload, []byte(`"put"`)) {
					return nil
				}
				return e.Payload
			}), 1, "lets one of the events change nothing")
		})
	}
}

// playback returns a command that answers each event with what a log recorded.
func playback(log []history.Record) string {
	script := "while read -r line; do case $line in\n"
	for _, record := range log {
		after := map[string]json.RawMessage{}
		for _, c := range record.Changes {
			after[c.Key] = c.After
		}
		script += fmt.Sprintf(`'{"id":"%s",'*) echo '{"after":%s,"confined":true}';;`+"\n", record.ID, Must(json.Marshal(after)))
	}
	return script + "*) exit 1;; esac; done"
}
