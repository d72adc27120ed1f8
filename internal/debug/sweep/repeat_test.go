package sweep

import (
	"context"
	"encoding/json"
	"io"
	"sync"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/debug/visit"
)

// alertmanager keeps alerts by their labels, and only in memory, as the real one does.
type alertmanager struct {
	mu      sync.Mutex
	endsAt  map[string]time.Time // of the splits' alerts
	missing map[string]time.Time // the same of those that stand in for them, by reason
	limit   int                  // of the splits' alerts that fire, unless it is zero
	started time.Time
	fault   Receiver // what it does first
}

func (w *world) addAlertmanager() *alertmanager {
	a := &alertmanager{endsAt: map[string]time.Time{}}
	w.alertmanagers = append(w.alertmanagers, a.receive)
	return a
}

func (a *alertmanager) receive(ctx context.Context, post []Finding) error {
	a.mu.Lock()
	fault := a.fault
	a.mu.Unlock()
	if fault != nil {
		if err := fault(ctx, post); err != nil {
			return err
		}
	}
	var alerts []struct {
		Labels json.RawMessage
		EndsAt time.Time
	}
	Check(json.Unmarshal(Must(json.Marshal(Must(alertmanagerBody(post, Pointers{})))), &alerts))
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, alert := range alerts {
		a.endsAt[string(alert.Labels)] = alert.EndsAt
	}
	return nil
}

func (a *alertmanager) restart(fault Receiver) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.endsAt, a.missing, a.fault, a.started = map[string]time.Time{}, map[string]time.Time{}, fault, time.Now()
}

func (a *alertmanager) want(t *testing.T, when string, firing, resolved int) {
	t.Helper()
	a.mu.Lock()
	defer a.mu.Unlock()
	fires := map[bool]int{}
	for _, end := range a.endsAt {
		fires[end.After(time.Now())]++
	}
	Equal(t, "alerts firing and resolved "+when, [2]int{fires[true], fires[false]}, [2]int{firing, resolved})
}

// list has the room "r" list one split.
func (w *world) list(healed report.Healing) {
	split := &report.Culprit{Kind: report.Misapplied, ID: &history.ID{Origin: "x", Seq: 1}, Replica: "b", Healed: healed}
	w.change("r", func(r *counters) { r.found.Splits = []*report.Culprit{split} })
}

// wantRepeated lets time pass, and checks what an instance that restarts then is told.
func (a *alertmanager) wantRepeated(t *testing.T, after time.Duration, when string, firing, resolved int) {
	t.Helper()
	time.Sleep(after)
	a.restart(nil)
	time.Sleep(repeatEvery + time.Second)
	a.want(t, when, firing, resolved)
}

func TestAnAlertFiresWhileItsSplitLastsAndIsRepeatedForFiveMinutesMore(t *testing.T) {
	withWorld(t, func(w *world) {
		a := w.addAlertmanager()
		w.startSweeper()
		w.list(report.Unhealed)
		a.wantRepeated(t, time.Minute, "at first", 1, 0)
		a.wantRepeated(t, alertLease+2*resolvedFor, "past its first lease", 1, 0)
		w.list(report.HealingUnknown)
		a.wantRepeated(t, promise, "while nothing proves a healing", 1, 0)
		w.list(report.Healed)
		a.wantRepeated(t, promise, "once it has healed", 0, 1)
		a.wantRepeated(t, 2*time.Minute, "a little later", 0, 1)
		a.wantRepeated(t, 3*time.Minute, "in the end", 0, 0)
		w.list(report.Unhealed)
		a.wantRepeated(t, promise, "when its damage is back", 1, 0)
	})
}

func TestAnAlertOutlivesItsRecordsWhileTheRoomDiffers(t *testing.T) {
	withWorld(t, func(w *world) {
		a := w.addAlertmanager()
		_, crash := w.startSweeper()
		w.list(report.Unhealed)
		time.Sleep(promise)
		w.change("r", func(r *counters) { r.found.Listing = verdict.Listing{Unexplained: "a and b differ"} })
		a.wantRepeated(t, 2*resolvedFor, "after expiry", 1, 0)
		crash()
		w.startSweeper()
		a.wantRepeated(t, 2*resolvedFor, "after a takeover", 1, 0)
		w.change("r", func(r *counters) { r.found.Listing = verdict.Listing{} })
		a.wantRepeated(t, promise, "once the replicas are equal", 0, 1)
	})
}

func TestASplitThatHealedBeforeItsPostPagesBriefly(t *testing.T) {
	withWorld(t, func(w *world) {
		a := w.addAlertmanager()
		w.startSweeper()
		w.list(report.Healed)
		a.wantRepeated(t, leastAlertFor-2*time.Minute, "at first", 1, 0)
		a.wantRepeated(t, 3*time.Minute, "after its time", 0, 1)
	})
}

func TestTheNextSweeperResolvesWhatHealedWhileNoneRan(t *testing.T) {
	withWorld(t, func(w *world) {
		a := w.addAlertmanager()
		_, crash := w.startSweeper()
		w.list(report.Unhealed)
		time.Sleep(promise)
		crash()
		w.list(report.Healed)
		time.Sleep(alertLease / 2)
		a.want(t, "in the outage", 1, 0)
		w.startSweeper()
		time.Sleep(promise + repeatEvery)
		a.want(t, "after it", 0, 1)
	})
}

func TestTheNextSweeperRepeatsAnAlertAsItWasPosted(t *testing.T) {
	for _, crashes := range []bool{false, true} {
		withWorld(t, func(w *world) {
			a := w.addAlertmanager()
			_, crash, stop := w.startStoppable()
			event := &history.ID{Origin: "x", Seq: 1}
			for _, restated := range []*report.Culprit{{Kind: report.Disputed, ID: event}, {Kind: report.Misapplied, ID: event, Replica: "b"}} {
				w.change("r", func(r *counters) { r.found.Splits = []*report.Culprit{restated} })
				time.Sleep(5 * time.Minute)
			}
			a.want(t, "once it is restated", 1, 0)
			if crashes {
				crash()
			}
			w.startSweeper()
			time.Sleep(promise)
			stop()
			time.Sleep(promise + repeatEvery)
			a.want(t, "after the handover", 1, 0)
			a.restart(nil)
			time.Sleep(repeatEvery + time.Second)
			a.want(t, "after a restart", 1, 0)
			w.list(report.Healed)
			time.Sleep(promise + repeatEvery)
			a.want(t, "once it has healed", 0, 1)
		})
	}
}

func TestAnAlertmanagerThatHangsHoldsUpNoOtherAndCatchesUp(t *testing.T) {
	withWorld(t, func(w *world) {
		hung, sound := w.addAlertmanager(), w.addAlertmanager()
		hung.restart(func(ctx context.Context, _ []Finding) error { <-ctx.Done(); return ctx.Err() })
		s, _ := w.startSweeper()
		time.Sleep(promise)
		for _, name := range roomNames(300) {
			w.split(name)
		}
		time.Sleep(callTimeout / 2)
		sound.want(t, "at once", 300, 0)
		Equal(t, "unposted", s.Status().Unposted, 0)
		sound.restart(nil)
		time.Sleep(repeatEvery)
		sound.want(t, "after a restart", 300, 0)
		Equal(t, "failures are counted", s.Status().WebhookFailures > 0, true)

		hung.restart(func(_ context.Context, post []Finding) error {
			return map[bool]error{true: errTooLarge}[len(post) > 50]
		})
		time.Sleep(repeatEvery + callTimeout)
		hung.want(t, "once it is back, behind a proxy that takes only small posts", 300, 0)
	})
}

func TestAnAlertFiresHoweverLongNobodyTookIt(t *testing.T) {
	withWorld(t, func(w *world) {
		a := w.addAlertmanager()
		a.restart(func(context.Context, []Finding) error { return io.EOF })
		w.startSweeper()
		w.split("r")
		time.Sleep(alertLease + 2*resolvedFor)
		a.restart(nil)
		time.Sleep(alertLease - time.Minute)
		a.want(t, "at last", 1, 0)
	})
}

// One Alertmanager can be asked what fires, and the other can't. One of two splits heals during the outage.
func TestASweeperRepeatsOnlyWhatItKnowsToHold(t *testing.T) {
	withWorld(t, func(w *world) {
		askable, mute := w.addAskable(), w.addAlertmanager()
		w.hooks = append(w.hooks, nil)
		w.startSweeper()
		w.split("lasts")
		w.list(report.Unhealed)
		time.Sleep(2 * leastAlertFor)
		for _, stop := range w.stop {
			stop()
		}
		time.Sleep(alertLease / 2)
		mute.want(t, "by their leases", 2, 0)
		askable.wantRepeated(t, 0, "where nobody else can have resolved them", 2, 0)
		mute.wantRepeated(t, 0, "while another sweeper may have the rooms", 0, 0)
		w.list(report.Healed)
		for i := range w.stop {
			w.startNode(i)
		}
		time.Sleep(promise + repeatEvery)
		mute.want(t, "once the nodes answer", 1, 1)
		askable.want(t, "once the nodes answer", 1, 1)
	})
}

func TestALastingSplitThatWasPostedInAnotherFormBecomesAnAlert(t *testing.T) {
	withWorld(t, func(w *world) {
		_, crash := w.startSweeper()
		w.split("lasts")
		w.list(report.Healed)
		time.Sleep(promise)
		crash()
		a := w.addAlertmanager()
		w.startSweeper()
		a.wantRepeated(t, promise, "after the move", 1, 0)
	})
}

func TestASplitThatHealsJustAfterItsPostStillPages(t *testing.T) {
	withWorld(t, func(w *world) {
		a := w.addAlertmanager()
		_, crash := w.startSweeper()
		w.list(report.Unhealed)
		time.Sleep(promise)
		crash()
		w.list(report.Healed)
		w.startSweeper()
		a.wantRepeated(t, 8*time.Minute, "past any usual wait of its group", 1, 0)
		a.wantRepeated(t, 2*time.Minute, "after its time", 0, 1)
	})
}

func TestOnlyNewDamageFiresAResolvedAlertAgain(t *testing.T) {
	withWorld(t, func(w *world) {
		a := w.addAlertmanager()
		w.startSweeper()
		w.list(report.Unhealed)
		time.Sleep(time.Hour)
		w.list(report.Healed)
		time.Sleep(promise)
		w.list(report.HealingUnknown)
		a.wantRepeated(t, promise, "while nothing is proved", 0, 1)
		w.list(report.Unhealed)
		a.wantRepeated(t, promise, "when its damage is back", 1, 0)
	})
}

func TestTheNextSweeperSendsTheEndOfAWithdrawnAlert(t *testing.T) {
	withWorld(t, func(w *world) {
		a := w.addAlertmanager()
		_, _, stop := w.startStoppable()
		w.list(report.Unhealed)
		time.Sleep(2*leastAlertFor + time.Second)
		w.change("r", func(r *counters) { r.found.Splits, r.found.Withdrawn = nil, r.found.Splits })
		time.Sleep(repeatEvery / 2)
		stop()
		a.want(t, "before its next repeat", 1, 0)
		w.startSweeper()
		time.Sleep(2 * repeatEvery)
		a.want(t, "after the restart", 0, 1)
	})
}

func TestTheNextSweeperSendsTheEndOfAnAlertWhoseRoomListsNothing(t *testing.T) {
	withWorld(t, func(w *world) {
		a := w.addAlertmanager()
		_, _, stop := w.startStoppable()
		w.list(report.Unhealed)
		time.Sleep(2*leastAlertFor + time.Second)
		w.change("r", func(r *counters) { r.found.Splits = nil })
		time.Sleep(repeatEvery / 2)
		stop()
		a.want(t, "before its next repeat", 1, 0)
		w.startSweeper()
		time.Sleep(2 * repeatEvery)
		a.want(t, "after the restart", 0, 1)
	})
}

func TestASplitThatLeavesTheListUnpostedIsPostedUnlessWithdrawn(t *testing.T) {
	for posts := range 2 {
		withWorld(t, func(w *world) {
			a := w.addAlertmanager()
			a.restart(func(context.Context, []Finding) error { return io.EOF })
			_, crash := w.startSweeper()
			w.list(report.Unhealed)
			time.Sleep(promise)
			split := w.room("r").found.Splits
			for _, listing := range []verdict.Listing{{Unsettled: split, Unexplained: "it may last"}, {Withdrawn: split}}[:2-posts] {
				w.change("r", func(r *counters) { r.found.Listing = listing })
				time.Sleep(promise)
			}
			crash()
			w.startSweeper()
			a.restart(nil)
			time.Sleep(2 * leastAlertFor)
			a.want(t, "once the webhook works", posts, 0)
		})
	}
}

// That is what a sweeper finds which has to make a room's marks anew.
func TestAnAlertOutlastsAListingThatIsPutOff(t *testing.T) {
	for _, putOff := range []func(*visit.Swept){
		func(s *visit.Swept) { s.Due = time.Now().Add(time.Hour) },
		func(s *visit.Swept) { s.Overdue = time.Now() },
	} {
		withWorld(t, func(w *world) {
			a := w.addAlertmanager()
			w.startSweeper()
			w.list(report.Unhealed)
			time.Sleep(2 * leastAlertFor)
			w.change("r", func(r *counters) {
				r.found.Listing = verdict.Listing{}
				putOff(&r.found)
			})
			time.Sleep(promise + repeatEvery)
			a.want(t, "while the split may yet be listed", 1, 0)
			w.change("r", func(r *counters) { r.found = visit.Swept{} })
			time.Sleep(promise + repeatEvery)
			a.want(t, "once it isn't", 0, 1)
		})
	}
}

func TestASplitThatIsSettledUnpostedIsPostedAfterARestart(t *testing.T) {
	withWorld(t, func(w *world) {
		a := w.addAlertmanager()
		a.restart(func(context.Context, []Finding) error { return io.EOF })
		_, crash := w.startSweeper()
		w.list(report.Unhealed)
		time.Sleep(promise)
		w.change("r", func(r *counters) { r.found.Listing = verdict.Listing{Settled: true} })
		time.Sleep(promise)
		crash()
		w.startSweeper()
		a.restart(nil)
		time.Sleep(promise)
		a.want(t, "once the webhook works", 1, 0)
	})
}

func TestLaterHolesKeepNoEndedAlertFiring(t *testing.T) {
	withWorld(t, func(w *world) {
		a := w.addAlertmanager()
		w.startSweeper()
		w.list(report.Unhealed)
		for _, next := range []visit.Swept{{Listing: verdict.Listing{Unexplained: "it has expired"}}, {Due: time.Now().Add(2 * time.Hour)}} {
			time.Sleep(leastAlertFor)
			w.change("r", func(r *counters) { r.found = next })
		}
		time.Sleep(promise + repeatEvery)
		a.want(t, "once the room no longer differs", 0, 1)
	})
}
