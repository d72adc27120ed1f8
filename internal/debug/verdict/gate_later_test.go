package verdict_test

import (
	"strings"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/internal/format/source"
)

func listedGists(swept visit.Swept) string {
	var gists []string
	for _, c := range swept.Splits {
		gists = append(gists, gist(&report.Report{Culprit: c}))
	}
	return strings.Join(gists, "; ")
}

// Replica c merges b's wrong state with an event that only a has. Its cut is then a's, so a passes for its source.
func TestAMergeThatCarriesAnEarlierSplitIsNotListedAsADrift(t *testing.T) {
	p, a, b := newPlay()
	b.botch(a.make("k+1"), "k+5")
	a.make("n+1")
	p.cast("c").restores(a, "k=5", "hash", false)
	src := p.capture()
	src.SetMembers(room, "a", "b", "c")
	Equal(t, "the listing", listedGists(p.sweep(t, src)), "misapplied a:1 on b [k]")
}

func TestLaterSplitsThatRestOnNoGuessAreListed(t *testing.T) {
	p, a, b := newPlay()
	a.log("restore", "state")
	b.log("restore", "state")
	b.botch(a.make("k+1"), "k+5")
	a.make("s+1")
	twice := a.make("d+1")
	b.apply(twice, twice)
	run(1, "n+1", a, b)
	b.secretly("n=9")
	run(1, "n+1", a, b)
	a.log("check", "state")
	p.cast("c").restores(a, "j=1", "state", true)
	src := p.capture()
	src.SetMembers(room, "a", "b", "c")
	Equal(t, "the listing", listedGists(p.sweep(t, src)),
		"misapplied a:1 on b [k]; skipped a:2 on b [s]; duplicate a:3 on b [d]; drift on b [n] between [5 6]; drift on c [j] between [0 1]")
}

// Replicas c and d load the states of a and b, whose logs have yet to send the event that parted them.
func TestUnequalSnapshotsAreNoDriftWhileAnOpenLogIsBehindThem(t *testing.T) {
	p, a, b := newPlay()
	run(1, "n+1", a, b)
	b.botch(a.make("k+1"), "k+5")
	p.cast("c").restores(a, "", "state", false)
	p.cast("d").restores(b, "", "state", false)
	all := [2][]object{a.records, b.records}
	a.records, b.records = a.records[:1], b.records[:1]
	src := p.capture()
	src.SetTail(room, "a", source.Live)
	src.SetTail(room, "b", source.Live)
	Equal(t, "the listing so far", listedGists(p.sweep(t, src)), "")
	Equal(t, "the verdict so far", gist(ask(t, src, verdict.Query{Reducer: p.reducer()})), "undecided")
	a.records, b.records = all[0], all[1]
	p.captureMore(src, 1)
	Equal(t, "the listing of all", listedGists(p.sweep(t, src)), "misapplied a:1 on b [k]")
}

// Both drift alike. Only b's records give the key afterwards, and a's first hash can't be held against anything.
func TestAValueFromBeforeAnUnexplainedHashShowsNoDifference(t *testing.T) {
	p, a, b := newPlay()
	run(1, "k+1 n+1", a, b)
	beginCapture(a, b)
	run(1, "n+1", a, b)
	last := a.make("k+1")
	a.secretly("k+7")
	b.secretly("k+7")
	a.log("check", "hash")
	b.apply(last)
	run(1, "n+1", a, b)
	Equal(t, "what is said to differ", p.sweep(t, p.capture()).Unexplained, "")
}

// Replica b's merged snapshot has a plain version vector, which claims the parent that comes after it.
func TestAParentThatComesAfterAMergeClaimedItIsNoSkip(t *testing.T) {
	p, a, b := newPlay()
	a.log("restore", "state")
	b.log("restore", "state")
	parent, child, merged := a.make("k+1"), a.make("j+1"), a.make("n+1")
	b.apply(child, merged)
	b.make("m+1")
	b.records = b.records[:2]
	b.log("restore", "hash")
	b.apply(parent)
	p.wantDoubts(t, "undecided; suspect skipped a:1 on b [k] healing unknown")
}

func TestALateLogThatIsOnlyBehindShowsNoDifference(t *testing.T) {
	p, a, b := newPlay()
	b.apply(a.make("n+1"))
	a.apply(b.make("n+1"))
	a.make("x+1")
	beginCapture(a, b)
	a.apply(b.make("x+5"))
	a.log("check", "hash")
	b.log("check", "hash")
	Equal(t, "what is listed", p.sweep(t, p.capture()).Unexplained, "")
}
