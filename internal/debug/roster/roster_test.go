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
