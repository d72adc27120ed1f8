package ask

import (
	"context"
	"fmt"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/inspect"
	"example.com/splitpoint/internal/format/lines"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/internal/lab/script"
	"example.com/splitpoint/reducer"
)

// tens adds a payload to a whole state, whose hash leaves out its last digit.
type tens struct{}

func (tens) Name() string { return "tens" }

func (tens) Apply(event reducer.Event, keys []history.Change) error {
	n := Must(strconv.Atoi(string(keys[0].Before))) + Must(strconv.Atoi(string(event.Payload)))
	keys[0].After, keys[1].After = fmt.Append(nil, n), fmt.Appendf(nil, `"%d"`, n/10)
	return nil
}

func appendLines(src *memory.Source, replica string, records ...string) {
	for i, fields := range records {
		line := fmt.Appendf(nil, `{"room":"r","replica":%q,"pos":%d,%s}`, replica, i+1, fields)
		Check(src.Append("r", replica, Must(new(lines.Parser).Parse(line)).Record))
	}
}

func TestALaterHashTellsWhetherARepeatWasApplied(t *testing.T) {
	for lastHash, want := range map[string]string{"0": "9", "1": "11"} {
		src := new(memory.Source)
		appendLines(src, "a",
			`"restore":{"cut":{},"whole":{"hash":"0","state":0}}`,
			`"id":"u:1","payload":2,"whole":{"before":"0","after":"0"}`,
			`"id":"u:1","payload":2,"whole":{"before":"0","after":"0"}`,
			`"id":"u:2","payload":7,"whole":{"before":"0","after":"`+lastHash+`"}`,
		)
		values, _, err := ReadAt(t.Context(), &Asker{Source: src, Reducer: tens{}}, Cut{Room: "r", Replicas: []string{"a"}}, func(at []*inspect.Point) ([]inspect.Value, error) {
			return inspect.State(at[0], inspect.StateQuery{})
		})
		if err != nil {
			t.Fatal(err)
		}
		Equal(t, "the state", string(values[0].Value), want)
	}
}

// listing is a source in which replica a runs, and lists some members.
type listing struct {
	source.Source
	members []string
}

func (listing) CallRoll(context.Context, string) error { return nil }

func (s listing) Head(ctx context.Context, room string) (source.Head, error) {
	head, err := s.Source.Head(ctx, room)
	head.Members = s.members
	for i := range head.Logs {
		if l := &head.Logs[i]; l.Replica == "a" {
			l.Tail, l.Running, l.Given, l.Members = source.Live, true, time.Now(), s.members
		}
	}
	return head, err
}

func (s listing) FreshHead(ctx context.Context, room string, _ []string) (source.Head, error) {
	return s.Head(ctx, room)
}

func TestNoDifferenceRestsOnAYoungHoleOfAMemberThatIsBetweenServers(t *testing.T) {
	for want, members := range map[int][]string{0: {"a", "b"}, 1: {"a"}} {
		synctest.Test(t, func(t *testing.T) {
			room := script.NewRoom("a: p:1 x+1, p:2 k+1, p:3 y+1\nb: p:1 x+1, p:3 y+1")
			asker := &Asker{Source: listing{room.Source(), members}, Reducer: script.Calculator}
			found, _, err := ReadAt(t.Context(), asker, Cut{Room: "r", Replicas: []string{"a", "b"}}, differences)
			Equal(t, fmt.Sprint("the differences, with the members ", members, " and the error ", err), len(found), want)
			Equal(t, fmt.Sprint("it is refused: ", err), inspect.IsRefusal(err), want == 0)
		})
	}
}

func TestAnotherKeyStillDiffersBesideThatHole(t *testing.T) {
	room := script.NewRoom("a: p:1 x+1, p:2 k+1, p:3 y+1\nb: p:1 x+1 as x+2, p:3 y+1")
	asker := &Asker{Source: listing{room.Source(), []string{"a", "b"}}, Reducer: script.Calculator}
	found, _, err := ReadAt(t.Context(), asker, Cut{Room: "r", Replicas: []string{"a", "b"}}, differences)
	Check(err)
	Equal(t, "the differences", len(found), 1)
	Equal(t, "the key", found[0].Key, "x")
}

// arriving is a source of live logs, which has one room until a time, and then another.
type arriving struct {
	source.Source
	early source.Source
	at    time.Time
}

func (s arriving) Head(ctx context.Context, room string) (source.Head, error) {
	from := s.Source
	if time.Now().Before(s.at) {
		from = s.early
	}
	head, err := from.Head(ctx, room)
	for i := range head.Logs {
		l := &head.Logs[i]
		l.Tail, l.Running, l.Given = source.Live, true, time.Now()
	}
	return head, err
}

func (s arriving) FreshHead(ctx context.Context, room string, _ []string) (source.Head, error) {
	return s.Head(ctx, room)
}

func TestAHoleThatARestartHasJustLoadedGetsItsGrace(t *testing.T) {
	sets := func(n int) string {
		return fmt.Sprintf(`"id":"p:%d","payload":%[1]d,"before":{"%[1]d":null},"after":{"%[1]d":1}`, n)
	}
	setting := reducer.Func("setting", func(event reducer.Event, state reducer.State) error {
		state.Set(string(event.Payload), []byte("1"))
		return nil
	})
	const opens = `"restore":{"cut":{},"state":{}}`
	const reopens = `"restore":{"cut":{"p":3},"except":[["p:2","p:2"]],"state":{"1":1,"3":1},"from":{"replica":"b","pos":3}}`
	roomWith := func(later ...string) source.Source {
		src := new(memory.Source)
		appendLines(src, "a", opens, sets(1), sets(2), sets(3))
		appendLines(src, "b", append([]string{opens, sets(1), sets(3), reopens}, later...)...)
		return src
	}
	for want, later := range [][]string{{sets(2)}, nil} {
		synctest.Test(t, func(t *testing.T) {
			src := arriving{roomWith(later...), roomWith(), time.Now().Add(4 * time.Second)}
			found, _, err := ReadAt(t.Context(), &Asker{Source: src, Reducer: setting}, Cut{Room: "r", Replicas: []string{"a", "b"}}, differences)
			Check(err)
			Equal(t, "the differences", len(found), want)
		})
	}
}

func differences(at []*inspect.Point) ([]inspect.Difference, error) {
	return inspect.Diff(at[0], at[1], inspect.StateQuery{})
}
