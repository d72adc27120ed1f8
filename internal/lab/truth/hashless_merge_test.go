package truth_test

import (
	"testing"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/format/lines"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/internal/lab/truth"
)

// Replica a loads b's state and equals it, or merges it and doesn't. Only a `from` or a hash tells which.
func TestAHashlessResyncHasTheRecordsOfAMergeThatEndsUnequal(t *testing.T) {
	p, q := write(id("p", 1), "put", "k"), write(id("q", 1), "put", "k")
	resync := storyOf([][]sim.Act{{p, {Kind: sim.Load}}, {q, p, {Kind: sim.Save}}})
	style, restore := sim.Style{Whole: 9}, history.Place{Replica: "a", Pos: 2}
	loaded, merged := sim.Enact(resync, style), sim.Enact(storyOf([][]sim.Act{{p, q}, {q, p}}), style)

	text := func(replica string, log []history.Record) string {
		var all []byte
		for _, r := range log {
			all = lines.Append(all, roomName, replica, &r, nil)
		}
		return string(all)
	}
	merge := merged.Opening(restore)
	merge.Time = loaded.Log("a")[1].Time
	expect.Equal(t, "a's records", text("a", []history.Record{merged.Log("a")[0], merge}), text("a", loaded.Log("a")))
	expect.Equal(t, "b's records", text("b", merged.Log("b")), text("b", loaded.Log("b")))

	endsEqual := func(room *sim.Reality) bool {
		return realState(room.At(restore)).Equal(realState(room.At(history.Place{Replica: "b", Pos: 2})))
	}
	expect.Equal(t, "equal after the load", endsEqual(loaded), true)
	expect.Equal(t, "equal after the merge", endsEqual(merged), false)

	refused := &report.Report{Outcome: report.Refused, Reason: source.Earlier}
	if m := truth.NewJudge(loaded).Check(refused, truth.View{}); m != nil {
		t.Errorf("the refusal is called %s", m.Class)
	}
	for name, room := range map[string]*sim.Reality{
		"with a from":         sim.Enact(resync, sim.Style{Whole: 9, From: true}),
		"with a hash":         sim.Enact(resync, sim.Style{Whole: 9, Listed: true}),
		"with a later record": sim.Enact(storyOf([][]sim.Act{{p, {Kind: sim.Load}, p}, {q, {Kind: sim.Save}, p}}), style),
		"with no event added": sim.Enact(storyOf([][]sim.Act{{p, {Kind: sim.Load}}, {p, {Kind: sim.Save}}}), style),
	} {
		expect.Equal(t, name, classOf(truth.NewJudge(room).Check(refused, truth.View{})), "a needless refusal as earlier")
	}
}
