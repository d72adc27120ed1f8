package node_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/render"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/recorder"
)

// unlistedRefusal asks about a running room with no list of members, beside a silent recorder. Each replica has an event of each origin.
func (r *rig) unlistedRefusal(givesChecks bool, origins ...string) (_ *report.Report, missing string) {
	r.freeze()
	time.Sleep(20 * time.Second)
	rec := r.recorder("home")
	for _, replica := range []string{"a", "b"} {
		log, state := Must(rec.Log("r", replica)), &recorder.State{Values: map[string][]byte{}}
		for _, origin := range origins {
			id, one := history.ID{Origin: origin, Seq: 1}, counterAt(0, 1).Values["k"]
			Check(log.Append(&recorder.Event{
				ID: id, Payload: fmt.Appendf(nil, `{"op":"add","key":%q,"n":1}`, origin), Changes: []history.Change{{Key: origin, After: one}},
			}))
			state.Values[origin] = one
		}
		if givesChecks {
			Check(log.Watch(time.Hour, func(_ context.Context, report recorder.Report) { _ = report(uint64(len(origins)), state) }))
		}
	}
	r.flush(rec)
	time.Sleep(10 * time.Second) // after which a host checks again
	answer := r.reportOf(r.reader)
	Equal(r.T, "the reason", answer.Reason, source.Unflushed)
	for _, m := range answer.Missing {
		missing += fmt.Sprintf("%s:%d ", m.Replica, m.From)
	}
	return answer, strings.TrimSpace(missing)
}

func TestARefusalForAReplicaThatMayHaveJoinedNamesWhatIsKnownToBeMissing(t *testing.T) {
	for name, test := range map[string]struct {
		givesChecks bool
		origins     []string
		missing     string
	}{
		"an origin has no log":         {true, []string{"a", "b", "c"}, "c:1"},
		"the replicas may have moved":  {false, []string{"u"}, "a:2 b:2"},
		"both":                         {false, []string{"a", "c"}, "a:3 b:3 c:1"},
		"the origins are no replicas'": {true, []string{"u", "v"}, ":1"},
	} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, 3, func(r *rig) {
				answer, missing := r.unlistedRefusal(test.givesChecks, test.origins...)
				Equal(r.T, "the ranges", missing, test.missing)
				Equal(r.T, "it says whose log may be missing", strings.Contains(answer.Detail, "another may have joined since"), true)
				Equal(r.T, "the known replicas are offered", len(answer.Others), 2)
				Equal(r.T, "they agree", r.reportOf(r.reader, "a", "b").Outcome == report.Agree, test.givesChecks)
			})
		})
	}
}

func TestARefusalForAReplicaThatNothingNamesHasARange(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		_, missing := r.unlistedRefusal(true, "u")
		Equal(r.T, "it has one", missing != "", true)
	})
}

func TestARefusalForAStrangersSilenceSaysOnlyThatRecordsMayBeMissing(t *testing.T) {
	for want, givesChecks := range map[string]bool{"2 ranges may be missing": false, "another replica may have joined": true} {
		withCluster(t, 3, func(r *rig) {
			answer, _ := r.unlistedRefusal(givesChecks, "u")
			var printed strings.Builder
			Check((&render.Verdict{Report: answer}).Text(&printed))
			text := printed.String()
			Equal(r.T, "it says so: "+text, strings.Contains(text, "no verdict: "+want), true)
			Equal(r.T, "it says that a replica lacks some: "+text, strings.Contains(text, " lacks "), false)
		})
	}
}

func TestARoomThatIsBeingLoadedGetsTimeToListItsMembers(t *testing.T) {
	for want, lists := range map[string]bool{"agree ": true, "refused unflushed": false} {
		withCluster(t, 3, func(r *rig) {
			r.freeze()
			time.Sleep(20 * time.Second)
			rec := r.recorder("home")
			for _, replica := range []string{"a", "b"} {
				log := Must(rec.Log("r", replica))
				addOne(log, 1, 1)
				Check(log.Watch(time.Hour, func(_ context.Context, report recorder.Report) { _ = report(1, counterAt(0, 1)) }))
			}
			r.flush(rec)
			if lists {
				defer time.AfterFunc(3*time.Second, func() { Must(rec.Log("r", "b", "a", "b")) }).Stop()
			}
			Equal(r.T, "the answer", r.answer(r.reader), want)
		})
	}
}
