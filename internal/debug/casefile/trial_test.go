package casefile

import (
	"encoding/json"
	"sync/atomic"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/proof"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/reducer"
)

// In this room, build v2 deletes a card and forgets its comment, which it doesn't even list.
func TestFixesOfAMissedCascade(t *testing.T) {
	id, one := history.ID{Origin: "u", Seq: 1}, []byte("1")
	deletion := func(build string, keys ...history.Change) history.Record {
		return history.Record{ID: id, Payload: one, Changes: keys, Extra: &history.Extra{Build: build}}
	}
	card, comment := history.Change{Key: "card", Before: one}, history.Change{Key: "comment", Before: one}
	good, bad := deletion("v1", card, comment), deletion("v2", card)
	rollback := history.Record{Kind: history.Restore, Extra: &history.Extra{}}

	deletes := func(count func(reducer.Event) int) reducer.Reducer {
		return function(func(event reducer.Event, keys []history.Change) error {
			for i := range min(count(event), len(keys)) {
				keys[i].After = nil
			}
			return nil
		})
	}
	var calls atomic.Int64
	mended := deletes(func(reducer.Event) int { return 2 })
	others := map[string]reducer.Reducer{
		"idle":      deletes(func(reducer.Event) int { return 0 }),
		"by build":  deletes(func(e reducer.Event) int { return map[string]int{"v1": 2, "v2": 1}[e.Build] }),
		"rejecting": function(func(reducer.Event, []history.Change) error { return reducer.ErrRejected }),
	}
	for name, c := range map[string]struct {
		logs    [][]history.Record
		culprit report.Culprit
	}{
		"misapplied": {[][]history.Record{{good}, {bad}}, report.Culprit{Kind: report.Misapplied, Replica: "b",
			Evidence: report.Evidence{Pair: [2]string{"a", "b"}, Values: []report.Value{{Key: "comment", Before: one, Actual: one}}}}},
		"disputed":            {[][]history.Record{{good}, {bad}}, report.Culprit{Kind: report.Disputed, Evidence: report.Evidence{Pair: [2]string{"a", "b"}}}},
		"disputed in one log": {[][]history.Record{{good, rollback, bad}}, report.Culprit{Kind: report.Disputed, Evidence: report.Evidence{Pair: [2]string{"a", "a"}}}},
	} {
		c.culprit.ID, c.culprit.Positions = &id, map[string]history.Pos{"a": 1, "b": 1}
		c.culprit.Proof = Must(json.Marshal(proof.Claim{Version: proof.Version, Kind: c.culprit.Kind, ID: id,
			At: [2]history.Place{{Replica: "a", Pos: 1}, {Replica: "b", Pos: 1}}, From: []proof.Witness{{Key: "comment", Value: one}}}))
		src := load(t, c.logs)
		saved := Must(newCase(Must(timeline.Open(t.Context(), src, "room")), &report.Report{Room: "room", Culprit: &c.culprit}))
		saved.src = src
		fixes := func(r reducer.Reducer) bool {
			recheck := Recheck{Original: saved.Report.Culprit}
			Check(saved.tryFix(t.Context(), r, &saved.Expected, &report.Report{}, &recheck))
			return *recheck.Fixed
		}
		Equal(t, name+", mended", fixes(mended), true)
		for other, r := range others {
			Equal(t, name+", "+other, fixes(r), false)
		}
		if c.culprit.Kind == report.Disputed {
			Equal(t, name+", unsteady", fixes(deletes(func(reducer.Event) int { return 2 - int(calls.Add(1)%7/6) })), false)
		}
	}
}
