package faultsim

import (
	"context"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/format/source"
)

// staysOnASilentServer is a schedule in which a replica moves to a server that is cut off, and back. No race decides that.
const staysOnASilentServer = 1 << 40

var silentStay = kind{name: "stay on a silent server", automatic: true, strike: (*spell).stayOnASilentServer}

func newSilentStaySchedule() *schedule {
	stay := fault{kind: &silentStay, at: 3 * time.Second}
	return &schedule{
		seed: staysOnASilentServer, nodes: 3, retention: cluster.DefaultRetention, memory: 8 << 20,
		serverNames: []string{"s0", "s1", "s2"}, generatedRooms: 1, faults: []fault{stay},
	}
}

func (s *spell) stayOnASilentServer() {
	s.awaitSaved()
	first := s.targetServer()
	silent := s.elsewhere(first)
	visit := func() {
		for _, next := range []*server{silent, first} {
			s.locked(func() { s.target().move(next); s.room.advance(1) })
			time.Sleep(time.Second)
		}
	}
	visit() // so that the nodes know that server
	s.awaitSaved()
	mend := s.apart([]string{silent.name}, []string{anyone})
	visit()
	s.ask()
	mend()
}

// hearsAll says that no recorder has been silent since a room's last opening.
type hearsAll struct{ *client.Client }

func (h hearsAll) Muster(ctx context.Context, room string, reach source.Reach) error {
	if reach != source.Now {
		return nil
	}
	return h.Client.Muster(ctx, room, reach)
}

// Replica a makes one record on each of three servers, and only the second's is unsaved.
func TestAnAgreementPassesOverNoRunOfASilentRecorder(t *testing.T) {
	type past struct {
		*replica
		report *report.Report
		mend   func()
	}
	stale := []promise{promise5}
	for name, c := range map[string]struct {
		change func(past)
		want   []promise
	}{
		"is listed":                    {func(past) {}, stale},
		"isn't listed":                 {func(p past) { p.report.Unheard = nil }, stale},
		"is listed on another replica": {func(p past) { p.report.Unheard[0].Replica = "b" }, stale},
		"lies before what is listed":   {func(p past) { p.report.Unheard[0].From = 3 }, stale},
		"was acknowledged":             {func(p past) { acknowledge(p.runs[1].records) }, stale},
		"gives its positions":          {func(p past) { p.automatic = false }, stale},
		"has no restore after it":      {func(p past) { p.records[2].event = 3 }, stale},
		"isn't all that is left out":   {func(p past) { p.report.Logs[0].To = 1 }, stale},
		"could reach all nodes but one": {func(p past) {
			p.mend()
			p.room.network.cut(route{"s1", "n0"})
		}, stale},
		"holds a split that lasts": {func(p past) {
			p.room.bug = &bug{event: 2, replica: p.replica, lasts: true}
		}, []promise{promise3, promise5}},
	} {
		Equal(t, "a run that "+name, brokenPromises(t, func(w *world) {
			w.network, w.hosts = newNetwork(nil), []*host{{name: "n0"}, {name: "n1"}, {name: "n2"}}
			a := &replica{room: &liveRoom{world: w, name: "r"}, name: "a", automatic: true}
			for i, on := range []string{"s0", "s1", "s2"} {
				run := &liveRun{server: &server{name: on}, process: &process{firstSaved: time.Now()}}
				run.records = []*liveRecord{{run: run, pos: history.Pos(i + 1), event: []uint64{1, 2, 0}[i], offered: time.Now()}}
				a.runs, a.records = append(a.runs, run), append(a.records, run.records...)
			}
			acknowledge([]*liveRecord{a.records[0], a.records[2]})
			b := *a
			a.room.replicas, b.name = []*replica{a, &b}, "b"
			report := &report.Report{
				Outcome: report.Agree, Logs: []report.Log{{Replica: "a", From: 1, To: 2}}, Unheard: []report.Missing{{Replica: "a", From: 2}},
			}
			c.change(past{a, report, w.network.cut(isolating("s1")...)})
			time.Sleep(time.Second)
			a.checkCovered(report, time.Now(), "agree")
		}), c.want)
	}
}
