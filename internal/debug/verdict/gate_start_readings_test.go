package verdict_test

import (
	"encoding/json"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
)

// readings spells a room's answer with its culprit's readings, which the sweeper must list too.
func (p *play) readings(t *testing.T) string {
	t.Helper()
	report, swept := p.askEveryWay(t, p.capture())
	if report.Culprit == nil {
		return doubts(report)
	}
	Equal(t, "the listed readings", fmt.Sprint(swept.Splits[0].Readings), fmt.Sprint(report.Culprit.Readings))
	return fmt.Sprint(gist(report), " ", report.Culprit.Readings)
}

// openEmpty has each replica's log begin with a restore of the empty state.
func openEmpty(actors ...*actor) {
	for _, a := range actors {
		a.log("restore", "state")
	}
}

// In each, b is either at fault, or healthy with one event before its log, of which no record hints but for unequal first hashes.
func TestAFirstPositionThatIsGivenByNumberRulesOutNoEarlierEvent(t *testing.T) {
	unmentioned := func(b *actor, late bool) {
		if !late {
			b.secretly("k+5")
			return
		}
		b.apply(deed{id: history.ID{Origin: "u", Seq: 1}, payload: "k+5"})
		beginCapture(b)
	}
	for want, past := range map[string]func(a, b *actor, late bool){
		"earlier; suspect skipped v:1 on b [cold]": func(a, b *actor, late bool) {
			parent, child := a.makeAs("u", "n+1"), a.makeAs("v", "cold=1")
			if late {
				b.apply(child)
				beginCapture(b)
			}
			b.apply(parent)
			run(2, "n+1", a, b)
		},
		"earlier; suspect drift on b [k] between [0 3]": func(a, b *actor, late bool) {
			unmentioned(b, late)
			b.apply(a.make("n+1"), a.make("n+1"), a.make("k+1"))
		},
		"earlier; suspect drift [*] between [0 1]": func(a, b *actor, late bool) {
			a.whole, b.whole = true, true
			unmentioned(b, late)
			b.apply(a.make("n+1"), a.make("n+1"))
		},
	} {
		faulty, a, b := newPlay()
		past(a, b, false)
		late, a, b := newPlay()
		past(a, b, true)
		sameRecords(t, faulty, late)
		Equal(t, "the answer", faulty.readings(t), want)
	}
}

func TestWhatRulesOutALateStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // the sweeper waits out a hole's grace
		for name, proof := range map[string]func(a, b *actor){
			"a use of the key": func(a, b *actor) { run(1, "cold+1", a, b) },
			"a check":          func(_, b *actor) { b.log("check", "hash") },
		} {
			p, a, b := newPlay()
			run(2, "n+1", a, b)
			a.makeAs("v", "cold+1")
			run(2, "n+1", a, b)
			proof(a, b)
			Equal(t, name, p.readings(t), "skipped v:1 on b [cold] []")
		}
		for _, kind := range []string{"restore", "check"} {
			p, a, b := newPlay()
			b.log(kind, "state")
			run(1, "n+1", a, b)
			b.secretly("k+5")
			run(1, "k+1", a, b)
			Equal(t, "a drift after a "+kind, len(ask(t, p.capture(), verdict.Query{Reducer: p.reducer()}).Culprit.Readings), 0)
		}
	})
}

// The peer's log ends before the record that shows the drift, so no pass finds that.
func TestALoneDriftPassesTheGate(t *testing.T) {
	for opens, want := range map[bool]string{false: "earlier; suspect drift on b [k] between [0 3]", true: "drift on b [k] between [1 4]"} {
		p, a, b := newPlay()
		if opens {
			openEmpty(b)
		}
		b.secretly("k+5")
		b.apply(a.make("n+1"), a.make("n+1"))
		b.apply(deed{id: history.ID{Origin: "u", Seq: 1}, payload: "k+1"})
		report := Must(verdict.LoneDrift(t.Context(), p.capture(), verdict.Query{Room: room, Reducer: p.reducer()}, b.end(), a.end(), false))
		Equal(t, "the answer", doubts(report), want)
	}
}

// Either a drifts, or both began from a stored state, which b never shows. The check's cut rules out any event before a's log.
func TestADriftAtAFirstCheckHasTheRecordsOfAStoredState(t *testing.T) {
	past := func(stored bool) (*play, *actor, *actor) {
		p, a, b := newPlay()
		a.secretly("k=9 j=1")
		if stored {
			b.secretly("k=9 j=1")
		}
		run(1, "n+1", a, b)
		a.log("check", "state")
		return p, a, b
	}
	drifted, _, _ := past(false)
	stored, a, b := past(true)
	sameRecords(t, drifted, stored)
	Equal(t, "the answer", stored.readings(t), "earlier; suspect drift on a [j k] between [0 2]")
	swept := stored.sweep(t, stored.capture())
	Equal(t, "anything is listed", len(swept.Splits) > 0 || swept.Suspect != nil || swept.Unexplained != "", false)
	drifted.actors[1].log("check", "hash")
	Equal(t, "once b shows that it began empty", drifted.readings(t), "drift on a [j k] between [0 2] []")

	run(1, "j+1", a, b)
	Equal(t, "once b finds a value", gist(ask(t, stored.capture(), verdict.Query{Reducer: stored.reducer()})), "earlier")
}

// Both logs find a value that neither wrote. So the replicas may differ in any key that no record gives.
func TestLogsThatFindAValueAgreeOnlyAfterChecks(t *testing.T) {
	past := func(cold string) (*play, *actor, *actor) {
		p, a, b := newPlay()
		a.secretly("k=5 cold=1")
		b.secretly("k=5 " + cold)
		run(2, "k+1", a, b)
		return p, a, b
	}
	unequal, _, _ := past("cold=2")
	equal, a, b := past("cold=1")
	sameRecords(t, unequal, equal)
	equal.want(t, "earlier")
	checkAll(a, b)
	equal.want(t, "agree")
}

func TestADriftAtAFirstCheckIsNamedWhateverItsKeysAreCalled(t *testing.T) {
	p, a, b := newPlay()
	run(1, "z+1", a, b)
	a.secretly("a=1 b=1 c=1 d=1 e=1 f=1 g=1 h=1 z=5")
	a.log("check", "state")
	Equal(t, "the outcome", ask(t, p.capture(), verdict.Query{Reducer: p.reducer()}).Outcome, report.Split)
}

func TestAJoinerThatOpensEmptyAndLoadsRulesOutNoStoredState(t *testing.T) {
	p, a, b := newPlay()
	a.secretly("k=9")
	b.secretly("k=9")
	run(1, "n+1", a, b)
	a.log("check", "state")
	c := p.cast("c")
	openEmpty(c)
	c.restores(a, "", "state", true)
	run(1, "n+1", a, b, c)
	Equal(t, "the answer", gist(ask(t, p.capture(), verdict.Query{Reducer: p.reducer()})), "earlier")
}

func TestAHealthyRoomThatBeganStoredHasNoSkip(t *testing.T) {
	p, a, b := newPlay()
	first, stored := a.makeAs("u", "n+1"), a.makeAs("v", "cold=1")
	b.apply(stored)
	beginCapture(b)
	b.apply(first)
	run(2, "n+1", a, b)
	src := p.capture()
	src.Automatic = true
	Equal(t, "the answer", doubts(ask(t, src, verdict.Query{Reducer: p.reducer()})), "earlier; suspect skipped v:1 on b [cold]")
}

func TestASkipLongAfterALogBeganNeedsNoOpeningRestore(t *testing.T) {
	p, a, b := newPlay()
	run(20, "n+1", a, b)
	a.makeAs("v", "cold=1")
	run(2, "n+1", a, b)
	p.spaceOut(time.Second)
	src := p.capture()
	src.Automatic = true
	Equal(t, "the answer", gist(ask(t, src, verdict.Query{Reducer: p.reducer()})), "skipped v:1 on b [cold]")
}

func TestALoaderShowsNoDriftOfASourceThatBeganStored(t *testing.T) {
	p, a, b := newPlay()
	a.secretly("k=9")
	b.secretly("k=9")
	run(1, "n+1", a, b)
	beginCapture(b)
	b.log("restore", "state")["from"] = object{"replica": "a", "pos": 1, "hash": a.hash()}
	run(2, "n+1", a, b)
	if r := ask(t, p.capture(), verdict.Query{Reducer: p.reducer()}); r.Outcome == report.Split {
		t.Errorf("a healthy room gets %s", gist(r))
	}
	p.want(t, "earlier", verdict.Query{States: []history.Place{a.end(), b.end()}})
}

// skipByAClock asks about a skip after some events, in logs with automatic positions and no opening restore.
func skipByAClock(t *testing.T, before int, clock func(record time.Duration) time.Duration) string {
	p, a, b := newPlay()
	run(before, "n+1", a, b)
	a.makeAs("v", "cold=1")
	run(2, "n+1", a, b)
	for _, replica := range p.actors {
		for i, record := range replica.records {
			record["time"] = time.Unix(1.7e9, 0).Add(clock(time.Duration(i)))
		}
	}
	src := p.capture()
	src.Automatic = true
	return gist(ask(t, src, verdict.Query{Reducer: p.reducer()}))
}

func TestNoStepOfAClockDecidesWhetherASkipIsNamed(t *testing.T) {
	setBack := func(n time.Duration) time.Duration { return n*1e9 - min(n, 1)*3600e9 }
	setOn := func(n time.Duration) time.Duration { return n*1e7 + min(n, 1)*15e9 }
	Equal(t, "a minute in", skipByAClock(t, 60, setBack), "skipped v:1 on b [cold]")
	Equal(t, "20 ms in", skipByAClock(t, 2, setOn), "earlier")
}

// A file with no times is stamped as it is read, as a busy room's records are.
//
// Limit: In a file with no times, positions or opening restore, a skip that no value shows is only a suspect. What to do: open each
// log with a `restore`.
func TestASkipInALogWithNoTimesHasTheRecordsOfALateStart(t *testing.T) {
	var records [2]string
	for past, skips := range []bool{true, false} {
		p, a, b := newPlay()
		var deeds []deed
		for range 300 {
			deeds = append(deeds, a.make("n+1"))
		}
		if overtaking := a.makeAs("v", "cold=1"); !skips {
			b.apply(overtaking)
			beginCapture(b)
		}
		b.apply(append(deeds, a.make("n+1"))...)
		Equal(t, "the states are equal", a.hash() == b.hash(), !skips)
		records[past] = string(Must(json.Marshal([][]object{a.records, b.records})))
		src := p.capture()
		src.Automatic = true
		r := ask(t, src, verdict.Query{Reducer: p.reducer()})
		Equal(t, "the answer", gist(r), "earlier")
		Equal(t, "the suspect", gist(&report.Report{Outcome: report.Split, Culprit: r.Suspect}), "skipped v:1 on b [cold]")
	}
	Equal(t, "the records", records[0], records[1])
}

func TestOwnHashesOfLateLogsConvictNoReplicaThatOpensWithARestore(t *testing.T) {
	p, a, b := newPlay()
	c := p.cast("c")
	toA, fromA := b.make("t+1"), a.make("z+1")
	c.apply(toA)
	beginCapture(a, b, c)
	deliver := func(d deed, actors ...*actor) {
		for _, to := range actors {
			to.apply(d)
			to.own("%s", to.hash())
		}
	}
	a.log("restore", "state")
	a.own("%s", a.hash())
	deliver(fromA, b, c)
	deliver(toA, a)
	for _, key := range "tzy" {
		d := a.make("%c+1", key)
		a.own("%s", a.hash())
		deliver(d, b, c)
	}
	for _, each := range p.actors {
		each.log("check", "state")
		each.own("%s", each.hash())
	}
	Equal(t, "the answer", gist(ask(t, p.capture(), verdict.Query{Reducer: p.reducer()})), "earlier")
}

func TestARepeatFromBeforeTheLogsOfWholeStatesIsNoSkipOfThePeer(t *testing.T) {
	for want, repeated := range map[string]bool{"earlier; suspect skipped u:1 on b [*]": true, "skipped u:1 on b [*] []": false} {
		p, a, b := newPlay()
		a.whole, b.whole = true, true
		if first := a.makeAs("u", "z+9"); repeated {
			b.apply(first)
			beginCapture(a, b)
			a.apply(first)
		}
		run(6, "n+1", a, b)
		Equal(t, "the answer", p.readings(t), want)
	}
}

func TestASkipAfterAnOpeningRestoreIsNamed(t *testing.T) {
	p, a, b := newPlay()
	openEmpty(a, b)
	a.make("cold=1")
	run(2, "n+1", a, b)
	Equal(t, "the answer", p.readings(t), "skipped a:1 on b [cold] []")
}
