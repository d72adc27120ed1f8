package sweep

import (
	"encoding/json"
	"maps"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/expected"
	"example.com/splitpoint/internal/debug/report"
)

// An expectation covers what it names, and changes nothing else.

var mends = expected.Rule{Build: "mend", Path: "*", Until: marksCards.Until}

// recordAs writes a check or a restore of a replica's state under a label.
func (r *rollout) recordAs(on *cardReplica, label, kind string) {
	defer func(build string) { on.build = build }(on.build)
	on.build = label
	r.record(on, map[string]any{kind: map[string]any{"cut": r.cut, "state": on.state}})
}

// mend has some replicas load the first one's state, with more on one card.
func (r *rollout) mend(replicas ...*cardReplica) {
	mended := maps.Clone(replicas[0].state)
	mended["cards0"] = changeCard(mended["cards0"], "mended", 5, false)
	for _, on := range replicas {
		on.state = maps.Clone(mended)
		r.recordAs(on, mends.Build, "restore")
	}
}

func TestAnExpectedMendHidesNoFaultOfAReplicaThatMissedIt(t *testing.T) {
	onSteppedClock(t, func(t *testing.T) {
		r := newRollout(1, 3, 1)
		r.write(3, nil)
		r.mend(r.live[:2]...)
		r.write(1, nil)
		wrong := r.write(3, r.live[2])
		w := newWatcher(r, "v1", mends)
		w.sweep(t)
		Equal(t, "pages", w.paged(), wrong)
	})
}

func TestAnExpectedMendHidesNoLaterDrift(t *testing.T) {
	for _, drifts := range []bool{false, true} {
		onSteppedClock(t, func(t *testing.T) {
			r := newRollout(1, 3, 1)
			r.write(3, nil)
			r.mend(r.live...)
			for _, isLater := range []bool{false, true} {
				if isLater && drifts {
					r.live[1].state["other"] = json.RawMessage("50")
				}
				for _, on := range r.live {
					r.recordAs(on, history.DefaultBuild, "check")
				}
			}
			w := newWatcher(r, "v1", mends)
			w.sweep(t)
			Equal(t, "it pages", len(w.last.Splits) > 0, drifts)
		})
	}
}

func TestAMendIsExpectedBesideAnExpectedSplit(t *testing.T) {
	onSteppedClock(t, func(t *testing.T) {
		r := newRollout(1, 2, 2)
		r.deploy(0, false)
		r.write(5, nil)
		r.deploy(1, false)
		r.write(1, nil)
		r.mend(r.live...)
		r.write(1, nil)
		w := newWatcher(r, "", marksCards, mends)
		w.sweep(t)
		Equal(t, "pages", w.paged(), "")
	})
}

func TestNoDriftOfAWholeStateIsExpected(t *testing.T) {
	onSteppedClock(t, func(t *testing.T) {
		r := &rollout{now: time.Unix(1e9, 0)}
		for name, found := range map[string]string{"a": "1", "b": "7"} {
			on := &cardReplica{name: name, build: "v1"}
			r.record(on, map[string]any{"restore": map[string]any{"cut": map[string]int{}, "whole": map[string]any{"hash": "1"}}})
			r.record(on, map[string]any{"check": map[string]any{"cut": map[string]int{}, "whole": map[string]any{"hash": found}}})
		}
		w := newWatcher(r, "v1", expected.Rule{Build: "v1", Path: "*", Until: marksCards.Until})
		w.sweep(t)
		Equal(t, "splits, and expected ones", [2]int{len(w.last.Splits), len(w.last.Expected)}, [2]int{1, 0})
	})
}

// faultBehindExpected returns a room whose marks list a fault in a key that differed as expected.
func faultBehindExpected(t *testing.T) *rollout {
	r := newRollout(1, 3, 1)
	r.deploy(0, false)
	r.write(5, nil)
	r.cut["p"]++
	for i, by := range []int{100, 1, 1} {
		r.apply(r.live[i], "p:6", []string{"q:5"}, cardEvent{"cards0", "gift"}, by)
	}
	w := newWatcher(r, "", marksCards)
	w.sweep(t)
	Equal(t, "pages", w.paged(), "p:6")
	Equal(t, "its healing", w.last.Splits[0].Healed, report.Unhealed)
	return r
}

func TestASplitStaysListedWhenTheExpectationBeforeItIsWithdrawn(t *testing.T) {
	onSteppedClock(t, func(t *testing.T) {
		r := faultBehindExpected(t)
		for range 2 {
			w := newWatcher(r, "")
			w.sweep(t)
			Equal(t, "the fault is listed", w.pages["p:6"], true)
			r.write(1, nil)
			time.Sleep(time.Minute)
		}
	})
}

func TestAFileWithNothingLeftInItKeepsNoRoomFromTheStream(t *testing.T) {
	Equal(t, "an empty one", new(file).isTroubled(), false)
	for name, f := range map[string]*file{"a laggard": {Report: Report{Behind: []Laggard{{}}}}, "an end to tell": {delisted: []Finding{{}}}, "a post": {unposted: []*posting{{}}}} {
		Equal(t, "one with "+name, f.isTroubled(), true)
	}
}
