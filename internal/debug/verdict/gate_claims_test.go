package verdict_test

import "testing"

// b's opening snapshot lacks a parent that its cut claims. By the time that comes, another event has done its work.
func TestAClaimedParentThatChangesNothingWhenItComesIsNoDrift(t *testing.T) {
	for _, between := range []int{0, 3000} {
		p, a, b := newPlay()
		run(3, "n+1", a, b)
		parent := a.make("m<3")
		b.apply(a.make("j+1"))
		beginCapture(b)
		b.log("restore", "hash")
		run(1, "m<3", a, b)
		run(between, "n+1", a, b)
		b.apply(parent)
		p.wantDoubts(t, "undecided; suspect drift [m] between [0 1] healed")
	}
}

func TestASpoiledSnapshotIsNamedThoughOneOfItsEventsComesAgain(t *testing.T) {
	for name, room := range map[string]struct{ redelivered, between string }{
		"a first delivery would have changed the key": {"k+3", "k+1"},
		"the key is still as it was loaded":           {"k<3", "n+1"},
	} {
		t.Run(name, func(t *testing.T) {
			p, a, b := newPlay()
			run(3, "n+1", a, b)
			again := a.make("%s", room.redelivered)
			b.apply(again, a.make("j+1"))
			beginCapture(b)
			b.secretly("k=9")
			b.log("restore", "state")
			run(1, room.between, a, b)
			b.botch(again, "k+0")
			p.wantDoubts(t, "drift [k] between [0 1]")
		})
	}
}

// In one past b skips a:1, and moves before any descendant shows that. In the other b2 loads a's state, and loses k.
func TestASkipJustBeforeAMoveIsNoDriftOfTheHeir(t *testing.T) {
	past := func(skipped, named bool) *play {
		p, a, b := newPlay()
		c, heir := p.cast("c"), p.cast("b2")
		run(5, "n+1", a, b, c)
		c.apply(a.make("k+1"))
		b.cut["a"] = 1
		source := map[bool]*actor{true: b, false: a}[skipped].frozen()
		delete(source.state, "k")
		if restore := heir.loads(source, len(source.records)); !named {
			delete(restore, "from")
		}
		run(3, "k+1", a, c, heir)
		return p
	}
	sameRecords(t, past(true, false), past(false, false))
	past(true, false).wantDoubts(t, "undecided; suspect drift [k] between [0 1]")
	past(true, true).wantDoubts(t, "undecided; suspect skipped a:1 on b2 [k]") // it only loaded that
	past(false, true).wantDoubts(t, "drift on b2 [k] between [0 1]")
}

func TestAClaimedParentThatComesIdlyAfterAMoveIsNoDrift(t *testing.T) {
	p, a, b := newPlay()
	run(3, "n+1", a, b)
	parent := a.make("m<3")
	b.apply(a.make("j+1"))
	beginCapture(b)
	b.log("restore", "hash")
	run(1, "m<3", a, b)
	heir := p.cast("b2")
	heir.loads(*b, len(b.records))
	heir.apply(parent)
	p.wantDoubts(t, "undecided; suspect drift [m] between [0 1] healed")
}
