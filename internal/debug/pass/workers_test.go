package pass_test

import (
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/pass"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/lab/script"
	"example.com/splitpoint/reducer"
)

// counting counts a reducer's calls, and lets another goroutine go first at each.
type counting struct {
	reducer.Reducer
	calls atomic.Int64
}

func (c *counting) Apply(event reducer.Event, keys []history.Change) error {
	c.calls.Add(1)
	runtime.Gosched()
	return c.Reducer.Apply(event, keys)
}

// passOver goes through a room in rounds that are large enough to be shared out, and checks the count of replays.
func passOver(t *testing.T, room *script.Room, cores int) *session {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(cores))
	r := &counting{Reducer: script.Calculator}
	s := newSession(room, r, pass.Options{Pace: pass.DefaultPace, Patience: pass.DefaultPace})
	expect.Equal(t, "binding", s.bind(t.Context()), "ok")
	expect.Check(s.run())
	expect.Must(s.Finish())
	expect.Equal(t, "the count of replays", s.Replays(), r.calls.Load())
	return s
}

func TestWorkersGiveTheSameOnAnyNumberOfCores(t *testing.T) {
	room := script.NewRoom("")
	faults := map[string]int{"b": 100, "c": 300}
	for _, replica := range []string{"a", "b", "c"} {
		for n := 1; n <= 600; n++ {
			op := "x+1"
			if n == faults[replica] {
				op = "x+1 as x+2"
			} else if n%200 == 0 {
				op = "x=0"
			}
			room.Play(fmt.Sprintf("%s: p:%d %s", replica, n, op))
		}
	}
	first := passOver(t, room, 1)
	expect.Equal(t, "the splits", script.Incidents(first.Closed), `misapplied p:100 by b on [x] at a:100 b:100: healed
misapplied p:100 by b on [x] at b:100 c:100: healed
misapplied p:300 by c on [x] at a:300 c:300: healed
misapplied p:300 by c on [x] at b:300 c:300: healed
`)
	expect.Equal(t, "the evidence", first.evidence(), "suspects [a:100 a:300 b:100 b:300 c:100 c:300]\nexam [p:100 p:300]")
	for _, cores := range []int{2, 3, 8} {
		s := passOver(t, room, cores)
		expect.Equal(t, "the incidents, in order", s.Closed, first.Closed)
		expect.Equal(t, "the suspects, in order", s.suspects, first.suspects)
		expect.Equal(t, "the exam", s.exam, first.exam)
		expect.Equal(t, "the replays", s.Replays(), first.Replays())
	}
}

// The reducer gives every record here, so only a judge's replays show the split.
func TestTheExamGetsTheReplaysOfAJudgeThatWorksBesideOthers(t *testing.T) {
	room := script.NewRoom("a: q:1 x=1, r:1 x=2\nb: r:1 x=2, q:1 x=1")
	for n := 1; n <= 200; n++ {
		room.Play(fmt.Sprintf("a: p:%d x+1\nb: p:%d x+1", n, n))
	}
	s := passOver(t, room, 4)
	for _, origin := range []string{"q", "r"} {
		if !slices.ContainsFunc(s.exam.Calls, func(call replay.Call) bool { return call.Event.ID.Origin == origin }) {
			t.Errorf("the exam lacks %s:1:\n%s", origin, s.evidence())
		}
	}
}

// Replica a's ignored event comes last in its round, and the others' first. So those are read sooner.
func TestLanesThatReadTogetherNoteTheirIgnoredEventsInOrder(t *testing.T) {
	room := script.NewRoom("b: q:7 y+1 as y?y\nc: q:7 y+1 as y?y")
	for n := 5; n < 605; n++ {
		room.Play(fmt.Sprintf("a: p:%d x+1\nb: p:%d x+1\nc: p:%d x+1", n, n, n))
	}
	room.Play("a: q:7 y+1 as y?y")
	var places []history.Place
	for _, ignored := range passOver(t, room, 4).Ignored {
		places = append(places, ignored.At)
	}
	expect.Equal(t, "the ignored records", script.Places(places...), "a:601 b:1 c:1")
}
