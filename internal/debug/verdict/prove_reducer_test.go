package verdict_test

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/internal/format/lines"
	"example.com/splitpoint/reducer"
)

// adder's whole state is a sum, and so is its hash.
var adder = reducer.Func("adder", func(event reducer.Event, state reducer.State) error {
	sum := Must(strconv.Atoi(string(state.Get(history.WholeKey)))) + Must(strconv.Atoi(string(event.Payload)))
	state.Set(history.WholeKey, fmt.Append(nil, sum))
	state.Set("hash", fmt.Appendf(nil, `"%d"`, sum))
	return nil
})

func (w *world) write(replica string, pos int, format string, args ...any) {
	line := fmt.Sprintf(`{"room":%q,"replica":%q,"pos":%d,%s}`, room, replica, pos, fmt.Sprintf(format, args...))
	Check(w.Append(room, replica, Must(new(lines.Parser).Parse([]byte(line))).Record))
}

// addOnes logs events p:1 to p:20, with a snapshot at every fifth. From lossyAt on, the hash covers something that no snapshot holds.
func (w *world) addOnes(replica string, lossyAt int) (lastHash string) {
	hash := func(n int) string { return strconv.Itoa(n) + strings.Repeat("!", min(max(n-lossyAt+1, 0), 1)) }
	for n := 1; n <= 20; n++ {
		snapshot := ""
		if n%5 == 1 {
			snapshot = fmt.Sprint(`,"state":`, n-1)
		}
		w.write(replica, n, `"id":"p:%d","payload":1,"whole":{"before":%q,"after":%q%s}`, n, hash(n-1), hash(n), snapshot)
	}
	return hash(20)
}

func TestALoaderIsNotBlamedForWhatItsSourceMisapplied(t *testing.T) {
	for _, c := range []struct {
		lossyAt, loaded int
		third           bool
		want            string
	}{
		{3, 20, false, "misapplied p:3 on a"}, {18, 20, false, "misapplied p:18 on a"}, {6, 20, false, "misapplied p:6 on a"}, {3, 20, true, "misapplied p:3 on a"},
		{99, 19, false, "drift <nil> on b"}, {3, 19, false, "drift <nil> on b"},
	} {
		w := newWorld("")
		w.write("a", 21, `"check":{"cut":{"p":20},"whole":{"hash":%q}}`, w.addOnes("a", c.lossyAt))
		w.write("b", 1, `"restore":{"cut":{"p":20},"from":{"replica":"a","pos":21},"whole":{"hash":"%d"}}`, c.loaded)
		w.write("b", 2, `"id":"p:21","payload":1,"whole":{"before":"%d","after":"%d","state":%[1]d}`, c.loaded, c.loaded+1)
		w.write("a", 22, `"check":{"cut":{"p":20}, "whole":{}}`)
		if c.third {
			w.addOnes("c", 99)
		}
		s := visit.NewSweeper(w, w, adder)
		for _, culprit := range append([]*report.Culprit{ask(t, w, verdict.Query{Reducer: adder}).Culprit}, sweep(t, s).Splits...) {
			Equal(t, fmt.Sprintf("the culprit in %+v", c), fmt.Sprintf("%s %v on %s", culprit.Kind, culprit.ID, culprit.Replica), c.want)
		}
	}
}

func TestASnapshotThatNoReplayBearsOutConvictsNoEvent(t *testing.T) {
	w := newWorld("")
	w.addOnes("a", 3)
	w.addOnes("b", 99)
	Equal(t, "the culprit", ask(t, w, verdict.Query{Reducer: adder}).Culprit.ID.String(), "p:3")
	for _, since := range []string{"a:4", "a:6", "a:12"} {
		if r := ask(t, w, verdict.Query{Reducer: adder, Since: at(since)}); r.Outcome != report.Refused {
			t.Errorf("since %s: %s", since, answer(r))
		}
	}
}

func TestAThirdReplicaBearsTheReducerOutWhereTwoGoWrong(t *testing.T) {
	p, a, b := newPlay()
	c := p.cast("c")
	a.whole, b.whole, c.whole = true, true, true
	run(60, "n+1", a, b, c)
	x, y, z := deed{id: history.ID{Origin: "x", Seq: 1}, payload: "x+1"}, deed{id: history.ID{Origin: "y", Seq: 1}, payload: "y+1"}, c.make("z+1")
	a.botch(x, "x+5")
	b.botch(y, "y+5")
	a.apply(y, z)
	b.apply(x, z)
	c.apply(x, y)
	run(60, "n+1", a, b, c)
	p.want(t, "misapplied x:1 on a [*]")
}

func TestTwoReplicasThatEachGoWrongOnTheirOwnEventDoNotConvictTheReducer(t *testing.T) {
	p, a, b := newPlay()
	a.whole, b.whole = true, true
	run(60, "n+1", a, b)
	x, y := deed{id: history.ID{Origin: "x", Seq: 1}, payload: "x+1"}, deed{id: history.ID{Origin: "y", Seq: 1}, payload: "y+1"}
	a.botch(x, "x+5")
	b.botch(y, "y+5")
	a.apply(y)
	b.apply(x)
	run(10, "n+1", a, b)
	p.want(t, "misapplied x:1 on a [*]")
}

// holdsBack has a sum and, outside its hash, a negative payload that it adds with the next event.
var holdsBack = reducer.Func("holds back", func(event reducer.Event, state reducer.State) error {
	var s [2]int
	n := Must(strconv.Atoi(string(event.Payload)))
	if Check(json.Unmarshal(state.Get(history.WholeKey), &s)); n < 0 && s[0] == 0 {
		s[1] = n
	} else {
		s = [2]int{s[0] + s[1] + n}
	}
	state.Set(history.WholeKey, Must(json.Marshal(s)))
	state.Set("hash", fmt.Appendf(nil, `"%d"`, s[0]))
	return nil
})

func TestEqualHashesAfterOtherEventsAreNoDisputeIfTheReducerGivesEachOutcome(t *testing.T) {
	w := newWorld("")
	event := func(replica string, pos int, id string, n, before, after int) {
		state := ""
		if pos == 1 || replica == "c" && pos == 2 {
			state = `,"state":[0,0]`
		}
		w.write(replica, pos, `"id":%q,"payload":%d,"whole":{"before":"%d","after":"%d"%s}`, id, n, before, after, state)
	}
	event("a", 1, "q:1", 10, 0, 10)
	event("a", 2, "q:2", -1, 10, 9)
	event("a", 3, "p:1", 100, 9, 109)
	event("b", 1, "p:1", 100, 0, 100)
	event("b", 2, "q:1", 10, 100, 110)
	event("b", 3, "q:2", -1, 110, 109)
	w.write("c", 1, `"restore":{"cut":{"q":1},"from":{"replica":"a","pos":1},"whole":{"hash":"0"}}`)
	event("c", 2, "q:2", -1, 0, 0)
	event("c", 3, "p:1", 100, 0, 99)
	for _, replicas := range [][]string{nil, {"b", "c"}} {
		culprit := ask(t, w, verdict.Query{Reducer: holdsBack, Replicas: replicas}).Culprit
		Equal(t, fmt.Sprint(replicas), fmt.Sprint(culprit.Kind, " on ", culprit.Replica), "drift on c")
	}
}
