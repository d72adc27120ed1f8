package sweep

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/debug/expected"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/rulebook"
	"example.com/splitpoint/internal/debug/verdict"
)

func TestWhatOutlivesRetentionHoldsNoKeyOrPayload(t *testing.T) {
	f := &Finding{Incident: Incident{ID: "a:5"}, Keys: []string{"secret"}, Cause: Cause{Payload: "{op:secret}"}}
	for name, stored := range map[string][]byte{"facts": encodeFacts(f, nil), "alert": protocol.Encode(entry{Alert: f}.asStored())} {
		Equal(t, name+" has the event, and the secret", []bool{bytes.Contains(stored, []byte("a:5")), bytes.Contains(stored, []byte("secret"))}, []bool{true, false})
	}
}

func TestARestatedIncidentIsListedOnceAndARepeatedOneTwice(t *testing.T) {
	split := func(kind report.Kind, replica string, found int64) Finding {
		return Finding{Room: "r", Incident: Incident{Kind: kind, ID: "a:5", Replica: replica, Shown: found}, Found: time.Unix(found, 0)}
	}
	kept := split(report.Disputed, "", 1)
	kept.Kept = new(Kept)
	for name, test := range map[string]struct {
		listed []Finding
		past   int
	}{
		"restated":            {[]Finding{split(report.Misapplied, "b", 1)}, 0},
		"found again later":   {[]Finding{split(report.Disputed, "", 2)}, 1},
		"no longer in a list": {nil, 1},
	} {
		past := markKept(test.listed, []Finding{kept})
		Equal(t, name, len(past), test.past)
		for _, f := range past {
			Equal(t, name+": its healing", f.Healed, report.HealingUnknown)
		}
	}
	both := []Finding{split(report.Misapplied, "c", 1), split(report.Disputed, "", 1)}
	markKept(both, []Finding{kept})
	Equal(t, "which split of one event is the kept one", []bool{both[0].Kept != nil, both[1].Kept != nil}, []bool{false, true})
}

func TestAKeptSplitThatWasCrowdedOutTakesItsHealing(t *testing.T) {
	crowded := drift("b", 7)
	kept := findingOf("r", crowded)
	for _, crowded.Healed = range []report.Healing{report.Unhealed, report.Healed} {
		kept.takeEnd(delistedOf("r", verdict.Listing{Crowded: []*report.Culprit{crowded}}))
		Equal(t, "healing, and withdrawn", []any{kept.Healed, kept.withdrawn}, []any{crowded.Healed, false})
	}
}

func TestWithNoSweeperOnlyExpiryMakesAnIncidentPast(t *testing.T) {
	for age, past := range map[time.Duration]bool{time.Second: false, 2 * time.Hour: true} {
		shown := Summary{}.sortOutUnlisted(markKept(nil, []Finding{{Found: time.Now().Add(-age), Kept: new(Kept)}}), &cluster.Map{Retention: time.Hour})
		Equal(t, "shown", len(shown), 1)
		Equal(t, "past", shown[0].IsPast(), past)
	}
}

func TestALongerRetentionRevivesNoExpiredIncident(t *testing.T) {
	m := &cluster.Map{Retention: 24 * time.Hour, Lengthened: cluster.Lengthening{At: time.Now().Add(-time.Hour), From: time.Hour}}
	for age, past := range map[time.Duration]bool{90 * time.Minute: false, 3 * time.Hour: true} {
		shown := Summary{}.sortOutUnlisted(markKept(nil, []Finding{{Found: time.Now().Add(-age), Kept: new(Kept)}}), m)
		Equal(t, "past", shown[0].IsPast(), past)
	}
}

func TestAKeptReportCallsNoOtherSplitLasting(t *testing.T) {
	r := &report.Report{Culprit: drift("a", 1), Lasting: drift("b", 7)}
	bringUpToDate(r, &Finding{Healed: report.Healed})
	Equal(t, "the later split's healing", r.Lasting.Healed, report.HealingUnknown)
}

func TestAKeptDriftThatWasNoneHasNoRow(t *testing.T) {
	ended := []*report.Culprit{drift("a", 1)}
	f := findingOf("r", ended[0])
	f.takeEnd(delistedOf("r", verdict.Listing{Withdrawn: ended, Refuted: ended}))
	kept := Must(DecodeKept([]protocol.Keepsake{{Value: encodeFacts(&f, nil)}}, new(cluster.Map)))
	Equal(t, "rows", len(markKept(nil, kept)), 0)
}

func TestAnExpectationOnlyMarksAKeptIncident(t *testing.T) {
	for _, kind := range []report.Kind{report.Misapplied, report.Skipped} {
		split := &report.Culprit{Kind: kind, ID: &history.ID{Origin: "a", Seq: 5}, Healed: report.Healed}
		f := findingOf("r", split)
		f.Builds, split.Healed = []string{"v2", "v3"}, report.HealingUnknown
		f.takeEnd(delistedOf("r", verdict.Listing{Withdrawn: []*report.Culprit{split}}))
		kept := Must(DecodeKept([]protocol.Keepsake{{Value: encodeFacts(&f, nil)}}, new(cluster.Map)))
		past := markKept(nil, kept)
		if kind == report.Skipped { // its event has come, so it was no split
			Equal(t, "rows of a withdrawn skip", len(past), 0)
			continue
		}
		Equal(t, "rows", len(past), 1)
		Equal(t, "its healing", past[0].Healed, report.Healed)
		for build, isExpected := range map[string]bool{"v3": true, "v4": false} {
			rows := slices.Clone(past)
			markExpected(rows, []rulebook.Expectation{{Rule: expected.Rule{Build: build, Path: "k"}}})
			Equal(t, "expected of "+build, rows[0].Expected, isExpected)
		}
	}
}

func TestACauseKeepsItsShapeAndTagsOnceOneOfItsIncidentsHasExpired(t *testing.T) {
	past := Finding{Cause: Cause{Group: "g"}, Kept: &Kept{Past: true}}
	listed := Finding{Cause: Cause{Group: "g", Payload: "{op:add}", Tags: map[string]string{"arch": "arm64"}}}
	for _, findings := range [][]Finding{{past, listed}, {listed, past}} {
		Equal(t, "its cause", groupsOf(findings)[0].Cause, listed.Cause)
	}
}
