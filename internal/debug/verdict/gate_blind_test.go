package verdict_test

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/reducer"
)

// runningRoom has both logs begin with no restore, after some events.
func runningRoom() (p *play, a, b *actor) {
	p, a, b = newPlay()
	run(3, "n+1", a, b)
	beginCapture(a, b)
	return p, a, b
}

func TestAListingIsHeldAgainstALogWithNoHash(t *testing.T) {
	for _, kind := range []string{"check", "restore"} {
		for effect, want := range map[string]string{"k=1": "agree", "k=2": "earlier", "": "earlier"} {
			t.Run(kind+" after "+effect, func(t *testing.T) {
				p, a, b := runningRoom()
				b.botch(a.make("k=1"), effect)
				beginCapture(b)
				if kind == "check" {
					run(200, "n+1", a, b)
				}
				b.log(kind, "state")
				run(200, "n+1", a, b)
				p.want(t, "earlier")
				a.log("check", "hash")
				a.make("k2=1")
				p.want(t, want)
			})
		}
	}
}

func TestAListingIsNotHeldAgainstEventsThatOnlyOneHas(t *testing.T) {
	for _, ahead := range []int{0, 1} {
		p, a, b := runningRoom()
		b.apply(a.make("k=1"))
		beginCapture(b)
		run(5, "n+1", a, b)
		checkAll(a, b)
		p.actors[ahead].makeAs("u", "k=2")
		b.log("check", "state")
		p.want(t, "agree")
	}
}

func TestARestartOfALateLogMendsNothing(t *testing.T) {
	for _, c := range []struct{ name, form, resync, want string }{
		{"by its hash", "hash", "", "duplicate a:1 on a [k]"},
		{"listed", "state", "", "duplicate a:1 on a [k]"},
		{"a listed resync", "state", "k=1", "duplicate a:1 on a [k] healed"},
	} {
		t.Run(c.name, func(t *testing.T) {
			p, a, b := runningRoom()
			twice := a.make("k+1")
			b.apply(twice)
			a.apply(twice)
			run(5, "n+1", a, b)
			a.secretly(c.resync)
			a.log("restore", c.form)
			run(5, "n+1", a, b)
			b.log("check", "hash")
			p.want(t, "duplicate a:1 on a [k] healing unknown") // nothing traces that snapshot, or says what b's hash holds
			run(1, "k+1", a, b)
			p.want(t, c.want)
		})
	}
}

func TestABadRestartAfterASkip(t *testing.T) {
	for _, form := range []string{"state", "hash"} {
		t.Run(form, func(t *testing.T) {
			p, a, b := newPlay()
			openEmpty(a, b)
			b.apply(a.make("y+1"))
			a.make("k=2")
			b.apply(a.make("x+1"))
			delete(b.state, "y")
			b.log("restore", form)
			b.apply(a.make("x+1"), a.make("y+1"))
			p.want(t, "skipped a:2 on b [k]"+map[string]string{"hash": " healing unknown"}[form]) // no record gives k again
		})
	}
}

func TestUntilBeforeALateLogsFirstHole(t *testing.T) {
	for _, first := range []string{"x+1", "v+1"} {
		p, a, b := newPlay()
		b.apply(a.makeAs("y", "x+1"))
		beginCapture(b)
		concurrent := []deed{{id: history.ID{Origin: "z", Seq: 1}, payload: first}, {id: history.ID{Origin: "z", Seq: 2}, payload: "x+1"}}
		a.apply(concurrent...)
		b.apply(concurrent...)
		b.apply(a.make("w+1"))
		p.want(t, "earlier")
		checkAll(a, b)
		p.want(t, "agree")
		for _, until := range []verdict.Bound{{Replica: "a", Pos: 3}, {Replica: "b", Pos: 2}} {
			if r := ask(t, p.capture(), verdict.Query{Reducer: p.reducer(), Until: until}); r.Outcome == report.Split {
				t.Errorf("after %s, until %v a healthy room got %s", first, until, gist(r))
			}
		}
	}
}

func TestABadFirstSnapshotIsNamedFromFewReplays(t *testing.T) {
	t.Parallel()
	for _, botched := range []bool{false, true} {
		p, a, b := newPlay()
		for i := range 20_000 {
			b.apply(a.make("k%d+1", i%50))
		}
		if !botched {
			b.secretly("k1+7")
		} else {
			last := b.make("k1+1")
			a.botch(last, "k1+8")
		}
		beginCapture(b)
		b.log("restore", "state")
		run(5, "k1+1", a, b)
		src := p.capture()
		unswept := ask(t, src, verdict.Query{Reducer: p.reducer()})
		p.sweep(t, src)
		swept := ask(t, src, verdict.Query{Reducer: p.reducer()})
		Equal(t, "the answer", doubts(swept), doubts(unswept))
		Equal(t, "it is misapplied", splitsIn(swept)[0].Kind == report.Misapplied, botched)
		if swept.Replayed > 5000 {
			t.Errorf("a swept room took %d replays", swept.Replayed)
		}
	}
}

func TestAColdKeyDriftsAfterEqualOpeningHashes(t *testing.T) {
	for _, c := range []struct{ name, replicas, drifts, next, want string }{
		{"the first of three", "abc", "a", "title+1", "drift on a [title] between [22 23]"},
		{"the second of three", "abc", "b", "title+1", "drift on b [title] between [22 23]"},
		{"healed", "abc", "c", "title=5", "drift on c [title] between [22 23] healed"},
		{"one of two", "ab", "a", "title+1", "drift [title] between [22 23]"},
		{"two of four", "abcd", "ac", "title+1", "drift [title] between [22 23]"},
		{"all alike", "abc", "abc", "title+1", "agree"},
	} {
		t.Run(c.name, func(t *testing.T) {
			p, a, _ := newPlay()
			for _, name := range c.replicas[2:] {
				p.cast(string(name))
			}
			everywhere := func(payload string) {
				made := a.make("%s", payload)
				for _, other := range p.actors[1:] {
					other.apply(made)
				}
			}
			everywhere("title=1")
			beginCapture(p.actors...)
			for _, each := range p.actors {
				each.log("restore", "hash")
			}
			for range 20 {
				everywhere("n+1")
			}
			for _, each := range p.actors {
				if each.log("check", "hash"); strings.Contains(c.drifts, each.name) {
					each.secretly("title=9")
				}
			}
			everywhere(c.next)
			everywhere("n+1")
			p.want(t, c.want)
		})
	}
}

func TestTwoThatShareAFaultOutvoteNoLoader(t *testing.T) {
	p, a, b := newPlay()
	c := p.cast("c")
	made := c.make("k+1")
	a.botch(made, "k+2")
	b.botch(made, "k+2")
	beginCapture(c)
	c.log("restore", "state")
	run(3, "k+1", a, b, c)
	p.wantDoubts(t, "undecided; suspect misapplied c:1 on a [k]")
}

// The merge has the parent's effect, so the hash has changed by more than the lost key.
func TestABadMergeOfALateParentIsNoLastingSkip(t *testing.T) {
	for _, form := range []string{"state", "hash"} {
		p, a, b := newPlay()
		b.apply(a.make("y+1"))
		a.make("k=2")
		b.apply(a.make("x+1"))
		b.secretly("k=2")
		delete(b.state, "y")
		b.log("restore", form)
		b.apply(a.make("x+1"), a.make("y+1"))
		if r := ask(t, p.capture(), verdict.Query{Reducer: p.reducer()}); r.Outcome == report.Agree || r.Culprit != nil && r.Culprit.Kind == report.Skipped && r.Culprit.Healed == report.Unhealed {
			t.Errorf("by its %s it got %s", form, gist(r))
		}
	}
}

func TestAStaleGuessOverridesNoNamedSource(t *testing.T) {
	p, a, b := newPlay()
	b.apply(a.make("n+1"))
	beginCapture(a, b)
	a.log("restore", "state")
	b.log("restore", "state")
	for _, name := range []string{"b2", "b3"} {
		b.log("check", "state")
		next := p.cast(name)
		next.state, next.cut, next.heads = b.state, b.cut, b.heads
		next.log("restore", "state")["from"] = object{"replica": b.name, "pos": len(b.records)}
		b = next
	}
	run(2, "n+1", a, b)
	all, src := p.actors, &memory.Source{Interval: 16, SpanSize: 64}
	for _, arrived := range [][]*actor{{all[3]}, {all[1]}, {all[2], all[0]}} {
		p.actors = arrived
		p.captureMore(src, 0)
		for _, each := range arrived {
			src.SetTail(room, each.name, source.Closed)
		}
		p.sweep(t, src)
	}
	Equal(t, "the replicas that are behind", len(ask(t, src, verdict.Query{Reducer: p.reducer()}).Behind), 0)
}

func TestASkipIsNamedThoughOneOfItsKeysIsUnknown(t *testing.T) {
	p, a, b := newPlay()
	lost := []deed{b.make("k=1 n+1"), b.make("n+1")}
	beginCapture(b)
	b.log("restore", "hash")
	lost = append(lost, b.make("n+1"))
	a.make("k=1 n+1")
	b.apply(a.make("n+1"))
	a.apply(lost...)
	run(3, "n+1", a, b)
	p.want(t, "skipped a:1 on b [n]")
}

// In one room b gets k wrong, and a later write heals that. The other is sound: an event raises k only while that is 1, and a had
// the later write first. Once b's record of that event has expired, the two leave the same records.
//
// Limit: After expiry, a difference that heals before each side has all that the other has lost lies before the range. What to do:
// export rooms that you will need.
func TestTwinsOfADifferenceThatHealsAtTheEdgeOfRetention(t *testing.T) {
	var kept [2]string
	for i, sound := range []bool{false, true} {
		p, a, b := newPlay()
		p.rule = func(event reducer.Event, state reducer.State) error {
			if slices.Contains(words(event), "raise") && string(state.Get("k")) == "1" {
				state.Set("k", []byte("9"))
			}
			return compute(event, state)
		}
		b.botch(a.make("k=1"), map[bool]string{false: "k=9", true: "k=1"}[sound])
		late := a.make("k=2")
		a.apply(b.make("n+1 raise"))
		for _, side := range []string{"before", "after"} { // it changed nothing there
			delete(a.records[2][side].(object), "k")
		}
		b.apply(late)
		p.want(t, map[bool]string{false: "misapplied a:1 on b [k] healed", true: "agree"}[sound])
		src := &memory.Source{Interval: 2}
		p.captureMore(src, 0)
		Equal(t, "what has expired", int(src.Expire(room, "b", 2)), 2)
		report := ask(t, src, verdict.Query{Reducer: p.reducer()})
		Equal(t, "the answer", gist(report), "agree")
		Equal(t, "where its range begins", string(Must(json.Marshal(report.Begins))), `[{"replica":"a","pos":3},{"replica":"b","pos":2}]`)
		Equal(t, "the replicas end equal", a.hash(), b.hash())
		kept[i] = string(Must(json.Marshal([]any{a.records, b.records[2:], b.values()})))
	}
	Equal(t, "the records that are kept", kept[0], kept[1])
}

func TestAResyncOfALateLogHealsOnceBothGiveTheKey(t *testing.T) {
	p, a, b := runningRoom()
	twice := a.make("k+1")
	b.apply(twice)
	a.apply(twice)
	a.log("check", "hash")
	run(5, "n+1", a, b)
	a.secretly("k=1")
	a.log("restore", "hash")
	run(5, "n+1", a, b)
	p.want(t, "duplicate a:1 on a [k] healing unknown")
	b.log("check", "hash")
	p.want(t, "duplicate a:1 on a [k] healing unknown") // nothing says where that snapshot is from
	run(1, "k+1", a, b)
	p.want(t, "duplicate a:1 on a [k] healed")
}

func TestABadRestartInAnOlderRoomIsADrift(t *testing.T) {
	for _, start := range []string{"state", "hash", "expired", "whole"} {
		for fault, want := range map[string]string{"restart": "drift on b", "resync": "drift on a"} {
			t.Run(start+"/"+fault, func(t *testing.T) {
				p, a, b := newPlay()
				for _, each := range []*actor{a, b, p.cast("c")} {
					each.whole = start == "whole"
				}
				if run(3, "n+1", a, p.actors[1:]...); start != "expired" {
					beginCapture(p.actors...)
					for _, each := range p.actors {
						each.log("restore", start)
					}
				}
				run(40, "n+1", a, p.actors[1:]...)
				for _, each := range p.actors {
					each.log("check", "hash")
				}
				if run(2, "n+1", a, p.actors[1:]...); fault == "resync" { // from a, whose running hash misses its drift
					a.secretly("n+7")
					run(2, "n+1", a, p.actors[1:]...)
				}
				b.secretly("n+7")
				b.log("restore", "state")
				run(2, "n+1", a, p.actors[1:]...)
				src := p.capture()
				for i := 0; i < len(p.actors) && start == "expired"; i++ {
					src.Expire(room, p.actors[i].name, 16)
				}
				for range 2 {
					if got := gist(ask(t, src, verdict.Query{Reducer: p.reducer()})); !strings.HasPrefix(got, want) || strings.Contains(got, "healed") {
						t.Errorf("got %s, want %s", got, want)
					}
					p.sweep(t, src)
				}
			})
		}
	}
}
