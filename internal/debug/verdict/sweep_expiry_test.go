package verdict_test

import (
	"fmt"
	"maps"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/internal/format/source"
)

// What has expired neither convicts a replica nor counts twice.

func TestALoaderIsNotBlamedOnceItsSourcesFaultHasExpired(t *testing.T) {
	for _, c := range []struct {
		lossyAt, loaded int
		third           bool
		want            string
	}{
		{3, 20, false, "expired"}, {3, 20, true, "expired"}, {99, 19, false, "drift on b"}, {99, 19, true, "drift on b"},
	} {
		for _, swept := range []bool{false, true} {
			w := newWorld("")
			w.Interval = 4
			w.write("a", 21, `"check":{"cut":{"p":20},"whole":{"hash":%q}}`, w.addOnes("a", c.lossyAt))
			w.write("b", 1, `"restore":{"cut":{"p":20},"from":{"replica":"a","pos":21},"whole":{"hash":"%d"}}`, c.loaded)
			w.write("b", 2, `"id":"p:21","payload":1,"whole":{"before":"%d","after":"%d","state":%[1]d}`, c.loaded, c.loaded+1)
			if c.third {
				w.addOnes("c", 99)
			}
			if swept {
				sweep(t, visit.NewSweeper(w, w, adder))
			}
			Equal(t, "what has expired", int(w.Expire(room, "a", 12)), 12)
			if c.third {
				w.Expire(room, "c", 12)
			}
			report := ask(t, w, verdict.Query{Reducer: adder})
			got := string(report.Reason)
			if report.Culprit != nil {
				got = fmt.Sprint(report.Culprit.Kind, " on ", report.Culprit.Replica)
			}
			Equal(t, fmt.Sprintf("%+v, swept %v", c, swept), got, c.want)
		}
	}
}

func TestACheckDoesNotCountAgainADriftThatHasHealedAndExpired(t *testing.T) {
	for _, form := range []string{"state", "hash"} {
		for _, next := range []string{"a check", "two checks", "a join", "a check since", "a new drift"} {
			t.Run(form+"/"+next, func(t *testing.T) {
				p, a, b := newPlay()
				heal := func() {
					run(1, "k=1", a, b)
					a.secretly("k=7")
					run(1, "k=2", a, b)
				}
				if heal(); next == "a check since" {
					a.log("check", form)
					b.log("check", form)
					heal()
				}
				run(60, "n+1", a, b)
				src, sent := p.capture(), len(a.records)
				p.sweep(t, src)
				src.Expire(room, "a", 32)
				src.Expire(room, "b", 32)
				if next == "a new drift" {
					a.secretly("idle=1")
				}
				if a.log("check", form); next == "two checks" {
					b.log("check", form)
				}
				run(20, "n+1", a, b)
				p.captureMore(src, sent)
				if next == "a join" {
					c := p.cast("c")
					c.state, c.cut = maps.Clone(a.state), maps.Clone(a.cut)
					c.log("restore", form)["from"] = object{"replica": "a", "pos": len(a.records)}
					(&play{actors: []*actor{c}}).captureMore(src, 0)
				}
				for range 2 {
					r := ask(t, src, verdict.Query{Reducer: p.reducer()})
					Equal(t, "whether "+gist(r)+" is to agree", r.Outcome == report.Agree, next != "a new drift")
					p.sweep(t, src)
				}
			})
		}
	}
}

// Only the marks know that the hashes differ by a drift that has healed.
func TestASweepThatExpiryOvertakesKeepsItsMarks(t *testing.T) {
	t.Parallel()
	for read, reached := int64(1), true; reached; read++ {
		p, a, b := newPlay()
		run(1, "k=1", a, b)
		a.secretly("k=7")
		run(1, "k=2", a, b)
		run(198, "n+1", a, b)
		src, sent := &expiring{world: &world{Source: p.capture()}}, len(a.records)
		p.sweep(t, src.Source)
		src.Expire(room, "a", 32)
		src.Expire(room, "b", 32)
		run(1, "n+1", a, b)
		p.captureMore(src.Source, sent)
		src.readsLeft.Store(read)
		sweep(t, visit.NewSweeper(src, src, p.reducer()))
		reached = src.readsLeft.Load() <= 0
		Equal(t, fmt.Sprint("the answer with expiry at read ", read), gist(ask(t, src.Source, verdict.Query{Reducer: p.reducer()})), "agree")
	}
}

// A fork, unlike a gap, leaves its writer's checkpoints whole.
func TestASweeperSeesAReplicaAgainOnceItsForkHasExpired(t *testing.T) {
	p, a, b := newPlay()
	run(60, "n+1", a, b)
	src, sent := p.capture(), len(a.records)
	src.Lose(room, source.Range{Replica: "a", From: 6, To: 9}, source.Chain)
	Equal(t, "it warns at first", p.sweep(t, src).Unwatched != "", true)
	src.Expire(room, "a", 32)
	src.Expire(room, "b", 32)
	a.secretly("n+3")
	run(5, "n+1", a, b)
	p.captureMore(src, sent)
	want := answer(ask(t, src, verdict.Query{Reducer: p.reducer(), Exhaustive: true}))
	Equal(t, "the answer", answer(ask(t, src, verdict.Query{Reducer: p.reducer()})), want)
	Equal(t, "listed splits", len(p.sweep(t, src).Splits), 1)
}

func TestARoomThatHasWhollyExpiredKeepsMarksOnlyIfItHadASplit(t *testing.T) {
	for fault, want := range map[string]string{"none": "agree", "a drift that heals": "agree", "one that lasts": "expired"} {
		for _, isSameSweeper := range []bool{false, true} {
			p, a, b := newPlay()
			if run(1, "k=1", a, b); fault != "none" {
				a.secretly("k=7")
			}
			run(1, map[bool]string{true: "k+1", false: "k=2"}[fault == "one that lasts"], a, b)
			run(200, "n+1", a, b)
			src, sent := p.capture(), len(a.records)
			s := visit.NewSweeper(src, src, p.reducer())
			s.Pace = pace
			sweep(t, s)
			src.Expire(room, "a", history.MaxPos)
			src.Expire(room, "b", history.MaxPos)
			for range 2 { // nor does the next visit store any
				if !isSameSweeper {
					s.Release(room)
				}
				sweep(t, s)
				var keys []string
				src.DropMarks(room, func(m source.Mark) bool {
					if len(m.Value) > 0 {
						keys = append(keys, m.Key)
					}
					return false
				})
				Equal(t, fmt.Sprint("with the fault ", fault, ", marks are left: ", keys), len(keys) > 0, fault != "none")
			}
			run(3, "n+1", a, b)
			p.captureMore(src, sent)
			sweep(t, s)
			Equal(t, "once it goes on, with the fault "+fault, gist(ask(t, src, verdict.Query{Reducer: p.reducer()})), want)
		}
	}
}
