package launch_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/launch"
	"example.com/splitpoint/internal/debug/sweep"
	"example.com/splitpoint/reducer"
	"example.com/splitpoint/reducer/kv"
)

// touchyReducer is kv, but for payloads that tell it to hang, overflow its stack, crash or fail.
type touchyReducer struct{ kv.Reducer }

func (r touchyReducer) Apply(event reducer.Event, keys []history.Change) error {
	switch {
	case bytes.Contains(event.Payload, []byte("hang")):
		select {}
	case bytes.Contains(event.Payload, []byte("overflow")):
		debug.SetMaxStack(1 << 20)
		return r.Apply(event, keys)
	case bytes.Contains(event.Payload, []byte("crash")):
		panic(string(event.Payload))
	case bytes.Contains(event.Payload, []byte("fail")):
		return fmt.Errorf("bad payload %s", event.Payload)
	}
	return r.Reducer.Apply(event, keys)
}

// touchyCommand does the same for the events of writeEvent.
const touchyCommand = `while read -r l; do
	case $l in *hang*) sleep 600;; *crash*) echo "$l" >&2; exit 1;; *fail*) echo "$l"; continue;; esac
	n=${l#*a:}; printf '{"after":{"k":{"count":%d}}}\n' "${n%%\"*}"
done`

var touchyReducers = map[string][]string{"built in": nil, "command": {"--reducer-cmd", touchyCommand, "--reducer-timeout", "1h"}}

// noted adds a note to each payload.
func noted(lines, note string) string {
	return strings.ReplaceAll(lines, `"n":1`, `"n":1,"note":"`+note+`"`)
}

func survey(t *testing.T, c *launch.Cluster, room ...string) (summary sweep.Summary) {
	out, _ := command(t, append([]string{"splits", "--json", "--cluster", c.File}, room...)...).Output()
	_ = json.Unmarshal(out, &summary) // it lists nothing if the command failed
	return summary
}

func unhealthy(t *testing.T, p *launch.Process) func() bool {
	return func() bool {
		status, _ := fetch(t, p, "/healthz")
		return status == http.StatusServiceUnavailable
	}
}

func TestRoomsInWhichTheReducerHangsStopNoOther(t *testing.T) {
	t.Parallel()
	for name, args := range touchyReducers {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := start(t, launch.Options{Dir: t.TempDir(), Nodes: 1, Sweepers: 1, SweeperArgs: args})
			var input string
			for i := range 12 {
				input += noted(splitRoom(fmt.Sprint("stuck-", i)), "hang")
			}
			run(t, 0, input, "record", "--complete", "--cluster", c.File)
			eventually(t, "the sweeper has come to those rooms", func() bool {
				return slices.ContainsFunc(survey(t, c).Sweepers, func(s sweep.Status) bool { return s.Waiting > 0 && s.Lag.Seconds() > 2 || s.Failing > 0 })
			})
			run(t, 0, splitRoom("other"), "record", "--complete", "--cluster", c.File)
			eventually(t, "the other room is listed", func() bool { return len(survey(t, c, "other").Splits) == 1 })
			eventually(t, "the hangs show in its health", unhealthy(t, c.Sweepers[0]))
			eventually(t, "splits names the rooms", func() bool { return len(survey(t, c).Failing) == 12 })
			wantText(t, get(t, c.Sweepers[0], "/metrics"), "splitpoint_sweeper_broken_rooms 12")
		})
	}
}

func TestAFailingReducerPutsNoPayloadInTheLog(t *testing.T) {
	t.Parallel()
	for name, args := range touchyReducers {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const secret = "4111-1111"
			c := start(t, launch.Options{Dir: t.TempDir(), Nodes: 1, Sweepers: 1, SweeperArgs: args})
			run(t, 0, noted(splitRoom("one"), "crash "+secret)+noted(splitRoom("two"), "fail "+secret), "record", "--complete", "--cluster", c.File)
			log := func() string { return string(Must(os.ReadFile(filepath.Join(c.Sweepers[0].Dir, "log")))) }
			eventually(t, "both rooms are in the log", func() bool { return strings.Contains(log(), "room=one") && strings.Contains(log(), "room=two") })
			if strings.Contains(log(), secret) {
				t.Fatalf("the log has a payload:\n%s", log())
			}
			eventually(t, "splits names the rooms", func() bool { return len(survey(t, c).Failing) == 2 })
			Equal(t, "splits that the records show", len(survey(t, c).Splits), 2)
			_, health := fetch(t, c.Sweepers[0], "/healthz")
			listing := run(t, 0, "", "splits", "--cluster", c.File)
			c.Sweepers[0].Stop()
			if said := health + listing + log(); strings.Contains(said, secret) {
				t.Errorf("it gave a payload away:\n%s", said)
			}
			wantText(t, run(t, 2, "", append([]string{"bisect", "one", "--cluster", c.File}, args...)...), secret)
		})
	}
}

func TestOneSweeperServesRoomsWithDifferentReducers(t *testing.T) {
	t.Parallel()
	// Under this reducer a:5 gives 99, so that replica a is the one at fault.
	other := strings.Replace(touchyCommand, `printf`, `case $n in 5*) n=99;; esac; printf`, 1)
	c := start(t, launch.Options{Dir: t.TempDir(), Nodes: 1, Sweepers: 1, SweeperArgs: []string{"--room-cmd", "doc/=" + other, "--room-cmd", "doc/plain/=" + touchyCommand}})
	run(t, 0, splitRoom("board")+splitRoom("doc/1")+splitRoom("doc/plain/1"), "record", "--complete", "--cluster", c.File)
	eventually(t, "the splits are listed", func() bool { return len(survey(t, c).Splits) == 3 })
	for room, want := range map[string]string{"board": "b", "doc/1": "a", "doc/plain/1": "b"} {
		Equal(t, "at fault in "+room, survey(t, c, room).Splits[0].Replica, want)
	}
	wantText(t, run(t, 2, "", "splits", "doc/2", "--cluster", c.File), "doc/2")
}

func TestAWrongReducerIsReportedAndHidesNoSplit(t *testing.T) {
	t.Parallel()
	const wrong = `while read -r l; do echo '{"after":{"k":"wrong"}}'; done`
	c := start(t, launch.Options{Dir: t.TempDir(), Nodes: 1, Sweepers: 1, SweeperArgs: []string{"--reducer-cmd", wrong}})
	run(t, 0, splitRoom("r"), "record", "--complete", "--cluster", c.File)
	eventually(t, "the split is listed", func() bool { return len(survey(t, c).Splits) == 1 })
	eventually(t, "the reducer shows in its health", unhealthy(t, c.Sweepers[0]))
	eventually(t, "splits names the room", func() bool { return slices.Equal(survey(t, c).WrongReducer, []string{"r"}) })
	wantText(t, get(t, c.Sweepers[0], "/metrics"), "splitpoint_sweeper_wrong_reducer_rooms 1")
	Equal(t, "split", survey(t, c).Splits[0].Incident, sweep.Incident{Kind: "disputed", ID: "a:5"})
}
