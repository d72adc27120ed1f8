package verdict_test

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/expected"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/internal/format/lines"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/reducer"
)

func TestAHoleAtALiveEndIsListedOnceItHasLasted(t *testing.T) {
	for name, c := range map[string]struct {
		comes, restarts bool
		want            int
	}{"it comes": {true, false, 0}, "it doesn't": {false, false, 1}, "nor do sweepers last": {false, true, 1}} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld("a: p:1 x+1, p:2 y+1\nb: check, p:2 y+1")
			w.SetTail(room, "b", source.Live)
			s := w.sweeper(w)
			visit := func() visit.Swept {
				if time.Sleep(time.Second); c.restarts {
					s = w.sweeper(w)
					Must(s.Sweep(t.Context(), room))
				}
				return Must(s.Sweep(t.Context(), room))
			}
			for second := range 9 {
				if swept := visit(); len(swept.Splits) > 0 || !swept.Again {
					t.Fatalf("%s: after %d s: %+v", name, second, swept)
				}
			}
			if c.comes {
				w.play("b", "p:1 x+1")
			}
			for range 3 {
				visit()
			}
			if swept := visit(); len(swept.Splits) != c.want || swept.Again {
				t.Errorf("%s: %+v", name, swept)
			}
		})
	}
}

func TestAHoleInAGrowingLogIsListedSoonAfterItsGraceByCallsWhenDue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld("a: p:1 x+1, p:2 y+1\nb: check, p:2 y+1")
		w.SetTail(room, "b", source.Live)
		s, began := w.sweeper(w), time.Now()
		for seq := 3; time.Since(began) < 14*time.Second; seq++ {
			swept := Must(s.Sweep(t.Context(), room))
			if len(swept.Splits) > 0 {
				Equal(t, "still due", swept.Due, time.Time{})
				return
			}
			Equal(t, "due after", swept.Due.Sub(began), 10*time.Second)
			time.Sleep(max(time.Until(swept.Due), time.Second))
			for _, replica := range []string{"a", "b"} {
				w.play(replica, fmt.Sprintf("p:%d y+1", seq))
			}
		}
		t.Error("it isn't listed")
	})
}

func TestAParentThatComesBehindManyEventsIsNotListedAtAClose(t *testing.T) {
	for _, tail := range []source.Tail{source.Closed, source.Live} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld("a: p:1 x+1, p:2 x+1\nb: p:1 x+1")
			w.SetTail(room, "b", source.Live)
			s := w.sweeper(w)
			s.Pace = 0
			for second := range 30 {
				switch second {
				case 1:
					for n := 3; n < 70; n++ {
						w.play("a", fmt.Sprintf("p:%d x+1", n))
						w.play("b", fmt.Sprintf("p:%d x+1", n))
					}
				case 4:
					w.play("b", "p:2 x+1")
					w.SetTail(room, "b", tail)
				}
				if swept := Must(s.Sweep(t.Context(), room)); len(swept.Splits) > 0 || second > 20 && !swept.Due.IsZero() {
					t.Fatalf("after %d s: %+v", second, swept)
				}
				time.Sleep(time.Second)
			}
		})
	}
}

func TestADriftThatOwnHashesShowedFirstIsListedByItsKeyOnceThatShowsIt(t *testing.T) {
	w := newWorld("a: p:1 x+1 own 1, p:2 y+1 own 2, p:3 y+1 own 3\nb: p:1 x+1 own 1, p:2 y+1 own 9, p:3 y+1 own 8")
	s := w.sweeper(w)
	Equal(t, "splits at first", len(sweep(t, s).Splits), 1)
	for replica, before := range map[string]int{"a": 1, "b": 7} {
		w.write(replica, 4, `"id":"p:4","payload":"x+1","before":{"x":%d},"after":{"x":%d},"own_hash":"4%[1]d"`, before, before+1)
	}
	splits := sweep(t, s).Splits
	Equal(t, "splits then", len(splits), 1)
	Equal(t, "the listed split", fmt.Sprint(splits[0].Kind, " on ", splits[0].Replica, splits[0].Keys), "drift on b[x]")
}

func TestAHoleInALogThatClosedToMoveHasItsGraceToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, a, b := newPlay()
		a.make("x+1")
		b.apply(a.make("y+1"))
		b.log("check", "state")
		src := p.capture()
		s := visit.NewSweeper(src, src, p.reducer())
		for second := range 14 {
			swept := Must(s.Sweep(t.Context(), room))
			if second < 10 && (len(swept.Splits) > 0 || !swept.Again) || second == 13 && (len(swept.Splits) != 1 || swept.Again) {
				t.Fatalf("after %d s: %+v", second, swept)
			}
			time.Sleep(time.Second)
		}
	})
}

func TestTheRightReducerListsWhatAWrongOneSwept(t *testing.T) {
	w := newWorld("a: p:1 x=1, q:1 x=2\nb: q:1 x=2, p:1 x=1")
	wrong := visit.NewSweeper(w, w, reducer.Func("wrong", func(reducer.Event, reducer.State) error { return reducer.ErrRejected }))
	wrong.Pace = pace
	Equal(t, "listed under the wrong reducer", len(sweep(t, wrong).Splits), 0)
	if swept := sweep(t, w.sweeper(w)); swept.WrongReducer || len(swept.Splits) != 1 || swept.Splits[0].Kind != report.Order {
		t.Errorf("got %+v", swept)
	}
}

func TestACloseWithNoRecordChangesTheListing(t *testing.T) {
	w := newWorld("a: p:1 x+1, p:2 x+1\nb: p:1 x+1, check")
	w.SetTail(room, "b", source.Live)
	s := w.sweeper(w)
	Equal(t, "behind while it is open", len(sweep(t, s).Lagging), 1)
	w.SetTail(room, "b", source.Closed)
	Equal(t, "behind once it has left", len(sweep(t, s).Lagging), 0)
}

func TestADifferenceIsListedAfterItsCulpritHasExpired(t *testing.T) {
	for _, heals := range []bool{false, true} {
		w := newWorld("").count(1, 100, only(3))
		if heals {
			w.play("a", "q:1 n=0")
			w.play("b", "q:1 n=0")
		}
		s := w.count(101, 200, only(0)).sweeper(w)
		Equal(t, "splits at first", len(sweep(t, s).Splits), 1)
		w.Expire(room, "a", 150)
		w.Expire(room, "b", 150)
		if swept := sweep(t, s); len(swept.Splits) > 0 || (swept.Unexplained == "") != heals {
			t.Errorf("where it heals is %t: %+v", heals, swept)
		}
	}
}

func TestAReplicaWithNoCutSinceAGapIsListed(t *testing.T) {
	w := newWorld("").count(1, 20, only(0))
	w.SetTail(room, "b", source.Live)
	s := w.sweeper(w)
	Equal(t, "before the gap", sweep(t, s).Unwatched, "")
	w.count(21, 40, only(0)).Lose(room, source.Range{Replica: "b", From: 25, To: 25}, source.Gap)
	for step, next := range []func(){func() {}, func() { w.count(41, 60, only(0)) }, func() { s = w.sweeper(w) }} {
		if next(); !strings.Contains(sweep(t, s).Unwatched, `"b" can't be compared`) {
			t.Errorf("it isn't listed at step %d", step)
		}
	}
	w.play("b", "check")
	Equal(t, "after a check", sweep(t, s).Unwatched, "")
}

func TestManyHealedSplitsDoNotHideThoseThatLast(t *testing.T) {
	p, a, b := newPlay()
	blip := func() {
		b.botch(a.make("cursor=1"), "cursor=7")
		b.apply(a.make("cursor=2"))
		run(2*pace, "n+1", a, b)
	}
	blip()
	var want, got []history.ID
	for i := range 5 {
		lasting := a.make("balance%d=1", i)
		b.botch(lasting, fmt.Sprintf("balance%d=7", i))
		want = append(want, lasting.id)
	}
	for range 2 * verdict.ListedSplits {
		blip()
	}
	splits := p.sweep(t, p.capture()).Splits
	Equal(t, "listed", len(splits), verdict.ListedSplits)
	Equal(t, "the earliest", splits[0].ID.String(), "a:1")
	for _, c := range splits {
		if c.Healed != report.Healed {
			got = append(got, *c.ID)
		}
	}
	Equal(t, "those that last", got, want)
}

// Limit: A room lists and posts 64 incidents at a time, with a count of the rest. What to do: ask `bisect`, which knows them all.
func TestABurstsIncidentsAreListedOrCounted(t *testing.T) {
	p, a, b := newPlay()
	for range 2 * verdict.ListedSplits {
		b.botch(a.make("cursor=1"), "cursor=7")
		b.apply(a.make("cursor=2"))
		run(2*pace, "n+1", a, b)
	}
	swept := p.sweep(t, p.capture())
	Equal(t, "listed", len(swept.Splits), verdict.ListedSplits)
	Equal(t, "incidents", len(swept.Splits)+swept.Unlisted, 2*verdict.ListedSplits)
}

func TestAReplicaThatHasMovedSinceItsGapIsNotListed(t *testing.T) {
	w := newWorld("a: p:1 x+1, p:2 x+1, p:3 x+1\nb: p:1 x+1, p:2 x+1, p:3 x+1")
	w.Lose(room, source.Range{Replica: "b", From: 2, To: 2}, source.Gap)
	Equal(t, "listed before the move", sweep(t, w.sweeper(w)).Unwatched != "", true)
	w.write("c", 1, `"restore":{"cut":{"p":3},"from":{"replica":"b","pos":3},"state":{"x":3}}`)
	Equal(t, "after it", sweep(t, w.sweeper(w)).Unwatched, "")
}

func TestADifferenceThatNoReplayCanExplainIsListed(t *testing.T) {
	w := newWorld("")
	for replica, order := range map[string]string{"a": "pq", "b": "qp"} {
		for i := range order {
			line := fmt.Sprintf(`{"room":"r","replica":%q,"pos":%d,"id":"%c:1","payload":0,"whole":{"before":"h%s","after":"h%s"}}`, replica, i+1, order[i], order[:i], order[:i+1])
			Check(w.Append(room, replica, Must(new(lines.Parser).Parse([]byte(line))).Record))
		}
	}
	if swept := sweep(t, w.sweeper(w)); !strings.Contains(swept.Unexplained, `"a" and "b" differ`) {
		t.Errorf("got %+v", swept)
	}
}

func TestLongNamesAreListedShort(t *testing.T) {
	key, build := strings.Repeat("k", 100_000), strings.Repeat("v", 100_000)
	w := newWorld(fmt.Sprintf("a: p:1 %[1]s+1 build %[2]s1\nb: p:1 %[1]s+1 as %[1]s+2 build %[2]s2", key, build))
	swept := sweep(t, w.sweeper(w))
	if builds, size := swept.Splits[0].Evidence.Builds, len(Must(json.Marshal(swept.Listing))); size > 4000 || builds["a"] == builds["b"] {
		t.Errorf("the listing takes %d bytes, and has the builds %.300q", size, builds)
	}
}

func TestASealedReplicaIsNotListedAsLagging(t *testing.T) {
	w := newWorld("a: p:1 x+1, p:2 x+1\nb: p:1 x+1, p:2 x+1\nc: p:1 x+1")
	w.SetTail(room, "c", source.Sealed)
	Equal(t, "replicas behind", len(sweep(t, w.sweeper(w)).Lagging), 0)
}

// stalled is a source whose live logs' recorders don't answer.
type stalled struct{ source.Source }

func (s stalled) FreshHead(ctx context.Context, room string, _ []string) (source.Head, error) {
	head, err := s.Head(ctx, room)
	for i := range head.Logs {
		head.Logs[i].Tail = source.Silent
	}
	return head, err
}

func TestAHoleLastsOnlyOnItsRecordersWord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld("a: p:1 x+1, p:2 y+1\nb: check, p:2 y+1")
		s := w.sweeper(stalled{w})
		for second := range 30 {
			w.SetTail(room, "b", map[bool]source.Tail{true: source.Live, false: source.Silent}[second < 15])
			time.Sleep(time.Second)
			if swept := Must(s.Sweep(t.Context(), room)); len(swept.Splits) > 0 || (swept.Unexplained == "") != (second < 15) {
				t.Fatalf("after %d s: %+v", second, swept)
			}
		}
	})
}

func TestARoomThatIsWhollyGoneIsInNoList(t *testing.T) {
	w := newWorld("").count(1, 32, only(3))
	s := w.sweeper(w)
	sweep(t, s)
	w.Expire(room, "a", 32)
	w.Expire(room, "b", 32)
	Equal(t, "what is unexplained", sweep(t, s).Unexplained, "")
}

func TestAFaultThatIsOverwrittenLastsNoLongerForAnExpectedDifference(t *testing.T) {
	for variant := range 4 {
		isOverwritten, isFirst := variant&1 != 0, variant&2 != 0
		p, a, b := newPlay()
		p.rule = func(event reducer.Event, state reducer.State) error { // v2 also marks the card
			state.Set("card", fmt.Appendf(nil, `{"edited":%t,"title":%q}`, event.Build == "v2", words(event)[0]))
			return nil
		}
		rename := func(title, titleOfB string) {
			b.botch(a.make("%s", title), titleOfB)
			marked := b.records[len(b.records)-1]
			b.state["card"] = fmt.Appendf(nil, `{"edited":true,"title":%q}`, titleOfB)
			marked["reducer"], marked["after"] = "v2", object{"card": json.RawMessage(b.state["card"])}
		}
		if !isFirst {
			rename("first", "first")
		}
		if rename("second", "sec"); isOverwritten {
			rename("third", "third")
		}
		src := p.capture()
		s := visit.NewSweeper(src, src, p.reducer())
		s.Expected = func(context.Context, string) (expected.Set, error) {
			return expected.Set{{Build: "v2", Path: "card.edited", Until: time.Now().Add(time.Hour)}}, nil
		}
		splits := sweep(t, s).Splits
		Equal(t, "the split", splits[0].ID.String(), map[bool]string{true: "a:1", false: "a:2"}[isFirst])
		Equal(t, "it lasts", splits[0].Healed == report.Unhealed, !isOverwritten)
	}
}

func TestASkipOrDuplicateAtAnExpectedPathLasts(t *testing.T) {
	for kind, times := range map[report.Kind]int{report.Skipped: 0, report.Duplicate: 2} {
		p, a, b := newPlay()
		run(3, "n+1", a, b)
		event := a.make("n+1")
		for range times {
			b.apply(event)
		}
		run(4, "n+1", a, b)
		for _, record := range b.records {
			record["reducer"] = "v2"
		}
		src := p.capture()
		s := visit.NewSweeper(src, src, p.reducer())
		s.Expected = func(context.Context, string) (expected.Set, error) {
			return expected.Set{{Build: "v2", Path: "n", Until: time.Now().Add(time.Hour)}}, nil
		}
		split := sweep(t, s).Splits[0]
		Equal(t, "the kind", split.Kind, kind)
		Equal(t, "its healing", split.Healed, report.Unhealed)
	}
}

func TestASpoiltLoadAfterAHealedDriftIsListedAsItIsNamed(t *testing.T) {
	p, a, b := newPlay()
	c, d := p.cast("c"), p.cast("d")
	for _, each := range []*actor{a, b, c} {
		each.log("restore", "state")
	}
	run(1, "x+1", a, b, c)
	c.secretly("y=9")
	run(1, "y+1", a, b, c)
	a.log("check", "state")
	c.loads(*a, len(a.records))
	run(2, "x+1", a, b, c)
	a.log("check", "state")
	spoilt := a.frozen()
	spoilt.secretly("stray=5")
	delete(d.loads(spoilt, 0), "from")
	run(3, "x+1", a, c, d)
	named := ask(t, p.capture(), verdict.Query{Reducer: p.reducer()}).Lasting
	Equal(t, "the keys of the split that is named as lasting", named.Keys, []string{"stray"})
	var listed []string
	for _, split := range p.sweep(t, p.capture()).Splits {
		listed = append(listed, split.Keys...)
	}
	Equal(t, "the keys of those that are listed", listed, []string{"y", "stray"})
}

func TestASecondFaultOnItsKeyLeavesALastingDriftListed(t *testing.T) {
	for _, earlier := range []string{"y+1", "y+5"} { // the second is a fault
		p, a, b := newPlay()
		c := p.cast("c")
		for _, each := range []*actor{a, b, c} {
			each.log("restore", "state")
		}
		run(1, "x+1", a, b, c)
		first := b.make("y+1")
		a.apply(first)
		c.botch(first, earlier)
		a.secretly("x=500")
		a.log("check", "state")
		run(1, "z+1", a, b, c)
		second := b.make("x+1")
		c.apply(second)
		a.botch(second, "x+5")
		run(1, "x+1", a, b, c)
		run(1, "z+1", a, b, c)
		isTheDrift := func(c *report.Culprit) bool { return c.Kind == report.Drift && c.Healed == report.Unhealed }
		Equal(t, "the drift is listed after "+earlier, slices.ContainsFunc(p.sweep(t, p.capture()).Splits, isTheDrift), true)
	}
}
