package truth_test

import (
	"fmt"
	"regexp"
	"testing"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/lines"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/internal/lab/truth"
)

// Replica b loads a's snapshot by its hash, and drifts before its first use of the key. Only a's records say what that held.
func TestADriftNeedsNoKeyWhileTheKeysEarlierValueIsUnsent(t *testing.T) {
	type sent = map[string]int
	x1, x2, x3 := write(id("x", 1), "add", "j"), write(id("x", 2), "add", "k"), write(id("x", 3), "add", "k")
	drift, save, load, check := sim.Act{Kind: sim.Mutate, Payload: x2.Payload}, sim.Act{Kind: sim.Save}, sim.Act{Kind: sim.Load}, sim.Act{Kind: sim.Inspect}
	judged := func(parts [][]sim.Act, fromA int) string {
		r := drifted("b", 1, history.Pos(len(parts[1])-1))
		r.Culprit.Keys = nil
		listing := verdict.Listing{Splits: []*report.Culprit{r.Culprit}}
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

// An own hash says only which states are equal. So b and c drifting alike leave the records of a drift on a, until one gives the key.
func TestTwoThatDriftAlikeOutvoteAThirdUntilARecordGivesTheKey(t *testing.T) {
	x1, x2, x3 := write(id("x", 1), "add", "k"), write(id("x", 2), "add", "j"), write(id("x", 3), "add", "k")
	sound, astray := []sim.Act{x1, x2, x3}, []sim.Act{x1, drift("d", "k"), x2, x3}
	style := sim.Style{From: true, OwnHash: true}
	records := func(parts ...[]sim.Act) string {
		numbers := map[string]int{}
		text := string(capturedLines(sim.Enact(storyOf(parts), style), truth.View{}))
		return regexp.MustCompile(`"own_hash":"\w+"`).ReplaceAllStringFunc(text, func(hash string) string {
			if numbers[hash] == 0 {
				numbers[hash] = len(numbers) + 1
			}
			return fmt.Sprint(numbers[hash])
		})
	}
	expect.Equal(t, "the records", records(sound[:2], astray[:3], astray[:3]), records(astray[:3], sound[:2], sound[:2]))

	judged := func(fromB int, parts ...[]sim.Act) string {
		onA := verdict.Listing{Splits: []*report.Culprit{orSharedFault(drifted("a", 1, 2)).Culprit}}
		judge := truth.NewJudge(sim.Enact(storyOf(parts), style))
		return classOf(judge.CheckEarlyListing(onA, truth.View{}, map[string]int{"a": 2, "b": fromB, "c": 2}))
	}
	const rejected = "early listing: wrong keys for drift"
	expect.Equal(t, "two against it", judged(2, sound, astray, astray), "")
	expect.Equal(t, "once one gives the key", judged(3, sound, astray, astray), rejected)
	expect.Equal(t, "before one has drifted", judged(1, sound, astray, astray), rejected)
	expect.Equal(t, "one against it", judged(2, sound, sound, astray), rejected)
}

// Replica c loads b's hole. Whether it fills that later, nothing that has been sent can say.
func TestALoadedHoleIsASkipUntilTheRecordThatFillsItIsSent(t *testing.T) {
	type sent = map[string]int
	x1, x2, load := write(id("x", 1), "add", "k"), write(id("x", 2), "add", "j"), sim.Act{Kind: sim.Load}
	judged := func(replica string, so sent, loader ...sim.Act) string {
		judge := truth.NewJudge(sim.Enact(storyOf([][]sim.Act{{x1, x2}, {x2, {Kind: sim.Save}}, loader}), sim.Style{}))
		listing := verdict.Listing{Splits: []*report.Culprit{{Kind: report.Skipped, ID: &x1.ID, Replica: replica}}}
		return classOf(judge.CheckEarlyListing(listing, truth.View{}, so))
	}
	const innocent = "early listing: an innocent replica for skipped"
	expect.Equal(t, "if it never comes", judged("c", sent{"a": 2, "c": 1}, load), "")
	expect.Equal(t, "if it is yet to come", judged("c", sent{"a": 2, "c": 1}, load, x1), "")
	expect.Equal(t, "once it has come", judged("c", sent{"a": 2, "c": 2}, load, x1), innocent)
	expect.Equal(t, "with the source's records", judged("c", sent{"a": 2, "b": 1, "c": 1}, load, x1), innocent)
	expect.Equal(t, "on another replica", judged("a", sent{"a": 2, "c": 1}, load, x1), innocent)
}

// Replica b loads a's state after a repeat that a has yet to send, or spoils a sound snapshot in just that way.
func TestALoadedRepeatIsADriftOnNoReplicaUntilItIsSent(t *testing.T) {
	type sent = map[string]int
	x, save := write(id("x", 1), "add", "k"), sim.Act{Kind: sim.Save}
	rooms := map[string]*sim.Reality{}
	for name, parts := range map[string][][]sim.Act{
		"repeated": {{x, x, save}, {{Kind: sim.Load}}},
		"spoiled":  {{x, save}, {{Kind: sim.Load, Payload: x.Payload}}},
		"healthy":  {{x, {Kind: sim.Inspect}, save}, {{Kind: sim.Load}}},
	} {
		rooms[name] = sim.Enact(storyOf(parts), sim.Style{})
	}
	firsts := func(room *sim.Reality) (text []byte) {
		for _, replica := range room.Replicas {
			first := room.Log(replica)[0]
			first.Time = 0
			text = lines.Append(text, roomName, replica, &first, nil)
		}
		return text
	}
	expect.Equal(t, "what has been sent", string(firsts(rooms["repeated"])), string(firsts(rooms["spoiled"])))
	passes := func(room, key, replica string, fromA int) bool {
		listing := verdict.Listing{Splits: []*report.Culprit{driftIn(key, replica, 0, 1, map[string]history.Pos{"b": 1}).Culprit}}
		return truth.NewJudge(rooms[room]).CheckEarlyListing(listing, truth.View{}, sent{"a": fromA, "b": 1}) == nil
	}
	expect.Equal(t, "of the spoiled snapshot", passes("spoiled", "k", "", 1), true)
	expect.Equal(t, "before the repeat is sent", passes("repeated", "k", "", 1), true)
	expect.Equal(t, "once it is", passes("repeated", "k", "", 2), false)
	expect.Equal(t, "on the loader", passes("repeated", "k", "b", 1), false)
	expect.Equal(t, "on another key", passes("repeated", "j", "", 1), false)
	expect.Equal(t, "with no fault", passes("healthy", "k", "", 1), false)
}
