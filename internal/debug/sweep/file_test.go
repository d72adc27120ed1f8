package sweep

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/internal/format/source"
)

func drift(replica string, at history.Pos) *report.Culprit {
	return &report.Culprit{Kind: report.Drift, Replica: replica, Between: &[2]history.Pos{0, at}}
}

func TestEachIncidentIsListedAndPostedOnce(t *testing.T) {
	withWorld(t, func(w *world) {
		_, crash := w.startSweeper()
		event := &history.ID{Origin: "x", Seq: 1}
		finds := func(culprits ...*report.Culprit) {
			w.change("r", func(r *counters) { r.found.Splits = culprits })
			time.Sleep(promise)
		}
		finds(&report.Culprit{Kind: report.Disputed, ID: event})
		found := w.survey().Splits[0].Found
		convicted := &report.Culprit{Kind: report.Misapplied, ID: event, Replica: "b"}
		finds(convicted, drift("b", 7))
		crash()
		w.startSweeper()
		finds(drift("b", 7))
		finds(convicted, drift("b", 7), drift("b", 90))
		w.wantSplits("r", "r", "r")
		w.wantPosted("r x:1", "r ", "r ")
		if oldest := w.survey().Splits[2]; oldest.Kind != report.Misapplied || !oldest.Found.Equal(found) {
			t.Errorf("the first incident is now %+v", oldest)
		}
	})
}

func TestAnEventThatSplitsARoomAgainIsPostedAgain(t *testing.T) {
	repeat := func(second int64, healed bool) *report.Culprit {
		return &report.Culprit{Kind: report.Duplicate, ID: &history.ID{Origin: "x", Seq: 1}, Replica: "b", Time: time.Unix(second, 0), Healed: report.HealedIf(healed)}
	}
	skip := func(replica string) *report.Culprit {
		c := repeat(1, false)
		c.Kind, c.Replica = report.Skipped, replica
		return c
	}
	for name, c := range map[string]struct {
		visits [][]*report.Culprit
		posts  int
	}{
		"after another's skip":                     {[][]*report.Culprit{{skip("a")}, {repeat(1, false)}}, 2},
		"after its own skip":                       {[][]*report.Culprit{{skip("b")}, {repeat(2, false)}}, 2},
		"on another replica":                       {[][]*report.Culprit{{skip("a")}, {skip("b")}}, 2},
		"beside the first":                         {[][]*report.Culprit{{repeat(1, false)}, {repeat(1, true), repeat(2, false)}, {repeat(2, false)}}, 2},
		"in the same second":                       {[][]*report.Culprit{{repeat(1, false)}, {repeat(1, true), repeat(1, false)}}, 2},
		"once the first has expired unhealed":      {[][]*report.Culprit{{repeat(1, false)}, nil, {repeat(2, false)}}, 2},
		"healed, once the first has left the list": {[][]*report.Culprit{{repeat(1, true)}, nil, {repeat(2, true)}}, 2},
		"not if it is listed again":                {[][]*report.Culprit{{repeat(1, false)}, nil, {repeat(1, false)}}, 1},
		"once the first has expired":               {[][]*report.Culprit{{repeat(1, false)}, {repeat(1, true)}, {repeat(2, false)}}, 2},
		"not if another record shows the first":    {[][]*report.Culprit{{repeat(1, false)}, {repeat(2, false)}, {repeat(2, true)}, {repeat(3, true)}}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			withWorld(t, func(w *world) {
				for _, found := range c.visits {
					_, _, stop := w.startStoppable()
					w.change("r", func(r *counters) { r.found.Splits = found })
					time.Sleep(promise)
					stop()
				}
				w.wantPosted(slices.Repeat([]string{"r x:1"}, c.posts)...)
			})
		})
	}
}

func TestAllThatOneRecordShowsToHaveDriftedIsOneIncident(t *testing.T) {
	withWorld(t, func(w *world) {
		w.startSweeper()
		healed, lasting := drift("b", 1), drift("b", 1)
		healed.Keys, healed.Healed, lasting.Keys = []string{"x"}, report.Healed, []string{"x", "y"}
		w.change("r", func(r *counters) { r.found.Splits = []*report.Culprit{healed, lasting} })
		time.Sleep(promise)
		w.wantSplits("r")
		w.wantPosted("r ")
		Equal(t, "healed", w.survey().Splits[0].Healed, report.Unhealed)
		Equal(t, "keys", w.survey().Splits[0].Keys, []string{"x", "y"})
	})
}

func TestASplitThatNewerOnesPushOutOfTheListIsStillPosted(t *testing.T) {
	t.Run("by its sweeper", func(t *testing.T) { testCrowdedOut(t, false) })
	t.Run("by the next", func(t *testing.T) { testCrowdedOut(t, true) })
}

func testCrowdedOut(t *testing.T, restart bool) {
	withWorld(t, func(w *world) {
		var up atomic.Bool
		w.hook = func([]Finding) error { return map[bool]error{false: io.EOF}[up.Load()] }
		_, crash := w.startSweeper()
		for _, positions := range [][2]history.Pos{{100, 100}, {1, 1}, {1, verdict.ListedSplits}, {2, verdict.ListedSplits + 1}} { // the first is withdrawn
			var found []*report.Culprit
			for pos := positions[0]; pos <= positions[1]; pos++ {
				found = append(found, drift("b", pos))
			}
			w.change("r", func(r *counters) { r.found.Splits = found })
			time.Sleep(promise)
		}
		if restart {
			crash()
			_, crash = w.startSweeper()
		}
		up.Store(true)
		time.Sleep(10 * promise)
		crash()
		w.startSweeper()
		time.Sleep(10 * promise)
		w.wantPosted(slices.Repeat([]string{"r "}, verdict.ListedSplits+1)...)
	})
}

func TestALedgerOfTheFirstFormat(t *testing.T) {
	withWorld(t, func(w *world) {
		for room, value := range map[string]string{
			"event": "01a764726f6f6d656576656e74646b696e646a6d69736170706c69656462696463613a31677265706c6963616162646b65797381616b65666f756e641903e869416e6e6f756e636564f5",
			"drift": "01a664726f6f6d656472696674646b696e64656472696674677265706c6963616162646b65797381616b65666f756e641903e869416e6e6f756e636564f5",
		} {
			w.marks[room+"/"+ledgerKey] = source.Mark{Key: ledgerKey, Version: 2, Value: Must(hex.DecodeString(value))}
		}
		w.split("event")
		w.split("event")
		w.change("drift", func(r *counters) { r.found.Splits = []*report.Culprit{drift("b", 7)} })
		w.startSweeper()
		time.Sleep(promise)
		w.wantPosted("event a:2")
		Equal(t, "found", w.survey().Splits[2].Found.Unix(), int64(1000))
	})
}

func TestHandoversRepeatNoPost(t *testing.T) {
	for _, groups := range []bool{false, true} {
		withWorld(t, func(w *world) {
			w.groups, w.hook = groups, func([]Finding) error { time.Sleep(time.Second); return nil }
			var want []string
			_, _, stop := w.startStoppable()
			for round := range 4 {
				for _, name := range roomNames(500) {
					w.split(name)
					want = append(want, fmt.Sprint(name, " a:", round+1))
				}
				time.Sleep(time.Duration(round) * 1100 * time.Millisecond)
				_, _, next := w.startStoppable()
				time.Sleep(time.Duration(3-round) * 1700 * time.Millisecond)
				stop()
				stop = next
			}
			time.Sleep(2 * time.Minute)
			w.wantPosted(want...)
		})
	}
}

func TestABadDeployIsPostedInSeconds(t *testing.T) {
	for groups, most := range map[bool]int{false: 6000, true: 4} {
		withWorld(t, func(w *world) {
			w.groups, w.hook = groups, func([]Finding) error { time.Sleep(100 * time.Millisecond); return nil }
			s, _ := w.startSweeper()
			var want []string
			for _, name := range roomNames(6000) {
				w.split(name)
				want = append(want, name+" a:1")
			}
			time.Sleep(20 * time.Second)
			if w.wantPosted(want...); len(w.posts) > most || s.Status().Unposted != 0 {
				t.Errorf("%d posts, and %+v", len(w.posts), s.Status())
			}
		})
	}
}

func TestAGroupThatIsTooLargeForItsReceiverIsPostedInParts(t *testing.T) {
	withWorld(t, func(w *world) {
		w.groups, w.hook = true, func(post []Finding) error { return map[bool]error{true: errTooLarge}[len(post) > 100] }
		w.startSweeper()
		var want []string
		for _, name := range roomNames(1000) {
			w.split(name)
			want = append(want, name+" a:1")
		}
		time.Sleep(2 * time.Minute)
		if w.wantPosted(want...); len(w.posts) > 25 {
			t.Errorf("%d posts", len(w.posts))
		}
		w.mu.Lock()
		w.posts = nil
		w.mu.Unlock()
		for _, name := range roomNames(90) {
			w.split("later " + name)
		}
		time.Sleep(promise)
		Equal(t, "posts of a later group", len(w.posts), 1)
	})
}

func TestRejectedPostsHoldUpNoOther(t *testing.T) {
	withWorld(t, func(w *world) {
		w.hook = func(post []Finding) error {
			if post[0].Room != "good" {
				return errors.New("400")
			}
			return nil
		}
		s, _ := w.startSweeper()
		for _, name := range roomNames(100) {
			w.split(name)
		}
		time.Sleep(10 * time.Minute)
		w.split("good")
		time.Sleep(3 * time.Second)
		w.wantPosted("good a:1")
		if status := s.Status(); status.Unposted != 100 || status.UnpostedFor < 9*time.Minute || status.WebhookFailures > 1300 {
			t.Errorf("got %+v", status)
		}
	})
}

func TestAnyNumberOfFindingsReachesARestartedNode(t *testing.T) {
	withWorld(t, func(w *world) {
		const count = 140_000 // a request's lists end at 131,072
		s, _ := w.startSweeper()
		time.Sleep(2 * time.Second)
		s.mu.Lock()
		for _, name := range roomNames(count) {
			f := s.open(name)
			f.Splits = []Finding{{Room: name}}
			s.publish(f)
		}
		s.mu.Unlock()
		for i, stop := range w.stop {
			stop()
			w.startNode(i)
		}
		time.Sleep(3 * time.Second)
		summary := w.survey()
		Equal(t, "splits", len(summary.Splits), count)
		Equal(t, "sweepers", len(summary.Sweepers), 1)
	})
}

func TestHungRoomsStopNoOtherAndShowInItsHealth(t *testing.T) {
	withWorld(t, func(w *world) {
		s, _ := w.startSweeper()
		hang := make(chan struct{})
		for _, name := range roomNames(1500) {
			w.change(name, func(r *counters) { r.trouble = func() { <-hang } })
		}
		time.Sleep(3 * hungAfter)
		w.split("other")
		time.Sleep(3 * time.Second)
		w.wantPosted("other a:1")
		if failing := w.survey().Failing; len(failing) != 1500 || s.Healthy() == nil {
			t.Errorf("%d rooms are listed as failing, and its health is %v", len(failing), s.Healthy())
		}
		close(hang)
		time.Sleep(3 * time.Second)
		if failing := w.survey().Failing; len(failing) != 0 || s.Healthy() != nil {
			t.Errorf("%d rooms are still listed as failing, and its health is %v", len(failing), s.Healthy())
		}
	})
}

func TestTroubleIsListedUntilASweeperMendsIt(t *testing.T) {
	withWorld(t, func(w *world) {
		s, crash := w.startSweeper()
		w.change("wrong", func(r *counters) { r.found.WrongReducer = true })
		w.split("wrong")
		time.Sleep(promise)
		if s.Healthy() == nil {
			t.Error("it is healthy with a wrong reducer")
		}
		w.change("panics", func(r *counters) { r.trouble = func() { panic("4111-1111") } })
		w.change("cut off", func(r *counters) { r.failure = source.ErrUnavailable })
		time.Sleep(promise)
		summary := w.survey()
		if len(summary.WrongReducer) != 1 || len(summary.Failing) != 1 || strings.Contains(summary.Failing[0].Error, "4111") || s.Status().Failing != 2 {
			t.Errorf("got %+v", summary)
		}
		w.wantSplits("wrong")

		crash()
		for _, name := range []string{"wrong", "panics"} {
			w.change(name, func(r *counters) { r.found, r.trouble, r.splitsAt = visit.Swept{}, nil, nil })
		}
		s, _ = w.startSweeper()
		time.Sleep(promise)
		if summary = w.survey(); len(summary.WrongReducer)+len(summary.Failing)+len(summary.Splits) > 0 || s.Healthy() != nil {
			t.Errorf("got %+v and %v", summary, s.Healthy())
		}
	})
}

func TestOnlyAReplicaThatStaysBehindIsListed(t *testing.T) {
	withWorld(t, func(w *world) {
		w.startSweeper()
		lags := func(room string, seq uint64, since time.Time) {
			w.change(room, func(r *counters) {
				r.found.Lagging = []report.Behind{{Replica: "b", First: history.ID{Origin: "a", Seq: seq}, Events: 1, Since: since}}
			})
		}
		lags("idle", 1, time.Now())
		lags("no clock", 1, time.Time{})
		for seq := range uint64(15) {
			lags("live", seq+1, time.Now())
			if time.Sleep(10 * time.Second); seq == 10 {
				Equal(t, "listed early", len(w.survey().Behind), 0)
			}
		}
		if behind := w.survey().Behind; len(behind) != 2 || behind[0].Room != "idle" || behind[1].Room != "no clock" {
			t.Errorf("got %+v", behind)
		}
		w.change("idle", func(r *counters) { r.found.Lagging = nil })
		time.Sleep(promise)
		Equal(t, "still listed", len(w.survey().Behind), 1)
	})
}

func TestASlowClockListsNoReplicaAsBehind(t *testing.T) {
	withWorld(t, func(w *world) {
		w.startSweeper()
		w.change("r", func(r *counters) {
			r.found.Lagging = []report.Behind{{Replica: "b", Since: time.Now().Add(-time.Hour)}}
		})
		time.Sleep(promise)
		Equal(t, "listed at first", len(w.survey().Behind), 0)
		time.Sleep(behindAfter)
		Equal(t, "listed in the end", len(w.survey().Behind), 1)
	})
}

func TestRecordsMoveSplitsInTimeWhereTheReducerFails(t *testing.T) {
	withWorld(t, func(w *world) {
		w.startSweeper()
		w.change("r", func(r *counters) { r.found.Unaided, r.failure = true, errors.New("it crashed") })
		w.list(report.Unhealed)
		time.Sleep(time.Hour)
		for _, healing := range []report.Healing{report.Healed, report.Unhealed, report.Healed} {
			w.list(healing)
			time.Sleep(promise / 2)
			Equal(t, "its healing", w.survey().Splits[0].Healed, healing)
		}
	})
}

func TestAListingThatIsPutOffCountsAsLag(t *testing.T) {
	withWorld(t, func(w *world) {
		s, _ := w.startSweeper()
		w.change("r", func(r *counters) { r.found.Again, r.found.Overdue = true, time.Now() })
		time.Sleep(2 * promise)
		Equal(t, "it lags", s.Status().Lag > promise, true)
	})
}

func TestAReplicaThatFallsEverFurtherBehindIsListed(t *testing.T) {
	withWorld(t, func(w *world) {
		w.startSweeper()
		for step := range uint64(100) {
			newest := 100 * (step + 6)
			for room, first := range map[string]uint64{"slow": 500 + step, "a minute late": newest - 550} {
				w.change(room, func(r *counters) {
					r.found.Lagging = []report.Behind{{Replica: "b", First: history.ID{Origin: string("ac"[step%2]), Seq: first}}}
					r.found.Lacked = map[string]uint64{"a": newest, "c": newest}
				})
			}
			time.Sleep(10 * time.Second)
			if behind := w.survey().Behind; step < 11 && len(behind) > 0 || step > 13 && (len(behind) != 1 || behind[0].Room != "slow") {
				t.Fatalf("step %d: got %+v", step, behind)
			}
		}
	})
}

func TestAGroupIsPostedWholeOnceItsReceiverStopsRefusingEverything(t *testing.T) {
	withWorld(t, func(w *world) {
		back := time.Now().Add(time.Minute)
		w.groups, w.hook = true, func([]Finding) error { return map[bool]error{true: errTooLarge}[time.Now().Before(back)] }
		w.startSweeper()
		var want []string
		for _, name := range roomNames(200) {
			w.split(name)
			want = append(want, name+" a:1")
		}
		time.Sleep(3 * time.Minute)
		if w.wantPosted(want...); len(w.posts) > 4 {
			t.Errorf("%d posts", len(w.posts))
		}
	})
}

func TestWithNoSweeperAListedKeyStillExpires(t *testing.T) {
	withWorld(t, func(w *world) {
		_, crash := w.startSweeper()
		w.change("r", func(r *counters) {
			r.found.Splits = []*report.Culprit{{Kind: report.Drift, Keys: []string{"secret"}}}
		})
		time.Sleep(promise)
		crash()
		time.Sleep(w.admin.Map.Retention - time.Hour)
		Equal(t, "keys within retention", len(w.survey().Splits[0].Keys), 1)
		time.Sleep(time.Hour)
		Equal(t, "keys past it", len(w.survey().Splits[0].Keys), 0)
	})
}

func TestARetriedPostSaysThatItsSplitHasHealed(t *testing.T) {
	withWorld(t, func(w *world) {
		var up atomic.Bool
		w.hook = func([]Finding) error { return map[bool]error{false: io.EOF}[up.Load()] }
		w.startSweeper()
		for _, healing := range []report.Healing{report.Unhealed, report.Healed} {
			w.list(healing)
			time.Sleep(promise)
		}
		up.Store(true)
		time.Sleep(2 * maxRetry)
		w.wantPosted("r x:1")
		Equal(t, "healed", w.posts[0][0].Healed, report.Healed)
	})
}

func TestSinceTheTimeInASplitsReportListsIt(t *testing.T) {
	listed := Summary{Splits: []Finding{{Time: time.Unix(100, 0)}}}
	Equal(t, "splits", len(Filter{Since: time.Unix(100, 5e8)}.Apply(listed).Splits), 1)
}

func TestASplitThatTheRecordsAloneNoLongerShowClaimsNothing(t *testing.T) {
	split := findingOf("r", &report.Culprit{Kind: report.Order, ID: &history.ID{Origin: "x", Seq: 1}, Keys: []string{"salary"}, Healed: report.Unhealed})
	left := followRecords([]Finding{split}, "r", verdict.Listing{})
	Equal(t, "its healing and keys", fmt.Sprint(left[0].Healed, left[0].Keys), fmt.Sprint(report.HealingUnknown, []string{}))
}

func TestAnInheritedFindingReachesARestartedNode(t *testing.T) {
	withWorld(t, func(w *world) {
		_, crash := w.startSweeper()
		w.split("r")
		time.Sleep(5 * time.Second)
		crash()
		w.startSweeper()
		time.Sleep(15 * time.Second)
		for i, stop := range w.stop {
			stop()
			w.startNode(i)
			time.Sleep(3 * time.Second)
		}
		w.wantSplits("r")
	})
}
