package verdict_test

import (
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
)

// In one past b moves while a:1 is late, and that doesn't commute with b:1. In the other b2 loads a's state, and repeats a:1.
func TestAMoveThatFitsAnotherReplicaIsUndecidedIfItsParentChangesTheState(t *testing.T) {
	past := func(moved, named bool) *play {
		p, a, b := newPlay()
		run(5, "n+1", a, b)
		other := b.make("k=2")
		parent, child := a.make("k=1"), a.make("j+1")
		a.apply(other)
		b.apply(child)
		heir, source := p.cast("b2"), map[bool]*actor{true: b, false: a}[moved]
		if restore := heir.loads(*source, len(source.records)); !named {
			delete(restore, "from")
		}
		heir.apply(parent)
		return p
	}
	sameRecords(t, past(true, false), past(false, false))
	past(true, false).wantDoubts(t, "undecided; suspect skipped a:1 on b [k] healing unknown")
	past(true, true).wantDoubts(t, "order a:1 with b:1 [k]")
}

// As above, but b stays and gets the parent too, so that only the duplicate is in doubt.
func TestAJoinerWhoseSnapshotFitsOneWithoutTheEventIsNoDuplicate(t *testing.T) {
	for named, want := range map[bool]string{true: "duplicate a:1 on c [k]", false: "undecided; suspect duplicate a:1 on c [k]"} {
		p, a, b := newPlay()
		run(5, "k+1", a, b)
		other := b.make("k=2")
		parent, child := a.make("k<5"), a.make("j+1")
		a.apply(other)
		b.apply(child)
		joiner := p.cast("c")
		if restore := joiner.loads(*a, len(a.records)); !named {
			delete(restore, "from")
		}
		joiner.apply(parent)
		b.apply(a.make("k=9"), parent)
		p.wantDoubts(t, want)
	}
}

// Either b's opening snapshot lacks the parent that its cut claims, or b had ignored that, and now applies it again.
func TestACutAloneProvesNoDuplicate(t *testing.T) {
	past := func(repeated bool) *play {
		p, a, b := newPlay()
		if parent := a.makeAs("u", "k+1"); repeated {
			b.botch(parent, "")
		}
		b.makeAs("u", "j+1")
		beginCapture(b)
		b.log("restore", "hash")
		b.apply(deed{id: history.ID{Origin: "u", Seq: 1}, payload: "k+1"})
		return p
	}
	sameRecords(t, past(true), past(false))
	// Both replicas end with k = 1 in either past, so nothing shows that it lasts.
	past(false).wantDoubts(t, "earlier; suspect duplicate u:1 on b [k] healing unknown")
}

// In one past b's snapshot is spoiled. In the other a misapplies an event before its own log begins.
func TestOpeningSnapshotsAtDifferentCutsProveNoDrift(t *testing.T) {
	past := func(spoiled bool) (p *play, restore object) {
		p, a, b := newPlay()
		first := b.make("k=%d", map[bool]int{true: 2, false: 1}[spoiled])
		a.botch(first, "k=2")
		beginCapture(a)
		a.log("restore", "state")
		run(3, "n+1", a, b)
		beginCapture(b)
		b.secretly("k=1")
		restore = b.log("restore", "state")
		run(3, "n+1", a, b)
		return p, restore
	}
	spoiled, restore := past(true)
	misapplied, _ := past(false)
	sameRecords(t, spoiled, misapplied)
	spoiled.wantDoubts(t, "earlier; suspect drift [k] between [0 1]")
	restore["from"] = object{"replica": "a", "pos": 4}
	spoiled.wantDoubts(t, "drift [k] between [0 1]")
}

func TestASnapshotThatClaimsALateParentIsNoDuplicateNorDrift(t *testing.T) {
	p, a, b := newPlay()
	run(3, "n+1", a, b)
	parent := a.make("k+1")
	b.apply(a.make("j+1"))
	beginCapture(b)
	b.log("restore", "state")
	b.apply(parent)
	run(3, "k+1", a, b)
	p.wantDoubts(t, "undecided; suspect duplicate a:1 on b [k] healed")
	Equal(t, "splits that the sweeper lists", len(p.sweep(t, p.capture()).Splits), 0)
}

func TestARepeatThatALateLogMakesAlikeIsNoDuplicate(t *testing.T) {
	p, a, b := newPlay()
	other, twice := a.make("j+1"), b.make("k+4")
	a.apply(twice)
	beginCapture(a)
	a.log("restore", "state")
	a.apply(twice)
	b.apply(twice, other)
	p.wantDoubts(t, "earlier; suspect duplicate b:1 on b [k] healed")
}
