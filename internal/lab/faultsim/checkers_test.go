package faultsim

import (
	"context"
	"io"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/internal/lab/sim"
)

// brokenPromises returns what checkers find in a world with no cluster.
func brokenPromises(t *testing.T, check func(*world)) (promises []promise) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{schedule: &schedule{retention: time.Hour}, story: &story{out: io.Discard, began: time.Now()}, ctx: t.Context(), tally: newTally()}
		check(w)
		for _, v := range w.violations {
			t.Log(v)
			promises = append(promises, v.Promise)
		}
	})
	return promises
}

// slowHeads takes a second to answer.
type slowHeads struct{ source.Source }

func (s slowHeads) Head(ctx context.Context, room string) (source.Head, error) {
	defer time.Sleep(time.Second)
	return s.Source.Head(ctx, room)
}

func TestAnAcknowledgementBindsTheReadsThatBeginAfterIt(t *testing.T) {
	const earlier, meanwhile = -time.Millisecond, time.Millisecond
	for name, c := range map[string]struct {
		first, twin time.Duration // when each was acknowledged, from the start of the read; zero is never
		want        []promise
	}{
		"before the read":                   {first: earlier, want: []promise{promise1}},
		"before it, and the twin during it": {first: earlier, twin: meanwhile, want: []promise{promise1}},
		"during the read":                   {first: meanwhile},
	} {
		Equal(t, "the twin's record, with the other acknowledged "+name, brokenPromises(t, func(w *world) {
			l := generateRoom("r", rand.New(rand.NewPCG(1, 1)), sim.Sizes{}, 0).logs[0]
			l.fork = 1
			e := l.at(1)
			e.accepted, e.first, e.acked = true, time.Now().Add(-time.Second), time.Now().Add(c.first)
			if c.twin != 0 {
				e.disputed = time.Now().Add(c.twin)
			}
			var nodes memory.Source
			Check(nodes.Append("r", l.replica, *l.version(1, true)))
			Equal(t, "the end that was read", w.readBack(w.ctx, slowHeads{&nodes}, l).End, history.Pos(1))
		}), c.want)
	}
}

func TestDisjointIsTrueOnlyOfAReplicaThatHasSavedNothing(t *testing.T) {
	event := func(origin string) history.Record {
		return history.Record{Kind: history.Event, ID: history.ID{Origin: origin, Seq: 1}, Payload: []byte(`{"op":"batch","ops":[]}`)}
	}
	for name, c := range map[string]struct {
		acknowledged bool
		held         []history.Record
		want         []promise
	}{
		"is yet to be heard of":  {},
		"has lost a saved event": {acknowledged: true, want: []promise{promise4}},
		"reads as other events":  {held: []history.Record{event("other")}, want: []promise{promise4}},
	} {
		Equal(t, "a replica that "+name, brokenPromises(t, func(w *world) {
			run := new(liveRun)
			record := &liveRecord{run: run, pos: 1, event: 1, offered: time.Now()}
			if run.records = append(run.records, record); c.acknowledged {
				acknowledge(run.records)
			}
			room := &liveRoom{world: w, name: "r"}
			room.replicas = []*replica{{room: room, name: "a", runs: []*liveRun{run}, records: run.records}, {room: room, name: "b"}}
			var nodes memory.Source
			Check(nodes.Append("r", "a", c.held...))
			Check(nodes.Append("r", "b", event(origin)))
			time.Sleep(time.Second)
			Equal(t, "the reason", room.bisect(w.ctx, &nodes).Reason, source.Disjoint)
		}), c.want)
	}
}

func TestDisjointMustCoverWhatWasAcknowledged(t *testing.T) {
	for name, c := range map[string]struct {
		acked time.Duration // from the start of the query
		want  []promise
	}{
		"before the query": {-time.Millisecond, []promise{promise4}},
		"during the query": {time.Millisecond, nil},
	} {
		Equal(t, "a log is left out that was acknowledged "+name, brokenPromises(t, func(w *world) {
			r := generateRoom("r", rand.New(rand.NewPCG(1, 1)), sim.Sizes{}, 0)
			r.logs[1].at(1).acked = time.Now().Add(c.acked)
			logs := []report.Log{{Replica: r.replicas[0], From: 1, To: r.logs[0].end()}}
			q := question{world: w, room: r, asked: time.Now(), report: &report.Report{Outcome: report.Refused, Reason: source.Disjoint, Logs: logs}}
			q.checkRefusal()
		}), c.want)
	}
}

func TestASplitMayRestOnASealedLogOnlyIfThatHasItsAncestors(t *testing.T) {
	for name, c := range map[string]struct {
		share history.Pos // of the log, in quarters
		want  []promise
	}{"has them": {4, nil}, "lacks them": {1, []promise{promise4}}} {
		Equal(t, "a log that "+name, brokenPromises(t, func(w *world) {
			r := generateRoom("r", rand.New(rand.NewPCG(1, 1)), sim.Sizes{}, 0)
			l := r.logs[0]
			l.sealed = true
			logs := []report.Log{{Replica: l.replica, From: 1, To: l.end() * c.share / 4, Sealed: true}}
			w.checkSeals(r, &report.Report{Outcome: report.Split, Culprit: &report.Culprit{ID: &l.at(l.end()).record.ID}, Logs: logs})
		}), c.want)
	}
}
