package roster_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/roster"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/lines"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
)

const (
	event    = `"id":"u:1","payload":1,"before":{"k":null},"after":{"k":1}`
	fromB    = `"restore":{"cut":{"u":1},"state":{"k":1},"from":{"replica":"b","pos":1}}`
	withNone = `"restore":{"cut":{"u":1},"state":{"k":1}}`
)

// standingOfB is for a room in which a and b have applied one event, and c has a restore if one is given.
func standingOfB(t *testing.T, tail source.Tail, members, restore string) string {
	src := new(memory.Source)
	for replica, fields := range map[string]string{"a": event, "b": event, "c": restore} {
		if fields != "" {
			line := fmt.Appendf(nil, `{"room":"r","replica":%q,"pos":1,%s}`, replica, fields)
			Check(src.Append("r", replica, Must(new(lines.Parser).Parse(line)).Record))
		}
	}
	src.SetTail("r", "b", tail)
	src.SetMembers("r", strings.Fields(members)...)
	room := Must(timeline.Open(t.Context(), src, "r"))
	x := &scope.Extent{Room: room, Forest: Must(lineage.Trace(room)), Logs: room.Logs}
	x.Replicas, x.Departed = roster.Present(room)
	for _, life := range x.Forest.Lives {
		life.Need(life.End)
		life.Compared = true
	}
	r, b := roster.New(x), x.Forest.Of("b")[0]
	standing := r.Standing(Must(r.EndAt(b, b.End, true)))
	return fmt.Sprint(map[roster.Standing]string{roster.Left: "left", roster.Unknown: "unknown", roster.Stays: "stays"}[standing], " ", Must(r.Heirs(b)).Replicas)
}

func TestStanding(t *testing.T) {
	for name, c := range map[string]struct {
		tail                   source.Tail
		members, restore, want string
	}{
		"a close alone proves nothing":              {source.Closed, "", "", "unknown []"},
		"a vouch keeps it":                          {source.Live, "", "", "stays []"},
		"whatever the lists say":                    {source.Live, "a c", withNone, "stays []"},
		"a list keeps a closed log":                 {source.Closed, "a b", "", "stays []"},
		"also if another has loaded its last state": {source.Closed, "a b c", fromB, "stays [c]"},
		"with no list, that is its heir":            {source.Closed, "", fromB, "left [c]"},
		"a list drops it":                           {source.Closed, "a c", withNone, "left []"},
		"a load that may be from a peer doesn't":    {source.Closed, "", withNone, "unknown []"},
	} {
		t.Run(name, func(t *testing.T) { Equal(t, "b, and its heirs", standingOfB(t, c.tail, c.members, c.restore), c.want) })
	}
}

func TestAMemberIsAwaitedForAsLongAsALoadingTakes(t *testing.T) {
	left := time.Unix(1000, 0)
	head := source.Head{Logs: []source.Log{
		{Replica: "a", Tail: source.Live, Running: true, Members: []string{"a", "b"}, Opened: left.Add(-time.Hour)},
		{Replica: "b", Tail: source.Closed, Left: left},
	}}
	Equal(t, "at the end of the grace", roster.AwaitsMember(head, left.Add(scope.Grace)), true)
	Equal(t, "after it", roster.AwaitsMember(head, left.Add(scope.Grace+1)), false)
}

// Once all has expired, a log that began with the room looks like one that joined with all its events.
func TestALogThatAPeerHasDroppedIsNoLateJoiner(t *testing.T) {
	opened := time.Unix(1000, 0)
	for heardOfIt, want := range map[bool]roster.Standing{true: roster.Left, false: roster.Stays} {
		src := new(memory.Source)
		for _, replica := range []string{"a", "b"} {
			line := fmt.Appendf(nil, `{"room":"r","replica":%q,"pos":1,%s}`, replica, withNone)
			Check(src.Append("r", replica, Must(new(lines.Parser).Parse(line)).Record))
		}
		head := Must(src.Head(t.Context(), "r"))
		head.Members = []string{"a", "b"}
		peer, closed := &head.Logs[0], &head.Logs[1]
		peer.Members, peer.Listed, peer.Tail, peer.Running = []string{"a"}, opened.Add(time.Second), source.Live, true
		closed.Members, closed.Listed, closed.Opened, closed.Given, closed.Tail = []string{"a", "b"}, opened, opened, opened.Add(time.Minute), source.Closed
		if heardOfIt {
			peer.Dropped = map[string]source.Drop{"b": {After: 1, At: peer.Listed}}
		}
		room := timeline.At(t.Context(), src, "r", head)
		x := &scope.Extent{Room: room, Forest: Must(lineage.Trace(room)), Logs: room.Logs}
		x.Replicas, x.Departed = roster.Present(room)
		r, b := roster.New(x), x.Forest.Of("b")[0]
		Equal(t, "b's standing", r.Standing(Must(r.EndAt(b, b.End, true))), want)
	}
}
