package verdict_test

import (
	"testing"

	"example.com/splitpoint/history"
)

// Only c's last state is without the repeat. Either c has moved to c2, or it has stayed and c2 has loaded b's state.
func TestALogThatMayHaveMovedDoesNotShowThatASplitLasts(t *testing.T) {
	past := func(moved, named, spreads bool) *play {
		p, a, b := newPlay()
		c, heir := p.cast("c"), p.cast("c2")
		twice := a.make("k+1")
		for _, replica := range []*actor{a, b, c} {
			replica.apply(twice)
		}
		run(3, "n+1", a, b, c)
		source := map[bool]*actor{true: c, false: b}[moved]
		if restore := heir.loads(*source, len(source.records)); !named {
			delete(restore, "from")
		}
		run(3, "n+1", a, b, heir)
		if spreads {
			b.loads(*a, len(a.records))
			heir.loads(*a, len(a.records))
		}
		run(3, "n+1", a, b, heir)
		return p
	}
	sameRecords(t, past(true, false, true), past(false, false, true))
	past(true, true, true).wantDoubts(t, "duplicate a:1 on a [k] healed")
	past(false, true, true).wantDoubts(t, "duplicate a:1 on a [k]")
	past(true, false, true).wantDoubts(t, "duplicate a:1 on a [k] healing unknown")
	past(true, false, false).wantDoubts(t, "duplicate a:1 on a [k]")
}

func TestAHealthyMoveKeepsNoContentSplitUnhealed(t *testing.T) {
	p, a, b := newPlay()
	c, heir := p.cast("c"), p.cast("c2")
	run(1, "n+1", a, b, c)
	fault := a.make("k=1")
	c.apply(fault)
	fault.payload = "k=2"
	b.apply(fault)
	run(1, "n+1", a, b, c)
	c.log("check", "state")
	heir.restores(c, "", "state", false)
	run(2, "k=5", a, b, heir)
	p.want(t, "content a:1 [k] healing unknown")
}

// b's log ends while k still differs. Its heir is rid of that, and splits on k again.
func TestASplitThatHealedAfterAMoveDoesNotLastByALaterOne(t *testing.T) {
	for _, kind := range []string{"content", "disputed"} {
		for _, overwritten := range []bool{true, false} {
			p, a, b := newPlay()
			heir := p.cast("b2")
			run(1, "k=1", a, b)
			fault := deed{history.ID{Origin: "kim", Seq: 2}, []string{"kim:1"}, "k=2"}
			p.numbers["kim"]++
			if kind == "content" {
				a.apply(fault)
				fault.payload = "k=3"
				b.apply(fault)
			} else {
				a.botch(fault, "k=4")
				b.botch(fault, "k=3")
			}
			run(1, "n+1", a, b)
			b.log("check", "state")
			heir.loads(*b, len(b.records))
			run(1, "n+1", a, heir)
			run(1, map[bool]string{true: "k=6", false: "k+6"}[overwritten], a, heir)
			run(1, "n+1", a, heir)
			heir.botch(a.make("k+1"), "k+7")
			run(1, "n+1", a, heir)
			p.want(t, kind+" kim:2 [k]"+map[bool]string{true: " healed; lasting misapplied a:1 on b2 [k]"}[overwritten])
		}
	}
}

// The first copy applies nothing, so it may have stayed, or have moved on to the second.
func TestAnIdleCopyThatMayHaveMovedDoesNotShowThatASplitLasts(t *testing.T) {
	p, a, b := newPlay()
	run(1, "n+1", a, b)
	fault := a.make("k=2")
	fault.payload = "k=3"
	b.apply(fault)
	run(1, "n+1", a, b)
	for _, name := range []string{"b1", "b2"} {
		b.log("check", "state")
		heir := p.cast(name)
		delete(heir.loads(*b, len(b.records)), "from")
		b = heir
	}
	run(2, "k=6", a, b)
	p.want(t, "content a:1 [k] healing unknown")
}
