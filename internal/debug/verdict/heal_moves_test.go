package verdict_test

import "testing"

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
