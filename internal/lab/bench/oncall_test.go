package bench

import (
	"bytes"
	"encoding/json"
	"maps"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/recorder"
	"example.com/splitpoint/reducer"
)

func TestAPageIsRightOnlyWithItsEarliestCause(t *testing.T) {
	id := func(seq uint64) *history.ID { return &history.ID{Origin: "u", Seq: seq} }
	cause := func(seq uint64) fault {
		return fault{event: &busEvent{Event: recorder.Event{ID: *id(seq)}, past: map[string]uint64{"u": seq - 1}}, replica: "b"}
	}
	named := func(seq uint64, replica string, healed bool) *report.Culprit {
		return &report.Culprit{ID: id(seq), Replica: replica, Healed: report.HealedIf(healed)}
	}
	for name, c := range map[string]struct {
		report report.Report
		right  bool
	}{
		"the cause":             {report.Report{Culprit: named(3, "b", false)}, true},
		"after one that healed": {report.Report{Culprit: named(1, "a", true), Lasting: named(3, "b", false)}, true},
		"the one that b lacks":  {report.Report{Behind: []report.Behind{{Replica: "b", First: *id(3)}}}, true},
		"a later cause":         {report.Report{Culprit: named(5, "b", false)}, false},
		"another incident":      {report.Report{Culprit: named(1, "b", false)}, false},
		"an innocent replica":   {report.Report{Culprit: named(3, "a", false)}, false},
		"called healed":         {report.Report{Culprit: named(3, "b", true)}, false},
		"agree":                 {report.Report{}, false},
	} {
		p := page{causes: []fault{cause(3), cause(5)}, report: c.report, guilty: map[blame]bool{{*id(3), "b"}: true, {*id(5), "b"}: true}}
		Equal(t, name, p.judge() == nil, c.right)
	}
}

// If they didn't, a healthy board could split, and the week's judge would know no cause.
func TestConcurrentEditsCommute(t *testing.T) {
	start := []edit{{Op: "add", Key: "list"}, {Op: "add", Key: "card", Parent: "list"}, {Op: "add", Key: "comment", Parent: "card"}}
	edits := []edit{
		{Op: "add", Key: "card 2", Parent: "list"}, {Op: "add", Key: "comment 2", Parent: "card"}, {Op: "add", Key: "comment 3", Parent: "card"},
		{Op: "delete", Key: "list"}, {Op: "delete", Key: "card"}, {Op: "vote", Key: "card"},
		{Op: "rename", Key: "card", Title: "x"}, {Op: "rename", Key: "card", Title: "y"},
	}
	after := func(build string, edits ...edit) reducer.Map {
		state := reducer.Map{}
		for _, e := range append(start[:len(start):len(start)], edits...) {
			Check(kanban(build)(reducer.Event{Payload: Must(json.Marshal(e))}, state))
		}
		return state
	}
	for _, x := range edits {
		for _, y := range edits {
			if !maps.EqualFunc(after(goodBuild, x, y), after(goodBuild, y, x), bytes.Equal) {
				t.Errorf("%v and %v don't commute", x, y)
			}
		}
	}
	Equal(t, "keys that the good build leaves", len(after(goodBuild, edits[3])), 0)
	Equal(t, "keys that the bad build leaves", len(after(badBuild, edits[3])), 1)
}
