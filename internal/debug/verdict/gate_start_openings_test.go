package verdict_test

import (
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
)

// In these rooms capture was turned on while they ran.

func TestADifferenceFromBeforeCaptureHidesNoLaterFault(t *testing.T) {
	for _, checks := range []bool{false, true} {
		p, a, b := newPlay()
		run(1, "k=1", a, b)
		a.secretly("k=2")
		for _, each := range p.actors {
			beginCapture(each)
			if each.log("restore", "state"); checks {
				each.log("check", "state")
			}
			run(3, "n+1", a, b)
		}
		const refusal = "earlier; suspect drift [k] between [0 1]"
		p.wantDoubts(t, refusal)
		b.botch(a.make("j+1"), "j+7")
		p.wantDoubts(t, refusal+"; lead misapplied a:1 on b [j]")
		for _, q := range []verdict.Query{{Reducer: p.reducer()}, p.page(a, b)} {
			q.Since = at(ask(t, p.capture(), q).Whole.Since)
			Equal(t, "the range that proves the lead", gist(ask(t, p.capture(), q)), "misapplied a:1 on b [j]")
		}
	}
}

func TestALogThatOpensAfterARepeatHasNotRepeatedAlike(t *testing.T) {
	p, a, b := newPlay()
	run(3, "k+1", a, b)
	beginCapture(b)
	b.log("restore", "state")
	twice := b.make("k+4")
	b.apply(twice)
	a.apply(twice)
	b.apply(a.make("k+1"))
	beginCapture(a)
	a.log("restore", "state")
	run(3, "k+1", a, b)
	b.log("check", "state")
	a.loads(*b, len(b.records))
	run(3, "k+1", a, b)
	p.wantDoubts(t, "duplicate b:1 on b [k] healed")
}

// Lines with no times are stamped as they are recorded, so all of a file's lie in its logs' first seconds.
func TestAMatchProvesASkipAmongALateLogsFirstRecords(t *testing.T) {
	for name, c := range map[string]struct {
		before      func(a, b *actor)
		later, want string
	}{
		"on its key":    {func(a, b *actor) { run(1, "k+1", a, b) }, "k+1", "skipped a:1 on b [k]"},
		"it heals":      {func(a, b *actor) { checkAll(a, b) }, "k=9", "skipped a:1 on b [k] healed"},
		"by their hash": {func(a, b *actor) { checkAll(a, b) }, "n+1", "skipped a:1 on b [k]"},
		"there is none": {func(_, _ *actor) {}, "n+1", "earlier; suspect skipped a:1 on b [k]"},
	} {
		t.Run(name, func(t *testing.T) {
			p, a, b := newPlay()
			run(3, "k+1", a, b)
			beginCapture(a, b)
			c.before(a, b)
			run(3, "n+1", a, b)
			a.make("k+1")
			b.apply(a.make("%s", c.later))
			p.wantDoubts(t, c.want)
		})
	}
}

func TestABusyOpeningRefusesNoLaterDrift(t *testing.T) {
	p, a, b := newPlay()
	run(2000, "n+1", a, b)
	a.make("n+0")
	run(3000, "n+1", a, b)
	b.secretly("k=7")
	run(1, "k+1", a, b)
	p.wantDoubts(t, "earlier; suspect drift on b [k] between [0 5001]")
	b.log("check", "hash") // whose cut has no event from before the log
	p.wantDoubts(t, "drift on b [k] between [0 5001]")
}
