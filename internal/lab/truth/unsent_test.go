package truth_test

import (
	"testing"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/internal/lab/truth"
)

// Replica b loads a's snapshot by its hash, and drifts before its first use of the key. Only a's records say what that held.
func TestADriftNeedsNoKeyWhileTheKeysEarlierValueIsUnsent(t *testing.T) {
	type sent = map[string]int
	x1, x2, x3 := write(id("x", 1), "add", "j"), write(id("x", 2), "add", "k"), write(id("x", 3), "add", "k")
	drift, save, load, check := sim.Act{Kind: sim.Mutate, Payload: x2.Payload}, sim.Act{Kind: sim.Save}, sim.Act{Kind: sim.Load}, sim.Act{Kind: sim.Inspect}
	judged := func(parts [][]sim.Act, fromA int) string {
		report := drifted("b", 1, history.Pos(len(parts[1])-1))
		report.Culprit.Keys = nil
		listing := verdict.Listing{Splits: []*verdict.Culprit{report.Culprit}}
		judge := truth.NewJudge(sim.Enact(storyOf(parts), sim.Style{From: true}))
		return classOf(judge.CheckEarlyListing(listing, truth.View{}, sent{"a": fromA, "b": len(parts[1]) - 1}))
	}
	const wrong = "early listing: wrong keys for drift"
	beforeItsUse := [][]sim.Act{{x1, x2, save, x3}, {load, drift, x3, check}}
	expect.Equal(t, "before the source's records", judged(beforeItsUse, 1), "")
	expect.Equal(t, "after them", judged(beforeItsUse, 2), wrong)
	expect.Equal(t, "where its own log has given the key", judged([][]sim.Act{{x1, save, x2, x3}, {load, x2, drift, x3, check}}, 0), wrong)
	examineListedRoom(t, "listed", "a_bug_that_comes_back_after_restores", 110000165)
}
