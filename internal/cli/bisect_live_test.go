package cli

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/ask"
	"example.com/splitpoint/internal/debug/render"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/reducer/kv"
)

func askAbout(t *testing.T, src source.Source, q ask.Question) *render.Verdict {
	q.Room = "r"
	return Must((&ask.Asker{Source: src, Reducer: kv.Reducer{}}).Bisect(t.Context(), q))
}

func textOf(v *render.Verdict) string {
	var text strings.Builder
	Check(v.Text(&text))
	return strings.Join(strings.Fields(text.String()), " ")
}

func TestLiveNamesTheEarliestSplitBehindAnyTwoRunningStates(t *testing.T) {
	for name, c := range map[string]struct {
		room     string
		among    []string
		compared bool
		says     []string
	}{
		"the third erred first": {"a: x1-4 live \n b: x1-2 x3! x4 live \n c: x1 x2! x3-4 live", nil, true,
			[]string{"replica c misapplied event x:2; compared only the lineages of a:4, b:4 and c:4"}},
		"one that is behind hides nothing": {"a: x1 live \n b: x1-2 x3! x4 live \n c: x1-4 live", nil, true,
			[]string{"replica b misapplied event x:3"}},
		"a silent one is left out": {"a: x1-4 live \n b: x1-2 x3! x4 live \n c: x1 x2! silent", nil, true,
			[]string{"replica b misapplied event x:3", "without c; outside that, replica c lacks positions"}},
		"only those named": {"a: x1-4 live \n b: x1-2 x3! x4 live \n c: x1 x2! x3-4 live", []string{"a", "b"}, true,
			[]string{"replica b misapplied event x:3", "without c"}},
		"an abandoned split isn't behind them": {"a: x1-4 live \n b: x1! from=a:2 x3 x4! live", nil, true,
			[]string{"replica b misapplied event x:4"}},
		"a gap under a state refuses": {"a: x1-6 live \n b: x1 x2~ check x3-4 x5! x6 live", nil, true,
			[]string{"refused", "misapplied event x:5", "splitpoint bisect r --live --since"}},
		"none has diverged": {"a: x1-4 live \n b: x1! from=a:2 x3-4 live", nil, false,
			[]string{"replica b misapplied event x:1", "No two running replicas are known to have diverged"}},
		"a healthy room beside a silent replica": {"a: x1-4 live \n b: x1-4 live \n c: x1 silent", nil, false,
			[]string{"refused", "this is the room's own verdict"}},
		"one lacks an event": {"a: x1-4 live \n b: x1-3 live", nil, false,
			[]string{"room r: agree: replica b lacks event x:4"}},
		"a closed room": {"a: x1-4 \n b: x1-2 x3! x4", nil, false,
			[]string{"replica b misapplied event x:3", "Fewer than two replicas are running"}},
	} {
		t.Run(name, func(t *testing.T) {
			v := askAbout(t, newCounters(c.room), ask.Question{Live: true, Replicas: c.among})
			Equal(t, "only the states were compared", v.Live.Compared, c.compared)
			for _, want := range c.says {
				if text := textOf(v); !strings.Contains(strings.ToLower(text), strings.ToLower(want)) {
					t.Errorf("no %q in: %s", want, text)
				}
			}
		})
	}
}

func TestLiveComparesTwoOfEachStateInACrowdedRoom(t *testing.T) {
	var room strings.Builder
	for i := range 200 {
		fmt.Fprintf(&room, "r%03d: %s live\n", i, map[bool]string{true: "x1-4", false: "x1-2 x3! x4"}[i%2 == 0])
	}
	v := askAbout(t, newCounters(room.String()), ask.Question{Live: true})
	Equal(t, "the compared", v.Replicas, []string{"r000", "r001", "r002", "r003"})
	Equal(t, "who stands for the last", v.Live.States[199].SameAs, "r001")

	v = askAbout(t, newCounters(room.String()+"z: x1 x2! x3-4 live"), ask.Question{Live: true})
	Equal(t, "the culprit, where one came to a crowd's state by an earlier split", fmt.Sprint(v.Culprit.ID, " on ", v.Culprit.Replica), "x:2 on z")
}

func TestARefusalOffersLiveFirstIfTwoReplicasRun(t *testing.T) {
	v := askAbout(t, newCounters("a: x1-4 live \n b: x1-2 x3! x4 live \n c: x1-3 silent"), ask.Question{})
	Equal(t, "the first step", v.Next[0].Command, "splitpoint bisect r --live")
	Equal(t, "its address", v.Next[0].Address, "bisect?room=r&live=true")
	Equal(t, "what proves the lead", v.Lead.Command, v.Next[1].Command)

	v = askAbout(t, newCounters("a: x1-4 live \n c: x1-3 silent"), ask.Question{})
	Equal(t, "--live is offered with one running", strings.Contains(textOf(v), "--live"), false)
}

func TestASkipShowsBeforeItsGraceIsOver(t *testing.T) {
	for name, q := range map[string]ask.Question{
		"bare": {},
		"live": {Live: true},
		"two hashes": {Hashes: []string{
			"a=" + hashOfCounts(map[string]int{"x": 4}).String(), "b=" + hashOfCounts(map[string]int{"x": 3}).String(),
		}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				q.Room = "r"
				var shown string
				asked := time.Now()
				asker := &ask.Asker{Source: newCounters("a: x1-4 live \n b: x1 x3 x4 live"), Reducer: kv.Reducer{}}
				asker.Glimpse = func(c *report.Culprit) {
					if time.Since(asked) < time.Second {
						shown = render.Headline(c)
					}
				}
				v := Must(asker.Bisect(t.Context(), q))
				Equal(t, "the verdict waited", time.Since(asked) > 5*time.Second, true)
				Equal(t, "what was shown in the first second", shown, render.Headline(v.Culprit))
			})
		})
	}
}
