package verdict_test

import (
	"fmt"
	"maps"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/reducer"
)

// A guess about how a log began may refuse. It neither convicts nor acquits.

// run has a write some events of a client's, which all the others apply.
func run(events int, payload string, a *actor, others ...*actor) {
	for range events {
		d := a.makeAs("kim", "%s", payload)
		for _, other := range others {
			other.apply(d)
		}
	}
}

func TestALogThatOpensLaterIsNotBlamedForAnothersFault(t *testing.T) {
	p, a, b := newPlay()
	c := p.cast("c")
	run(3, "n+1", b, a, c)
	wrong := b.makeAs("kim", "n+1")
	c.apply(wrong)
	a.botch(wrong, "n+9")
	run(2, "n+1", b, a, c)
	beginCapture(b, c)
	b.log("restore", "state")
	c.log("restore", "state")
	run(4, "n+1", b, a, c)
	p.wantDoubts(t, "undecided; suspect misapplied kim:4 on a [n]")
}

// Its source may have drifted just before it gave the snapshot, however many others agree.
func TestASpoiledSnapshotWithNoSourceNamesNoReplica(t *testing.T) {
	p, a, b := newPlay()
	c := p.cast("c")
	run(3, "n+1", a, b, c)
	beginCapture(c)
	c.secretly("n=9")
	c.log("restore", "state")
	run(2, "n+1", a, b, c)
	p.want(t, "drift [n] between [0 1]")
	c.records[0]["restore"].(object)["from"] = object{"replica": "a", "pos": 3}
	p.want(t, "drift on c [n] between [0 1]")
}

func TestADriftBeforeThePeersFirstRecordIsNoAgreement(t *testing.T) {
	for payload, want := range map[string]string{"k<0": "earlier", "k+1": "earlier; suspect drift [k] between [0 1]"} {
		p, a, b := newPlay()
		run(1, "k=1", a, b)
		beginCapture(a)
		a.log("restore", "state")
		a.secretly("k=666")
		run(1, payload, a, b)
		beginCapture(b)
		b.log("restore", "state")
		run(5, "n+1", a, b)
		p.wantDoubts(t, want)
	}
}

func TestADriftLongBeforeALateLogIsNoAgreement(t *testing.T) {
	t.Parallel()
	p, a, b := newPlay()
	run(1, "k=1", a, b)
	a.secretly("k=666")
	run(1, "k<0", a, b)
	run(66_000, "n+1", a, b)
	y, z := a.make("y+1"), b.make("z+1")
	a.apply(z)
	beginCapture(b)
	b.log("restore", "state")
	b.apply(y)
	src := p.capture()
	q := verdict.Query{Room: room, Reducer: p.reducer()}
	unswept := Must(verdict.Bisect(t.Context(), src, q))
	sweep(t, visit.NewSweeper(src, src, q.Reducer))
	swept := Must(verdict.Bisect(t.Context(), src, q))
	Equal(t, "the answers", gist(unswept)+" "+gist(swept), "earlier earlier")
	if swept.BytesRead > unswept.BytesRead/4 {
		t.Errorf("the swept query read %d bytes, and the unswept one %d", swept.BytesRead, unswept.BytesRead)
	}
}

func TestAMergedSnapshotHealsNothing(t *testing.T) {
	for _, merger := range []string{"a", "b"} {
		p, a, b := newPlay()
		b.botch(a.make("likes+1"), "likes+100")
		x, y := a.make("x=1"), b.make("y=1")
		a.apply(y)
		b.apply(x)
		m := map[string]*actor{"a": a, "b": b}[merger]
		m.records = m.records[:2]
		m.log("restore", "state")
		run(2, "likes+1", a, b)
		// What b merged may be a's state with a fault of the merge's own.
		p.want(t, "misapplied a:1 on b [likes]"+map[string]string{"b": " healing unknown"}[merger])
	}
}

func TestARestorePastAGapProvesNoHealing(t *testing.T) {
	p, a, b := newPlay()
	a.botch(b.make("k+1"), "k+100")
	run(2, "k+1", b, a)
	a.records[2] = nil
	a.log("restore", "state")
	run(1, "k+1", b, a)
	listed := p.sweep(t, p.capture()).Splits
	Equal(t, "listed", gist(&report.Report{Culprit: listed[0]}), "misapplied b:1 on a [k] healing unknown")
}

func TestLogsThatBeganInARunningRoom(t *testing.T) {
	const onceChecked = "agree, once both have given their hashes"
	for _, c := range []struct {
		name, want string
		story      func(a, b *actor)
	}{
		{"their checks differ", "earlier", func(a, b *actor) {
			beginCapture(a, b)
			run(5, "n+1", a, b)
			b.secretly("cold=7")
			a.log("check", "state")
			b.log("check", "state")
		}},
		{"their checks differ, at other cuts and long ago", "earlier", func(a, b *actor) {
			beginCapture(a, b)
			b.secretly("cold=7")
			run(1, "n+1", a, b)
			a.log("check", "hash")
			run(1, "n+1", a, b)
			b.log("check", "hash")
			run(100, "n+1", a, b)
		}},
		{"their checks agree, at other cuts", "agree", func(a, b *actor) {
			beginCapture(a)
			run(2, "n+1", a, b)
			beginCapture(b)
			a.log("check", "hash")
			run(1, "n+1", a, b)
			b.log("check", "hash")
			run(100, "n+1", a, b)
		}},
		{"a first event has no parent", onceChecked, func(a, b *actor) {
			a.heads = nil
			first := a.makeAs("lee", "n+1")
			beginCapture(a, b)
			b.apply(first)
			b.apply(a.makeAs("lee", "n+1"))
			run(5, "n+1", a, b)
		}},
		{"a first event has no parent, and a new key", onceChecked, func(a, b *actor) {
			a.heads = nil
			first := a.makeAs("lee", "new+1")
			beginCapture(a, b)
			b.apply(first)
			b.apply(a.makeAs("lee", "new+1"))
			run(5, "n+1", a, b)
		}},
		{"another log has all that came before", onceChecked, func(a, b *actor) {
			beginCapture(b)
			run(5, "n+1", a, b)
		}},
		{"the same, and its first key is new", onceChecked, func(a, b *actor) {
			beginCapture(b)
			run(1, "new+1", a, b)
			run(5, "n+1", a, b)
		}},
		{"a repeat is rightly ignored", onceChecked, func(a, b *actor) {
			again := b.makeAs("kim", "n+1")
			beginCapture(a, b)
			a.apply(again)
			b.botch(again, "n+0")
			run(1, "n+1", a, b)
		}},
		{"a new event is wrongly ignored", "misapplied kim:42 on b [n]", func(a, b *actor) {
			beginCapture(a, b)
			run(1, "n+1", a, b)
			b.botch(a.makeAs("kim", "n+1"), "n+0")
		}},
		{"a write was in flight", onceChecked, func(a, b *actor) {
			flying := a.make("n+5")
			beginCapture(a, b)
			a.apply(b.make("n+3"))
			b.apply(flying)
			run(10, "views+1", b, a)
		}},
		{"their own hashes come to differ", "drift [] between [20 21]", func(a, b *actor) {
			beginCapture(a, b)
			ownHashes(30, 20, a, b)
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			p, a, b := newPlay()
			run(40, "n+1", a, b)
			if c.story(a, b); c.want == onceChecked {
				p.wantDoubts(t, "earlier")
				checkAll(a, b)
				c.want = "agree"
			}
			p.want(t, c.want)
		})
	}
}

// ownHashes has two replicas apply some events. After a number of those, b's own hashes are not a's.
func ownHashes(events, equal int, a, b *actor) {
	for i := range events {
		run(1, "n+1", a, b)
		a.own("h%d", i)
		b.own("h%d%s", i, map[bool]string{true: "-off"}[i >= equal])
	}
}

func TestOwnHashesAreComparedPastAHole(t *testing.T) {
	p, a, b := newPlay()
	run(3, "n+1", a, b)
	p.numbers["kim"]++
	ownHashes(30, 20, a, b)
	run(1, "n+1", a, b)
	p.want(t, "drift [] between [23 24]")
}

func TestOwnHashesAreComparedPastAHealedDrift(t *testing.T) {
	p, a, b := newPlay()
	run(1, "k=1", a, b)
	b.secretly("k=9")
	run(1, "k=2", a, b)
	ownHashes(30, 20, a, b)
	p.want(t, "drift on b [k] between [1 2] healed; lasting drift [] between [22 23]")
	p.want(t, "drift [] between [22 23]", verdict.Query{Since: at("a:10")})
}

func TestOwnHashesDontHideTheKeyThatDrifted(t *testing.T) {
	p, a, b := newPlay()
	for i := range 30 {
		if i == 10 {
			b.secretly("k=99")
		}
		run(1, map[bool]string{true: "k+1", false: "n+1"}[i%20 == 0], a, b)
		a.own("%s", a.hash())
		b.own("%s", b.hash())
	}
	p.want(t, "drift on b [k] between [1 21]")
}

func TestTheOwnHashesOfOpeningRestoresAreCompared(t *testing.T) {
	p, a, b := newPlay()
	run(5, "n+1", a, b)
	beginCapture(a, b)
	for _, replica := range p.actors {
		replica.log("restore", "state")
		replica.own("%s", replica.name)
		replica.make("x+1")
	}
	p.want(t, "drift [] between [1 1]")
}

func TestWholeStatesAreComparedThoughNoEventFollowsTheirRestores(t *testing.T) {
	for _, ownEvents := range []bool{false, true} {
		p, a, b := newPlay()
		a.whole, b.whole = true, true
		b.botch(a.make("n+1"), "n+2")
		beginCapture(a, b)
		for _, replica := range p.actors {
			if replica.log("restore", "state"); ownEvents {
				replica.make("x+1")
			}
		}
		p.want(t, "drift [*] between [0 1]")
	}
}

func TestAResyncFromAHashOnlyCheckHeals(t *testing.T) {
	p, a, b := newPlay()
	openEmpty(b)
	run(1, "n+1", a, b)
	a.secretly("k=9")
	a.log("check", "hash")
	b.state = maps.Clone(a.state)
	b.log("restore", "state")["from"] = object{"replica": "a", "pos": 2}
	for _, key := range []string{"n", "k", "k"} {
		run(1, fmt.Sprint(key, "+1"), a, b)
	}
	p.want(t, "drift on a [k] between [0 2] healed")
}

func TestAFaultOnABusyKeyIsNamedInLogsWithNoRestore(t *testing.T) {
	for want, fault := range map[string]func(b *actor, d deed) bool{
		"skipped a:50 on b [n]":          func(*actor, deed) bool { return true },
		"duplicate a:50 on b [n]":        func(b *actor, d deed) bool { b.apply(d); return false },
		"drift on b [n] between [80 81]": func(b *actor, _ deed) bool { b.secretly("n+5"); return false },
	} {
		p, a, b := newPlay()
		exchange(a, b, 100, func(int) string { return "n+1" }, func(round int, d deed) bool {
			if round == 10 {
				beginCapture(a, b)
			}
			return round == 50 && fault(b, d)
		})
		p.want(t, want)
	}
}

func TestALateLogsFirstCheckShowsADrift(t *testing.T) {
	p, a, b := newPlay()
	run(5, "n+1", a, b)
	beginCapture(a, b)
	run(1, "n+1", a, b)
	b.secretly("n=9")
	b.log("check", "state")
	run(1, "n+1", a, b)
	p.want(t, "drift on b [n] between [1 2]")
}

func TestARestoreThatUndoesASharedDriftIsTheDrift(t *testing.T) {
	p, a, b := newPlay()
	run(1, "n+1", a, b)
	a.secretly("n=9")
	b.secretly("n=9")
	run(1, "n<0", a, b)
	b.secretly("n=1")
	b.log("restore", "state")
	run(1, "n+1", a, b)
	p.want(t, "drift on b [n] between [2 3]")
}

func TestASnapshotFromALogThatWasNeverCapturedIsAGap(t *testing.T) {
	p, a, b := newPlay()
	run(1, "n+1", a, b)
	b.makeAs("x", "n+1")
	beginCapture(b)
	b.log("restore", "state")["from"] = object{"replica": "x", "pos": 3}
	Equal(t, "the answer", answer(ask(t, p.capture(), verdict.Query{Reducer: p.reducer()})), "gap x:1-3")
}

func TestRestoresWithOtherHolesAreAtOtherCuts(t *testing.T) {
	p, a, b := newPlay()
	author := &actor{play: p, state: reducer.Map{}, cut: map[string]uint64{}}
	deeds := []deed{author.makeAs("kim", "title+1"), author.makeAs("kim", "body+1"), author.makeAs("kim", "n+1")}
	for i, replica := range []*actor{a, b} {
		replica.apply(deeds[1-i], deeds[2])
		beginCapture(replica)
		replica.log("restore", "state")["except"] = [][]string{{deeds[i].id.String(), deeds[i].id.String()}}
		replica.apply(deeds[i])
	}
	p.want(t, "agree")
}

func TestReplicasThatBeginUnequalConvictNoHealthyOne(t *testing.T) {
	p, a, b := newPlay()
	c := p.cast("c")
	run(40, "n+1", a, b, c)
	c.secretly("n+1")
	beginCapture(a, b, c)
	for _, replica := range p.actors {
		replica.log("restore", "state")
	}
	c.log("check", "state")
	run(5, "n+1", a, b, c)
	p.wantDoubts(t, "undecided; suspect drift [n] between [0 1]")
}

func TestASnapshotsOwnHashTellsItsSource(t *testing.T) {
	p, a, b := newPlay()
	c := p.cast("c")
	for i := range 4 {
		run(1, "n+1", a, b, c)
		a.own("right %d", i)
		b.own("%s %d", []string{"right", "wrong"}[i/2], i)
	}
	beginCapture(c)
	restore := c.log("restore", "state")
	c.own("wrong 3")
	run(1, "n+1", c)
	c.own("wrong 4")
	p.want(t, "drift [] between [2 3] healing unknown") // it never heals, as it would if c had a's state
	restore["from"] = object{"replica": "b", "pos": 4}
	p.want(t, "drift [] between [2 3]")
}

func TestALateLogIsNotBlamedBeforeItFindsAKeyWritten(t *testing.T) {
	p, a, b := newPlay()
	run(1, "x=1", a, b)
	beginCapture(b)
	run(1, "y=1", a, b)
	run(1, "x=2", a, b)
	p.want(t, "earlier", verdict.Query{Until: at("b:1")})
	Equal(t, "with no suspect", doubts(ask(t, p.capture(), verdict.Query{Reducer: p.reducer(), Until: at("b:1")})), "earlier")
}

func TestAReplicaThatRestartsEmptyHasSkippedWhatItHeld(t *testing.T) {
	p, a, b := newPlay()
	run(5, "x+1", a, b)
	beginCapture(a, b)
	a.log("restore", "state")
	b.log("restore", "state")
	run(2, "x+1", a, b)
	b.state, b.cut = reducer.Map{}, map[string]uint64{}
	b.log("restore", "state")
	run(2, "y+1", a, b)
	p.want(t, "skipped kim:6 on b [x]")
}

func TestAParentThatComesAfterAMoveWasNotSkipped(t *testing.T) {
	p, a, b := newPlay()
	c := p.cast("c")
	parent, child := a.make("x+1"), a.make("y+1")
	b.apply(child, a.make("y+1"))
	c.state, c.cut = b.state, b.cut
	restore := c.log("restore", "state")
	restore["from"], restore["except"] = object{"replica": "b", "pos": 2}, [][]string{{"a:1", "a:1"}}
	c.apply(parent)
	p.want(t, "agree", verdict.Query{Until: at("a:2")})
}

// The two logs' retained records begin at different cuts, and show a key unequal long after that.
func TestADifferenceThatOutlastsTheEdgeOfRetentionIsNoAgreement(t *testing.T) {
	for _, drifts := range []bool{false, true} {
		p, a, b := newPlay()
		b.botch(a.make("k=1"), map[bool]string{false: "k=9", true: "k=1"}[drifts])
		run(60, "n+1", a, b)
		b.secretly("k=9")
		run(1, "k=2", a, b)
		run(5, "n+1", a, b)
		unswept, swept := p.capture(), p.capture()
		p.sweep(t, swept)
		for i, src := range []*memory.Source{unswept, swept} {
			src.Expire(room, "a", 16)
			src.Expire(room, "b", 32)
			Equal(t, fmt.Sprintf("a drift %v, swept %d", drifts, i), gist(ask(t, src, verdict.Query{Reducer: p.reducer()})), "expired")
		}
	}
}

func TestAHealedFaultWhosePeersRecordHasExpiredHasOneAnswer(t *testing.T) {
	p, a, b := newPlay()
	run(15, "n+1", a, b)
	wrong, late := a.make("k=1"), a.make("k=2")
	own := b.make("y+1")
	b.botch(wrong, "k=9")
	b.apply(late)
	a.apply(own)
	run(20, "n+1", a, b)
	unswept, swept := p.capture(), p.capture()
	p.sweep(t, swept)
	var answers []string
	for _, src := range []*memory.Source{unswept, swept} {
		src.Expire(room, "a", 16)
		answers = append(answers, gist(ask(t, src, verdict.Query{Reducer: p.reducer()})))
	}
	Equal(t, "swept", answers[1], answers[0])
}

// Only the snapshot says what a made of those events, and a newer reducer may have made that.
func TestAFaultBeforeALateLogIsNoDriftOfThatLog(t *testing.T) {
	for want, fault := range map[string]func(b *actor, d deed){
		"undecided; suspect misapplied kim:4 on b [k]": func(b *actor, d deed) { b.botch(d, "k+7") },
		"duplicate kim:4 on b [k]":                     func(b *actor, d deed) { b.apply(d, d) },
		"drift [k] between [0 1]":                      func(b *actor, d deed) { b.botch(d, "k+7"); b.actors[0].secretly("k+2") },
	} {
		p, a, b := newPlay()
		run(3, "n+1", b, a)
		fault(b, a.makeAs("kim", "k+1"))
		run(3, "n+1 k+1", b, a)
		beginCapture(a)
		a.log("restore", "state")
		run(3, "n+1", b, a)
		p.wantDoubts(t, want)
	}
}
