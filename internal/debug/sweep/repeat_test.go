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
	"example.com/splitpoint/internal/debug/verdict"
)

// alertmanager keeps alerts by their labels, and only in memory, as the real one does.
type alertmanager struct {
	mu     sync.Mutex
	endsAt map[string]time.Time
	fault  Receiver // what it does first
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
	Check(json.Unmarshal(Must(json.Marshal(Must(alertmanagerBody(post)))), &alerts))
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
	a.endsAt, a.fault = map[string]time.Time{}, fault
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

func TestAnAlertIsRepeatedUntilFiveMinutesAfterItResolves(t *testing.T) {
	withWorld(t, func(w *world) {
		a := w.addAlertmanager()
		w.startSweeper()
		w.split("r")
		began := time.Now()
		for _, step := range []struct{ minute, firing, resolved int }{{1, 1, 0}, {58, 1, 0}, {63, 0, 1}, {66, 0, 0}} {
			time.Sleep(time.Until(began.Add(time.Duration(step.minute) * time.Minute)))
			a.restart(nil)
			time.Sleep(repeatEvery + time.Second)
			a.want(t, "after "+time.Since(began).String(), step.firing, step.resolved)
			w.change("r", func(r *counters) { r.splitsAt = nil }) // the alert outlives the split's records
		}
	})
}

func TestTheNextSweeperRepeatsAnAlertAsItWasPosted(t *testing.T) {
	for _, crashes := range []bool{false, true} {
		withWorld(t, func(w *world) {
			a := w.addAlertmanager()
			_, crash, stop := w.startStoppable()
			event := &history.ID{Origin: "x", Seq: 1}
			for _, restated := range []*verdict.Culprit{{Kind: verdict.Disputed, ID: event}, {Kind: verdict.Misapplied, ID: event, Replica: "b"}} {
				w.change("r", func(r *counters) { r.found.Splits = []*verdict.Culprit{restated} })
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
			time.Sleep(50 * time.Minute)
			a.want(t, "an hour after the first post", 0, 1)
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

func TestAnAlertFiresForAnHourHoweverLongNobodyTookIt(t *testing.T) {
	withWorld(t, func(w *world) {
		a := w.addAlertmanager()
		a.restart(func(context.Context, []Finding) error { return io.EOF })
		w.startSweeper()
		w.split("r")
		time.Sleep(alertFor + 2*resolvedFor)
		a.restart(nil)
		time.Sleep(alertFor - time.Minute)
		a.want(t, "at last", 1, 0)
	})
}

func TestRepeatsNeedNoNode(t *testing.T) {
	withWorld(t, func(w *world) {
		a := w.addAlertmanager()
		w.startSweeper()
		w.split("r")
		time.Sleep(promise)
		for _, stop := range w.stop {
			stop()
		}
		time.Sleep(promise)
		a.restart(nil)
		time.Sleep(repeatEvery + time.Second)
		a.want(t, "in the outage", 1, 0)
	})
}
