package verdict_test

import (
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
)

// levelWholeStates plays two whole states that have had equal hashes throughout.
func levelWholeStates(events int) (p *play, a, b *actor) {
	p, a, b = newPlay()
	a.whole, b.whole = true, true
	run(events, "n+1", a, b)
	return p, a, b
}

func forgetSnapshots(replicas ...*actor) {
	for _, replica := range replicas {
		for _, record := range replica.records {
			delete(record["whole"].(object), "state")
		}
	}
}

func TestAnEventThatBothRecordedAlikeHidesNoDrift(t *testing.T) {
	p, a, b := levelWholeStates(5)
	b.secretly("q=1")
	run(5, "n+1", a, b)
	forgetSnapshots(a, b)
	Equal(t, "the outcome", ask(t, p.capture(), verdict.Query{Reducer: p.reducer()}).Outcome, report.Split)
}

func TestAPeersSnapshotServesCrossingEnds(t *testing.T) {
	for _, sent := range []struct {
		first, second, done string
		agrees              bool
	}{{"n+1", "n+2", "n+2", true}, {"n+1", "n+2", "n+3", false}, {"n+1", "n=2", "n=2", false}} {
		p, a, b := newPlay()
		c := p.cast("c")
		a.whole, b.whole, c.whole = true, true, true
		run(5, "n+1", a, b, c)
		b.make("k+1")
		second, first := c.make("%s", sent.second), a.make("%s", sent.first)
		c.make("j+1")
		c.apply(first)
		b.botch(second, sent.done)
		b.apply(first)
		a.apply(second)
		forgetSnapshots(b, c)
		if sent.agrees {
			p.want(t, "agree")
		} else if ask(t, p.capture(), verdict.Query{Reducer: p.reducer()}).Outcome == report.Agree {
			t.Errorf("%v agrees", sent)
		}
	}
}

func TestASweptWholeStateIsHeldAgainstALogThatHasWhollyExpired(t *testing.T) {
	for _, kind := range []string{"check", "restore", "event"} {
		for _, drift := range []string{"", "n=9"} {
			p, a, _ := levelWholeStates(64)
			src := p.capture()
			for _, replica := range []string{"a", "b"} {
				src.SetTail(room, replica, source.Live)
			}
			p.sweep(t, src)
			if a.secretly(drift); kind == "event" {
				a.make("k+1")
			} else {
				a.log(kind, "")
			}
			if kind == "restore" { // or nothing would say where it came from
				p.captureMore(src, 64)
				p.sweep(t, src)
			}
			src.Expire(room, "a", 64)
			src.Expire(room, "b", 64)
			if kind != "restore" {
				p.captureMore(src, 64)
			}
			r := ask(t, src, verdict.Query{Reducer: p.reducer()})
			if agrees := r.Outcome == report.Agree; agrees != (drift == "") {
				t.Errorf("a %s after drift %q: %s %s", kind, drift, gist(r), r.Detail)
			}
		}
	}
}

func TestASkipNeedsNoSnapshot(t *testing.T) {
	p, a, b := levelWholeStates(5)
	a.make("k+3")
	run(8, "n+1", a, b)
	forgetSnapshots(a, b)
	p.want(t, "skipped a:1 on b [*]")
}

func TestNoEventIsTheEarliestBeforeALateParentThatReplayHasLost(t *testing.T) {
	for snapshot, want := range map[bool]string{false: "undecided", true: "misapplied b:3 on a [*]"} {
		p, a, b := levelWholeStates(5)
		late := b.make("y+1")
		a.apply(b.make("z+1"))
		a.botch(b.make("z+1"), "z+7")
		if snapshot {
			a.log("check", "")
			a.apply(late)
		} else {
			a.botch(late, "y+3")
		}
		run(3, "n+1", a, b)
		p.want(t, want)
	}
}
