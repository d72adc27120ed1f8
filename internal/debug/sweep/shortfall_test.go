package sweep

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/debug/report"
)

func stillFiring(endsAt map[string]time.Time) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(endsAt)), func(key string) bool { return !endsAt[key].After(time.Now()) })
}

// wantMissing checks the reasons for which it has been told that it lacks alerts.
func (a *alertmanager) wantMissing(t *testing.T, when, reasons string) {
	t.Helper()
	a.mu.Lock()
	defer a.mu.Unlock()
	Equal(t, "why alerts are missing "+when, strings.Join(stillFiring(a.missing), " "), reasons)
}

func TestOneAlertStandsInForThoseLostWhenBothSidesRestartInAnOutage(t *testing.T) {
	for _, c := range []struct{ nodes, homesDown int }{{3, 3}, {3, 2}, {9, 2}, {9, 3}} {
		withNodes(t, c.nodes, func(w *world) {
			t, a := w.t, w.addAskable()
			_, crash := w.startSweeper()
			w.split("lasts")
			time.Sleep(promise)
			var down []int
			for i, node := range w.admin.Map.Nodes {
				if w.admin.Map.IsHome(cluster.PartitionOf("lasts"), node.Name) && len(down) < c.homesDown {
					w.stop[i]()
					down = append(down, i)
				}
			}
			w.setDown(true)
			crash()
			time.Sleep(2 * rosterTTL)
			a.restart(nil)
			w.startSweeper()
			for _, wait := range []time.Duration{2*rosterTTL + 2*repeatEvery, 2 * shortfallLease} {
				time.Sleep(wait)
				a.wantMissing(t, fmt.Sprintf("with %+v", c), "outage")
			}

			w.setDown(false)
			for _, i := range down {
				w.startNode(i)
			}
			time.Sleep(promise + repeatEvery)
			a.want(t, "once the nodes are back", 1, 0)
			time.Sleep(shortfallLease)
			a.wantMissing(t, "in the end", "")
		})
	}
}

// setDown has every visit fail, as those to a room with too few homes do.
func (w *world) setDown(down bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.down, w.ledgersDown = down, down
}

func TestAnOutagePagesForMissingAlertsOnlyOnceNobodyHasThem(t *testing.T) {
	withWorld(t, func(w *world) {
		t, a := w.t, w.addAskable()
		w.startSweeper()
		_, crash := w.startSweeper()
		for _, room := range roomNames(8) {
			w.split(room)
		}
		time.Sleep(promise + repeatEvery)
		w.stop[0]()
		w.stop[1]()
		w.setDown(true)
		time.Sleep(2 * rosterTTL)
		a.restart(nil)
		time.Sleep(shortfallLease / 2)
		a.want(t, "while each sweeper brings back its own", 8, 0)
		a.wantMissing(t, "while each sweeper brings back its own", "")
		crash()
		time.Sleep(2 * rosterTTL)
		a.restart(nil)
		time.Sleep(3 * repeatEvery)
		a.wantMissing(t, "once one has died", "outage")
	})
}

func TestASweeperThatTakesOverInAnOutageTrustsAnAlertmanagerThatHasStayedUp(t *testing.T) {
	withWorld(t, func(w *world) {
		t, a := w.t, w.addAskable()
		w.startSweeper()
		_, crash := w.startSweeper()
		time.Sleep(promise + repeatEvery)
		w.stop[0]()
		w.stop[1]()
		crash()
		time.Sleep(shortfallLease)
		a.wantMissing(t, "with no restart", "")
	})
}

func TestAlertsThatAlertmanagerDropsPastItsLimitPage(t *testing.T) {
	withWorld(t, func(w *world) {
		t, a := w.t, w.addAskable()
		a.limit = 2
		w.startSweeper()
		w.list(report.Unhealed)
		w.split("second")
		for range 2 * leastAlertFor / time.Minute {
			time.Sleep(time.Minute)
			a.wantMissing(t, "at the limit", "")
		}
		w.split("third")
		time.Sleep(promise + 2*repeatEvery)
		a.want(t, "past it", 2, 0)
		a.wantMissing(t, "past it", "dropped")
		w.list(report.Healed)
		time.Sleep(promise + 2*repeatEvery + shortfallLease)
		a.want(t, "once one has resolved", 2, 1)
		a.wantMissing(t, "once one has resolved", "")
	})
}
