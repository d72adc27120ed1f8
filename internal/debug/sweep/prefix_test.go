package sweep

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/internal/format/source"
)

func (w *world) connectFor(prefix cluster.Prefix) *wire.Client {
	config := Must(w.admin.Authority.IssueLimited("tenant", cluster.RoleReader|cluster.RoleSweeper, cluster.Limits{Prefix: prefix}, w.admin.Map))
	connection := wire.NewClient(cluster.NewView(config), wire.ClientOptions{Dial: w.network.Dial})
	w.t.Cleanup(func() { connection.Close() })
	return connection
}

func TestEachPrefixHasSweepersOfItsOwn(t *testing.T) {
	withWorld(t, func(w *world) {
		for i := range 20 {
			for _, prefix := range []string{"a/", "b/", "c/"} {
				w.split(fmt.Sprint(prefix, i))
			}
		}
		w.startOn(w.connectFor("a/"))
		w.startOn(w.connectFor("b/"))
		time.Sleep(time.Minute)
		for prefix, want := range map[cluster.Prefix][]int{"a/": {20, 1}, "b/1": {11, 1}, "c/": {0, 0}, "": {40, 0}} {
			summary := Must(Survey(w.t.Context(), w.connectFor(prefix), ""))
			Equal(w.t, "splits and sweepers of "+string(prefix), []int{len(summary.Splits), len(summary.Sweepers)}, want)
		}
		_, err := Survey(w.t.Context(), w.connectFor("a/"), "b/1")
		Equal(w.t, "another's list is denied", errors.Is(err, wire.ErrDenied), true)
		_, err = checkInMethod.Call(w.t.Context(), w.connectFor("a/").Peer("n0"), checkIn{Notices: []notice{{Room: "b/1"}}})
		Equal(w.t, "a notice of another's room is denied", errors.Is(err, wire.ErrDenied), true)
	})
}

func TestAFeedNamesNoRoomOutsideThePrefix(t *testing.T) {
	from, rooms := new(wire.Session), []string{"a/1", "b/1", "c/1"}
	from.Prefix = "b/"
	for next, want := range map[string]string{"": "", "a/2": "b/", "b/2": "b/2", "c/2": ""} {
		got := Must(guardChanges(from, changesRequest{}, func(changesRequest) (changes, error) {
			return changes{rooms, rooms, rooms, protocol.Cursor{Serial: 7, From: next}}, nil
		}))
		Equal(t, "a page that goes on at "+next, got, changes{rooms[1:2], rooms[1:2], rooms[1:2], protocol.Cursor{Serial: 7, From: want}})
	}
}

func TestSweepersOfOverlappingPrefixesEachListAndPost(t *testing.T) {
	withWorld(t, func(w *world) {
		w.split("a/1")
		w.webhook = "tenant"
		tenants, _, _ := w.startOn(w.connectFor("a/"))
		time.Sleep(promise)
		for prefix, want := range map[string]int{"": 0, "a": 0, "a/": 1, "a/1": 1} {
			Equal(t, "sweepers of "+prefix, len(Filter{Prefix: prefix}.Apply(w.survey()).Sweepers), want)
		}
		w.webhook = "on-call"
		w.startSweeper()
		time.Sleep(promise)
		w.wantSplits("a/1")
		Check(tenants.fileSplits(t.Context(), "a/1", visit.Swept{}, wholly))
		time.Sleep(time.Second)
		Equal(t, "splits once the tenant's sweeper sees none", len(w.survey().Splits), 1)
		w.wantPosted("a/1 a:1", "a/1 a:1")
	})
}

func TestAPrefixTakesOverTheLedgerThatAllShared(t *testing.T) {
	shared := protocol.Encode(storedLedger{Format: ledgerFormat, Entries: []entry{{Announced: true}}})
	l := ledger{room: "a/1", prefix: "a/", entries: map[Incident]*entry{}}
	Check(l.load(t.Context(), fakeMarks{w: &world{marks: map[string]source.Mark{"a/1/" + ledgerKey: {Version: 1, Value: shared}}}}))
	Equal(t, "entries", len(l.entries), 1)
}

func TestAWiderSweeperWithdrawsTheReportOfOneThatHasStopped(t *testing.T) {
	withWorld(t, func(w *world) {
		w.split("a/1")
		w.split("a/2")
		_, _, stop := w.startOn(w.connectFor("a/"))
		time.Sleep(promise)
		stop()
		w.change("a/1", func(r *counters) { r.splitsAt = nil })
		w.wantSplits("a/1", "a/2")
		w.startSweeper()
		time.Sleep(promise)
		w.wantSplits("a/2")
	})
}

func TestARestartWithANarrowerCredentialPostsNothingAgain(t *testing.T) {
	withWorld(t, func(w *world) {
		w.webhook = "on-call"
		w.split("a/1")
		_, _, stop := w.startStoppable()
		time.Sleep(promise)
		stop()
		w.startOn(w.connectFor("a/"))
		time.Sleep(promise)
		w.wantPosted("a/1 a:1")
	})
}

func TestAWebhookGetsEachSplitOnceWhateverPrefixItsSweeperHas(t *testing.T) {
	withWorld(t, func(w *world) {
		w.webhook = "on-call"
		var want []string
		for i, prefix := range []cluster.Prefix{"a/", "", "a", "a/1", "a", ""} {
			w.split("a/1")
			_, _, stop := w.startOn(w.connectFor(prefix))
			time.Sleep(promise)
			stop()
			want = append(want, fmt.Sprint("a/1 a:", i+1))
			w.wantPosted(want...)
		}
	})
}

func TestWebhooksDifferByAllThatMayRouteAPost(t *testing.T) {
	digest := func(tenant, key string, urls ...string) string {
		return Must(Webhook(urls, http.Header{"Tenant": {tenant}}, Must(Template([]byte(key))))).digest
	}
	one := digest("a", "1", "http://a", "http://b")
	Equal(t, "with its URLs in another order", digest("a", "1", "http://b", "http://a"), one)
	others := []string{digest("b", "1", "http://a", "http://b"), digest("a", "2", "http://a", "http://b"), digest("a", "1", "http://a", "http://u:p@b")}
	Equal(t, "another's is the same", slices.Contains(others, one), false)
}

func TestAPrefixMakesNoSplitNewWithoutAWebhook(t *testing.T) {
	withWorld(t, func(w *world) {
		w.split("a/1")
		_, _, stop := w.startStoppable()
		time.Sleep(promise)
		stop()
		narrower, _, _ := w.startOn(w.connectFor("a/"))
		time.Sleep(promise)
		Equal(t, "listed and new splits", fmt.Sprint(narrower.Status().Splits, narrower.Status().NewSplits), "1 0")
	})
}
