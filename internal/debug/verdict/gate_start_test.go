package verdict_test

import (
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
)

// firstEventUnrecorded is a room whose first event is on a key of its own, and isn't in b's log. Either b skipped it, or its log began after it.
func firstEventUnrecorded(skipped bool) (p *play, a, b *actor) {
	p, a, b = newPlay()
	if first := a.make("x+1"); !skipped {
		b.apply(first)
		beginCapture(b)
	}
	run(3, "n+1", a, b)
	return p, a, b
}

func TestASkipOfAFirstEventLeavesTheRecordsOfALateLog(t *testing.T) {
	skips, a, b := firstEventUnrecorded(true)
	late, _, _ := firstEventUnrecorded(false)
	sameRecords(t, skips, late)
	const want = "earlier; suspect skipped a:1 on b [x]"
	skips.wantDoubts(t, want)
	report := ask(t, skips.capture(), skips.page(a, b))
	Equal(t, "a page", doubts(report), want)
	Equal(t, "the words", report.Detail, `replica "b" may have applied event a:1 before its log began: an opening restore settles it, with the cut of all that the replica had`)
}

func TestASuspectIsNoLeadBeforeAGap(t *testing.T) {
	p, a, b := firstEventUnrecorded(false)
	run(3, "n+1", a, b)
	a.records[5] = nil
	Equal(t, "the answer", doubts(ask(t, p.capture(), verdict.Query{Reducer: p.reducer()})), "gap")
}

func TestWhatProvesASkipOfAFirstEvent(t *testing.T) {
	for name, proof := range map[string]func(a, b *actor){
		"a later use of its key": func(a, b *actor) { run(1, "x+1", a, b) },
		"a check":                func(_, b *actor) { b.log("check", "hash") },
		"a restart":              func(_, b *actor) { b.log("restore", "hash") },
	} {
		for _, skipped := range []bool{true, false} {
			p, a, b := firstEventUnrecorded(skipped)
			proof(a, b)
			run(3, "n+1", a, b)
			if report := ask(t, p.capture(), verdict.Query{Reducer: p.reducer()}); skipped {
				Equal(t, name, doubts(report), "skipped a:1 on b [x]")
			} else if report.Culprit != nil || report.Lead != nil {
				t.Errorf("after %s, a healthy late log gets %s", name, doubts(report))
			}
		}
	}
}

func TestAnEmptyOpeningRestoreProvesASkipOfAFirstEvent(t *testing.T) {
	p, a, b := newPlay()
	b.log("restore", "state")
	a.make("x+1")
	run(3, "n+1", a, b)
	p.wantDoubts(t, "skipped a:1 on b [x]")
}

func TestASkipThatDescendsFromTheLogsOwnRecordsNeedsNoOtherProof(t *testing.T) {
	p, a, b := newPlay()
	run(8, "n+1", a, b)
	a.makeAs("u", "k=1")
	a.makeAs("v", "cold=1")
	run(1, "k=2", a, b)
	p.wantDoubts(t, "earlier; suspect skipped v:1 on b [cold]; lead skipped u:1 on b [k] healed") // those may all be late parents
	p.spaceOut(2 * time.Second)
	p.wantDoubts(t, "skipped u:1 on b [k] healed; lasting skipped v:1 on b [cold]")
}

func TestAChildFromBeforeTheLogIsNoSkipThoughItsParentComesLate(t *testing.T) {
	p, a, b := newPlay()
	parent := a.makeAs("u", "n+1")
	b.apply(a.makeAs("v", "k+1"))
	beginCapture(b)
	b.apply(parent)
	run(1, "n+1", a, b)
	run(1, "k+1", a, b)
	p.wantDoubts(t, "earlier; suspect skipped v:1 on b [k] healed")
}

// The other replica gets the event long after b's log began, so that bisection's last window lies past both logs' starts.
func TestQuickNamesNoSkipOfAnEventFromBeforeTheLog(t *testing.T) {
	p, a, b := newPlay()
	first := b.make("cold=1")
	beginCapture(b)
	run(3000, "n+1", a, b)
	a.apply(first)
	run(3000, "n+1", a, b)
	p.wantDoubts(t, "earlier; suspect skipped b:1 on b [cold]")
}

func TestAValueThatAnUnheardEventExplainsIsNoDrift(t *testing.T) {
	for suspect, then := range map[string]func(a, b *actor, first deed){
		"drift on b [k] between [0 4]":        func(a, b *actor, _ deed) { run(1, "k+1", a, b) },
		"drift on b [] between [0 4] healed":  func(_, b *actor, _ deed) { b.log("check", "hash") },
		"drift on b [k] between [0 4] healed": func(_, b *actor, first deed) { b.botch(first, "k+0") },
	} {
		p, a, b := newPlay()
		first := b.make("k+5")
		beginCapture(b)
		run(3, "n+1", a, b)
		then(a, b, first)
		run(3, "n+1", a, b)
		a.apply(first)
		p.wantDoubts(t, "earlier; suspect "+suspect)
	}
}

func TestLateLogsAgreeOnlyOnceTheyHaveGivenTheirHashes(t *testing.T) {
	past := func(cold string) (p *play, a, b *actor) {
		p, a, b = newPlay()
		b.botch(a.make("cold=1"), cold)
		beginCapture(a, b)
		run(5, "n+1", a, b)
		return p, a, b
	}
	healthy, a, b := past("cold=1")
	split, c, d := past("cold=2")
	sameRecords(t, healthy, split)
	healthy.wantDoubts(t, "earlier")
	Equal(t, "a page", doubts(ask(t, healthy.capture(), healthy.page(a, b))), "earlier")
	checkAll(a)
	healthy.wantDoubts(t, "earlier")
	checkAll(b, c, d)
	healthy.wantDoubts(t, "agree")
	split.wantDoubts(t, "earlier")
}

func TestAHealedSplitDoesNotVouchForTheRestOfALateLog(t *testing.T) {
	p, a, b := runningRoom()
	run(1, "k=0", a, b)
	b.botch(a.make("k=1"), "k=9")
	run(1, "k=2", a, b)
	ahead := a.make("n+1")
	checkAll(a, b)
	p.wantDoubts(t, "earlier; lead misapplied a:1 on b [k] healed")
	b.apply(ahead)
	p.wantDoubts(t, "misapplied a:1 on b [k] healed")
}

// In one past b wrongly ignores its log's first event. In the other it had that before, and gets it again.
func TestASplitAfterWhatMayBeARedeliveryIsOnlyALead(t *testing.T) {
	past := func(redelivered bool) *play {
		p, a, b := runningRoom()
		x, y := a.make("k+1"), a.make("k+1")
		if redelivered {
			b.apply(x, y)
		} else {
			b.botch(x, "k+2")
		}
		beginCapture(b)
		b.botch(y, "k+0")
		run(2, "n+1", a, b)
		b.botch(a.make("n+1"), "n+7")
		return p
	}
	sameRecords(t, past(false), past(true))
	past(true).wantDoubts(t, "earlier; lead misapplied a:3 on b [n]")
	past(true).want(t, "misapplied a:3 on b [n]", verdict.Query{Since: at("a:4")})
}

func TestALateLogIsNotCalledBehindByAnEventThatMayPrecedeIt(t *testing.T) {
	p, a, b := runningRoom()
	early := b.makeAs("u", "n+0")
	beginCapture(b)
	run(3, "n+1", a, b)
	checkAll(a)
	delete(b.log("check", "hash"), "cut")
	p.wantDoubts(t, "agree")
	a.apply(early)
	p.wantDoubts(t, "earlier")
}

func TestASkipInALateLogIsNamedOnceAValueShowsTheLack(t *testing.T) {
	for next, want := range map[string]string{"n+1": "earlier; suspect skipped a:1 on b [cold]", "cold+1": "skipped a:1 on b [cold]"} {
		p, a, b := runningRoom()
		run(20, "n+1", a, b)
		a.make("cold+1")
		run(3, next, a, b)
		p.spaceOut(time.Second)
		p.wantDoubts(t, want)
	}
}

func TestARedeliveryIsNotMisappliedInALogThatSeemsToBeginEmpty(t *testing.T) {
	p, a, b := newPlay()
	first := a.make("k+1")
	b.apply(first)
	beginCapture(b)
	run(1, "k+3", a, b)
	b.botch(first, "k+0")
	p.wantDoubts(t, "earlier; suspect misapplied a:1 on b [k] healed unwitnessed")
}

// Before its log began, a had an event that b gets last. So the two orders never met with the same events.
func TestAnOrderThatHealsBeforeALateLogsFirstTrueMatchIsASuspect(t *testing.T) {
	p, a, b := newPlay()
	old := a.makeAs("old", "k<1")
	beginCapture(a)
	a.heads = nil
	x, y := a.make("k=2"), b.make("k=3")
	a.apply(y)
	b.apply(x)
	run(1, "k=9", a, b)
	b.apply(old)
	a.apply(b.make("k=10"))
	p.wantDoubts(t, "earlier; suspect order a:1 with b:1 [k] healed")
}
