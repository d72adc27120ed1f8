package node_test

import (
	"context"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/recorder"
)

// checkOnceAsked has some counters checked at the very moment of the question that follows, as by a host that checks on demand.
func checkOnceAsked(count int, logs ...*recorder.Log) {
	for _, log := range logs {
		Check(log.Check(counterAt(count, count)))
	}
}

// The nodes know the same of both, so both are refused.
func TestAMoveWithNoCloseAndAnIdleReplicaGetNoAgreementBesideASilence(t *testing.T) {
	known := map[bool]string{}
	for moves, want := range map[bool]string{true: "drift on b", false: "agree "} {
		withCluster(t, 3, func(r *rig) {
			old, away := r.moveWithNoClose(moves)
			for _, src := range []source.Source{r.reader, r.exported()} {
				r.takesUnder(time.Second, "the refusal", func() { Equal(r.T, "during the cut", r.answer(src), "refused unflushed") })
				Equal(r.T, "the logs in doubt", r.doubted(src), "a b")
			}
			known[moves] = r.allKnown()
			Check(old.Close())
			r.bringBack(away)
			Equal(r.T, "after it", r.answer(r.reader), want)
		})
	}
	Equal(t, "what the nodes know after a move", known[true], known[false])
}

// besideASilence has two idle replicas on a server that is heard, whose hosts check them on demand for as long as they hold them.
func (p *product) besideASilence() (away *recorder.Recorder, leave func(replica string)) {
	home, away := p.hostWith(recorder.Options{Name: "home"}), p.hostWith(recorder.Options{Name: "away"})
	leaving := map[string]context.CancelFunc{}
	for _, replica := range p.members {
		s := p.load(home, replica, firstStored)
		held, leave := context.WithCancel(p.Context())
		leaving[replica] = leave
		Check(s.Watch(time.Hour, func(_ context.Context, report recorder.Report) {
			if held.Err() == nil {
				_ = report(1, counterAt(1, 1))
			}
		}))
	}
	p.cutOnceSettled()
	time.Sleep(15 * time.Second)
	return away, func(replica string) { leaving[replica]() }
}

func TestChecksOnDemandGetAnAgreementBesideASilence(t *testing.T) {
	withProduct(t, func(p *product) {
		away, leave := p.besideASilence()
		p.takesUnder(time.Second, "the first answer", func() { p.expectBare("the first answer", "agree") })
		time.Sleep(time.Second)
		p.takesUnder(7*time.Second, "the next", func() { p.expectBare("one that must wait for the next checks", "agree") })
		time.Sleep(15 * time.Second)
		Equal(p.T, "an export", p.ask(p.exported(), verdict.Query{}), "agree")

		leave("b")
		Check(p.load(away, "b", firstStored).Check(counterAt(1, 50)))
		time.Sleep(time.Second)
		p.expectBare("once b has moved, a second after its last check", "refused")
		Equal(p.T, "an export", p.ask(p.exported(), verdict.Query{}), "refused")
	})
}

func TestARangeThatEndsBeforeASilenceNeedsNoChecks(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		p := &product{rig: r}
		home := r.recorder("home")
		r.recorder("away")
		loadNew(home, "a", "b")
		before := time.Now().Add(5 * time.Second)
		p.cutOnceSettled()
		time.Sleep(15 * time.Second)
		for until, want := range map[source.Bound]string{
			{Time: before}: "agree", {Replica: "a", Pos: 2}: "agree", {Time: time.Now().Add(-11 * time.Second)}: "refused",
		} {
			Equal(r.T, until.String(), p.ask(r.reader, verdict.Query{Until: until}), want)
		}
	})
}
