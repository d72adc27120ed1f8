package verdict_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/reducer"
)

// badResyncs has b load a's snapshot twice, and get k wrong each time.
func badResyncs(a, b *actor) {
	for range 2 {
		a.log("check", "hash")
		b.secretly("k=9")
		b.log("restore", "state")["from"] = object{"replica": "a", "pos": len(a.records)}
		run(1, "n+1", a, b)
	}
}

func TestARestoreThatIsWrongAgainProvesNoHealing(t *testing.T) {
	p, a, b := newPlay()
	run(1, "k=1", a, b)
	badResyncs(a, b)
	p.want(t, "drift on b [k] between [1 2] healing unknown; lasting drift on b [k] between [3 4]")
	Equal(t, "held since", ask(t, p.capture(), verdict.Query{Reducer: p.reducer()}).Lasting.HeldSince, history.Pos(2))
	Equal(t, "the listed healing", p.sweep(t, p.capture()).Splits[0].Healed, report.HealingUnknown)
}

func TestASplitThatMayLastIsNotPassedOverAsHealed(t *testing.T) {
	p, a, b := newPlay()
	b.botch(a.make("k=1"), "k=7")
	run(1, "k=2", a, b)
	badResyncs(a, b)
	p.want(t, "misapplied a:1 on b [k] healed; lasting drift on b [k] between [2 3] healing unknown")
}

func TestADriftThatACheckShowsGivesTheCheckBefore(t *testing.T) {
	for _, before := range []history.Pos{0, 4} {
		p, a, b := newPlay()
		run(3, "k+1", a, b)
		if before > 0 {
			b.log("check", "hash")
		}
		run(3, "k+1", a, b)
		b.secretly("k=99")
		b.log("check", "state")
		src := p.capture()
		for _, way := range []string{"unswept", "swept"} {
			Equal(t, way, *ask(t, src, verdict.Query{Reducer: p.reducer()}).Culprit.Checked, before)
			p.sweep(t, src)
		}
	}
}

func TestOwnHashesThatDifferAtACheckAreTheCause(t *testing.T) {
	p, a, b := newPlay()
	run(3, "k+1", a, b)
	checkAll(a, b)
	a.own("one")
	b.own("other")
	c := ask(t, p.capture(), verdict.Query{Reducer: p.reducer()}).Culprit
	Equal(t, "the drift", fmt.Sprint(c.Cause, c.Evidence.OwnHashes), "own_hash[one other]")
}

func TestAnExpiredDifferenceIsListedOnceAKeyShowsIt(t *testing.T) {
	p, a, b := newPlay()
	b.botch(a.make("k=1"), "k=9")
	run(40, "n+1", a, b)
	for _, used := range []bool{false, true} {
		if used {
			run(1, "k+1", a, b)
			run(3, "n+1", a, b)
		}
		src := p.capture()
		src.Expire(room, "a", 32)
		src.Expire(room, "b", 32)
		Equal(t, fmt.Sprint("listed, with the key used again: ", used), p.sweep(t, src).Unexplained != "", used)
		refused := ask(t, src, verdict.Query{Reducer: p.reducer()})
		Equal(t, "the answer", gist(refused), "expired")
		Equal(t, refused.Detail, strings.Contains(refused.Detail, "aren't known to be equal"), true)
	}
}

// An event copies a list's name to a card, and lists only the card. In the sound past b gets the rename after it. In the other b had that, and misapplies the copy.
//
// Limit: A healthy room is refused as `expired` while an event that reads a key which it doesn't list lies at the edge of
// retention. What to do: list every key that is read, or ask later.
func TestAPassingDifferenceAtTheEdgeOfRetentionHasATwinWithAFault(t *testing.T) {
	var kept [2]string
	for i, sound := range []bool{true, false} {
		p, a, b := newPlay()
		p.rule = func(event reducer.Event, state reducer.State) error {
			if slices.Contains(words(event), "copy") {
				state.Set("card", state.Get("list"))
			}
			return compute(event, state)
		}
		run(14, "list=1", a, b)
		rename, copying := a.make("list=2"), deed{id: history.ID{Origin: "u", Seq: 1}, payload: "copy"}
		if a.apply(copying); sound {
			b.apply(copying, rename)
		} else {
			b.apply(rename)
			b.botch(copying, "card=1")
		}
		for _, side := range []string{"before", "after"} {
			delete(a.records[15][side].(object), "list")
		}
		run(3, "card=5", a, b)
		src := p.capture()
		src.Expire(room, "a", 16)
		src.Expire(room, "b", 16)
		refused := ask(t, src, verdict.Query{Reducer: p.reducer()})
		Equal(t, "the answer", gist(refused), "expired")
		Equal(t, "its words", refused.Detail, `replicas "a" and "b" aren't known to be equal where the range begins, on key "card"`)
		kept[i] = string(Must(json.Marshal([]any{a.records[16:], b.records[16:], b.values()})))
	}
	Equal(t, "the records that are kept", kept[0], kept[1])
}

func TestALateParentHidesNoExpiredDifference(t *testing.T) {
	for result, want := range map[string]string{"k=1": "agree", "k=9": "expired"} {
		p, a, b := newPlay()
		b.botch(a.make("k=1"), result)
		run(40, "n+1", a, b)
		late := a.makeAs("u", "m+1")
		run(3, "n+1", a, b)
		b.log("check", "hash")
		heir := p.cast("c")
		heir.state, heir.cut, heir.heads = maps.Clone(b.state), maps.Clone(b.cut), slices.Clone(b.heads)
		heir.log("restore", "hash")["from"] = object{"replica": "b", "pos": len(b.records)}
		heir.apply(late)
		src := p.capture()
		src.Expire(room, "a", 32)
		src.Expire(room, "b", 32)
		for _, named := range [][]string{nil, {"a", "b"}, {"a", "c"}} {
			Equal(t, fmt.Sprint(result, " on ", named), gist(ask(t, src, verdict.Query{Reducer: p.reducer(), Replicas: named})), want)
		}
	}
}

func TestAReplicaThatGetsEveryEventWrongDoesNotDiscreditTheReducer(t *testing.T) {
	for faulty := range 2 {
		p, _, _ := newPlay()
		wrong, right := p.actors[faulty], p.actors[1-faulty]
		for i := range 5 {
			wrong.botch(right.make("k%d=1", i), fmt.Sprintf("k%d=9", i))
		}
		swept := p.sweep(t, p.capture())
		Equal(t, "the reducer is called wrong", swept.WrongReducer, false)
		Equal(t, "the replica", swept.Splits[0].Replica, wrong.name)
	}
}

func TestAHoleInASilentLogIsNotSaidToLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld("a: p:1 x+1, p:2 y+1\nb: check, p:2 y+1")
		w.SetTail(room, "b", source.Silent)
		s := w.sweeper(w)
		Must(s.Sweep(t.Context(), room))
		time.Sleep(time.Minute)
		said := Must(s.Sweep(t.Context(), room)).Unexplained
		Equal(t, said, strings.Contains(said, "or whether they still do"), true)
	})
}
