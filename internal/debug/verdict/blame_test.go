package verdict_test

import (
	"testing"

	. "example.com/splitpoint/internal/base/expect"
)

// Replica c either migrates the old snapshot itself, or copies what b made of it.
func TestLoadersWithNoFromMayBeCopiesAndOutvoteNobody(t *testing.T) {
	past := func(copies, named bool) *play {
		p, old, first := newPlay()
		run(1, "n+1", old)
		old.log("check", "state")
		first.restores(old, "unit=1", "state", named)
		p.cast("c").restores(map[bool]*actor{true: first, false: old}[copies], "unit=1", "state", named)
		p.cast("z").restores(old, "unit=2", "state", named)
		return p
	}
	sameRecords(t, past(true, false), past(false, false))
	past(false, false).want(t, "drift [unit] between [0 1]")
	past(false, true).want(t, "drift on z [unit] between [0 1]")
	past(true, true).want(t, "drift [unit] between [0 1]")
}

func TestCopiesOfASnapshotFromBeforeCaptureOutvoteNobody(t *testing.T) {
	for opensLater, want := range map[bool]string{false: "drift [k] between [0 1]", true: "earlier; suspect drift [k] between [0 1]"} {
		p, a, b := newPlay()
		sound := p.cast("z")
		run(2, "k+1", a, b, sound)
		a.secretly("k=9")
		b.restores(a, "", "state", true)
		beginCapture(p.actors...)
		for _, each := range p.actors {
			each.log("restore", "state")
		}
		x, y := a.make("n+1"), b.make("m+1")
		sound.apply(x)
		if opensLater {
			beginCapture(sound)
			sound.log("restore", "state")
		}
		a.apply(y)
		b.apply(x)
		sound.apply(y)
		p.wantDoubts(t, want)
	}
}

// Its snapshot may not be the one that the others have in common.
func TestALoaderWhoseSourceIsAGuessIsNotOutvotedByThatSourcesLoaders(t *testing.T) {
	p, old, first := newPlay()
	run(1, "n+1", old)
	old.log("check", "state")
	first.restores(old, "unit=1", "state", true)
	p.cast("c").restores(old, "unit=1", "state", true)
	p.cast("z").restores(old, "unit=2", "state", false)
	p.want(t, "drift [unit] between [0 1]")
}
func TestALogWithNoOpeningRestoreHasNoPartInAVoteOnTheStart(t *testing.T) {
	for _, restored := range []int{1, 2} {
		p, a, b := newPlay()
		c := p.cast("c")
		for _, each := range p.actors[:restored] {
			each.secretly("k=5")
			each.log("restore", "state")
		}
		run(2, "k+1", a, b, c)
		p.wantDoubts(t, "earlier; suspect drift [k] between [0 1]")
	}
}

// Only hashes show the migration, and only the own hashes that z made it last.
func TestReplicasThatHaveMigratedDoNotOutvoteTheOwnHashOfOneThatHasYetTo(t *testing.T) {
	p, a, b := newPlay()
	last := p.cast("z")
	work := func() {
		run(1, "n+1", a, b, last)
		for _, each := range p.actors {
			each.own("%s", each.hash())
		}
	}
	work()
	a.restores(a, "unit=1", "hash", true)
	b.restores(b, "unit=1", "hash", true)
	work()
	last.restores(last, "unit=1", "hash", true)
	p.wantDoubts(t, "undecided; suspect drift [] between [1 2]")
	work()
	p.want(t, "drift [] between [1 2] healed")
}

func TestALoaderThatHadDriftedBeforeItsCheckIsARivalToo(t *testing.T) {
	p, a, b := newPlay()
	run(1, "n+1", a, b)
	b.secretly("k=9")
	checkAll(a, b)
	a.restores(a, "unit=1", "hash", true)
	b.restores(b, "unit=2", "hash", true)
	_, swept := p.askEveryWay(t, p.capture())
	for _, c := range swept.Splits {
		Equal(t, spell(c)+" names a", c.Replica == "a", false)
	}
	Equal(t, "listed splits", len(swept.Splits), 2)
}

// In one past 1 is right, and z alone goes wrong. In the other 2 is right, and all but z go wrong alike.
//
// Limit: A replica that all the others agree against may be the only sound one. The report names it for a `drift`, and says both.
// What to do: look at the two values.
func TestAnOutvotedReplicaHasTheRecordsOfTheOnlySoundOne(t *testing.T) {
	for name, vote := range map[string]struct {
		enact func(p *play, change func(*actor))
		want  string
	}{
		"on the start": {func(p *play, change func(*actor)) {
			for _, each := range p.actors {
				change(each)
				each.log("restore", "state")
			}
			run(1, "k+1", p.actors[0], p.actors[1:]...)
		}, "drift on z [k] between [0 1]"},
		"on a migration": {func(p *play, change func(*actor)) {
			run(1, "n+1", p.actors[0], p.actors[1:]...)
			checkAll(p.actors...)
			for _, each := range p.actors {
				change(each)
				each.restores(each, "", "state", true)
			}
		}, "drift on z [k] between [0 3]"},
		"on an own hash": {func(p *play, change func(*actor)) {
			for round := range 2 {
				run(1, "n+1", p.actors[0], p.actors[1:]...)
				for _, each := range p.actors {
					if round == 1 {
						change(each)
					}
					each.own("%s", each.hash())
				}
			}
		}, "drift on z [] between [1 2]"},
	} {
		past := func(right, wrong string, faulty func(*actor) bool) *play {
			p, _, _ := newPlay()
			p.cast("z")
			vote.enact(p, func(a *actor) {
				a.secretly(right)
				if faulty(a) {
					a.secretly(wrong)
				}
			})
			return p
		}
		alone := past("k=1", "k=2", func(a *actor) bool { return a.name == "z" })
		shared := past("k=2", "k=1", func(a *actor) bool { return a.name != "z" })
		sameRecords(t, alone, shared)
		Equal(t, name, shared.readings(t), vote.want+" [drift shared_fault]")
	}
}

func TestALoaderThatOpenedUnequalIsARivalToo(t *testing.T) {
	p, a, b := newPlay()
	a.log("restore", "hash")
	b.restores(b, "unit=2", "hash", false)
	run(1, "n+1", a, b)
	a.restores(a, "unit=1", "hash", true)
	_, swept := p.askEveryWay(t, p.capture())
	for _, c := range swept.Splits {
		Equal(t, "the replica of "+spell(c), c.Replica, "")
	}
	Equal(t, "listed splits", len(swept.Splits), 2)
}
