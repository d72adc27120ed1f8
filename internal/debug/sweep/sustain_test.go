package sweep

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/internal/format/source"
)

// addAskable adds an Alertmanager that is reached by its API.
func (w *world) addAskable() *alertmanager {
	a := &alertmanager{endsAt: map[string]time.Time{}, missing: map[string]time.Time{}, started: time.Now().Add(-time.Hour)}
	h := &hook{client: &http.Client{Transport: a}, target: Must(url.Parse("http://am/api/v2/alerts")), form: Forms["alertmanager"]}
	w.alertmanagers, w.hooks = append(w.alertmanagers, h.receive), append(w.hooks, h)
	return a
}

func (a *alertmanager) RoundTrip(r *http.Request) (*http.Response, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	answer, alerts := httptest.NewRecorder(), []alert{}
	switch r.Method + " " + r.URL.Path {
	case "POST /api/v2/alerts":
		Check(json.NewDecoder(r.Body).Decode(&alerts))
		for _, posted := range alerts {
			labels := string(Must(json.Marshal(posted.Labels)))
			if posted.Labels["alertname"] == shortfallName {
				a.missing[posted.Labels["reason"]] = posted.EndsAt
				continue
			}
			if isNew := !a.endsAt[labels].After(time.Now()); isNew && a.limit > 0 && len(stillFiring(a.endsAt)) >= a.limit {
				continue
			}
			if posted.EndsAt.After(time.Now()) { // the real one shortens no lease
				posted.EndsAt = later(posted.EndsAt, a.endsAt[labels])
			}
			a.endsAt[labels] = posted.EndsAt
		}
	case "GET /api/v2/alerts":
		for labels, end := range a.endsAt {
			if held := (alert{EndsAt: end}); end.After(time.Now()) {
				Check(json.Unmarshal([]byte(labels), &held.Labels))
				alerts = append(alerts, held)
			}
		}
		Check(json.NewEncoder(answer).Encode(alerts))
	case "GET /api/v2/status":
		Check(json.NewEncoder(answer).Encode(map[string]any{"uptime": a.started}))
	}
	return answer.Result(), nil
}

func TestAlertsFireThroughALongOutageOfTheNodes(t *testing.T) {
	for down := 2; down <= 3; down++ {
		withWorld(t, func(w *world) {
			a := w.addAskable()
			_, crash := w.startSweeper()
			w.split("lasts")
			w.list(report.Healed)
			time.Sleep(promise)
			for _, stop := range w.stop[:down] {
				stop()
			}
			time.Sleep(2 * rosterTTL)
			a.restart(nil)
			time.Sleep(2 * repeatEvery)
			a.want(t, "after a restart at the outage's start", 2, 0)
			time.Sleep(alertLease + time.Minute)
			a.want(t, "past a lease", 1, 1)
			a.wantRepeated(t, 0, "after a later restart", 1, 0)
			crash()
			w.startSweeper()
			time.Sleep(alertLease + time.Minute)
			a.want(t, "under a sweeper that has never had the room", 1, 0)
		})
	}
}

func TestACutOffSweeperLeavesResolvedWhatAnotherHasResolved(t *testing.T) {
	withWorld(t, func(w *world) {
		a, way := w.addAskable(), new(link)
		w.startOn(way.connect(w))
		w.list(report.Unhealed)
		time.Sleep(2 * leastAlertFor)
		way.cutFrom(w.admin.Map.Nodes...)
		w.startSweeper()
		w.list(report.Healed)
		time.Sleep(promise + repeatEvery)
		for range 2 * resolvedFor / time.Second {
			time.Sleep(time.Second)
			a.want(t, "once it has healed", 0, 1)
		}
		a.wantRepeated(t, 0, "after a restart", 0, 0)
	})
}

func TestAnAlertThatHealedBeforeAnOutageResolvesInIt(t *testing.T) {
	withWorld(t, func(w *world) {
		a := w.addAskable()
		w.startSweeper()
		for _, healing := range []report.Healing{report.Unhealed, report.Healed} {
			w.list(healing)
			time.Sleep(promise)
		}
		for _, stop := range w.stop {
			stop()
		}
		time.Sleep(leastAlertFor)
		a.want(t, "after its least time", 0, 1)
	})
}

func TestTwoSweepersKeepTheirAlertsThroughAnOutage(t *testing.T) {
	withWorld(t, func(w *world) {
		a := w.addAskable()
		w.startSweeper()
		w.startSweeper()
		for _, room := range strings.Split("abcdefgh", "") {
			w.split(room)
		}
		time.Sleep(promise)
		for _, stop := range w.stop {
			stop()
			time.Sleep(rosterTTL / 3)
		}
		time.Sleep(2 * rosterTTL)
		a.restart(nil)
		time.Sleep(2 * repeatEvery)
		a.want(t, "after its restart", 8, 0)
	})
}

func TestAlertsAreRepeatedWhileTheirRoomIsSweptAgain(t *testing.T) {
	withWorld(t, func(w *world) {
		a := w.addAskable()
		_, crash := w.startSweeper()
		w.list(report.Unhealed)
		time.Sleep(promise)
		crash()
		w.change("r", func(r *counters) { r.found, r.events = visit.Swept{}, 10_000*slice })
		w.startSweeper()
		a.wantRepeated(t, promise, "meanwhile", 1, 0)
	})
}

func TestANewSweeperKeepsUpTheAlertsOfRoomsThatItCannotRead(t *testing.T) {
	withNodes(t, 5, func(w *world) {
		a, m := w.addAskable(), w.admin.Map
		_, crash := w.startSweeper()
		w.list(report.Unhealed)
		time.Sleep(promise)
		crash()
		down := 0
		for i, node := range m.Nodes {
			if m.IsHome(cluster.PartitionOf("r"), node.Name) && down < 2 {
				w.stop[i]()
				down++
			}
		}
		w.change("r", func(r *counters) { r.found, r.failure = visit.Swept{}, source.ErrUnavailable })
		leases := func(to time.Duration) (were time.Duration) {
			a.mu.Lock()
			defer a.mu.Unlock()
			for labels, end := range a.endsAt {
				were, a.endsAt[labels] = time.Until(end), time.Now().Add(to)
			}
			return were
		}
		leases(alertLease / 2)
		w.startSweeper()
		time.Sleep(4 * repeatEvery)
		Equal(t, "the lease is renewed", leases(0) > neglectedLease, true)
	})
}
