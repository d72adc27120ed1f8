package flow_test

import (
	"cmp"
	"testing"
	"time"

	"example.com/splitpoint/internal/send/flow"
)

func TestWhichNodesGetARun(t *testing.T) {
	planned := func(r *rig) { r.choose(layout("abcd"), "....", false) }
	fellBehind := all(send("a"), pass(3*second), planned, answer("a", 3*second))
	onlyAAnswers := func(silence time.Duration) event { return all(send("abc"), pass(ms), answer("a", ms), pass(silence)) }
	for _, c := range []struct {
		name    string
		nodes   string // "abcd" by default, of which d is a spare
		past    event
		copies  string
		overdue bool
		want    string
	}{
		{name: "all homes and no spare", past: all(), copies: "....", want: "abc"},
		{name: "nothing is sent twice", past: send("abc"), copies: "+>>.", want: ""},
		{name: "a node that has just failed gets a pause", past: fail("a"), copies: "....", want: "bc"},
		{name: "and is then tried again", past: all(fail("a"), pass(flow.RetryDelay)), copies: "....", want: "abc"},
		{name: "a node that owes too much misses the pack", past: func(r *rig) { r.Sent("b", 16<<20, r.now) }, copies: "....", want: "ac"},
		{name: "two homes do without one that refuses", past: refuse("a"), copies: "....", want: "bc"},
		{name: "one home needs a spare", past: refuse("ab"), copies: "....", want: "cd"},
		{name: "copies that were refused don't count", past: all(), copies: "+xx.", want: "d"},

		{name: "a spare stands in for silent homes", past: onlyAAnswers(100 * ms), copies: "+>>.", overdue: true, want: "d"},
		{name: "not on a first try", past: onlyAAnswers(100 * ms), copies: "....", want: "abc"},
		{name: "unless they have stalled", past: onlyAAnswers(second), copies: "....", want: "abcd"},
		{name: "not while the hiccup may be our own", past: all(send("bc"), pass(100*ms)), copies: "+>>.", overdue: true, want: ""},
		{name: "a large cluster is more patient", past: all(heard(1000, 0), onlyAAnswers(100*ms)), copies: "+>>.", overdue: true, want: ""},
		{name: "a spare must be four times as quick", past: all(send("bc"), pass(second), send("d"), pass(500*ms)), copies: "+>>.", overdue: true, want: ""},
		{name: "a draining spare lets far homes be", nodes: "abcD", past: onlyAAnswers(100 * ms), copies: "+>>.", overdue: true, want: ""},
		{name: "but not stalled ones", nodes: "abcD", past: onlyAAnswers(second), copies: "+>>.", overdue: true, want: "d"},

		{name: "a home that is behind is spared", past: all(send("a"), pass(3*second)), copies: "....", want: "bc"},
		{name: "unless it is needed", nodes: "abc", past: all(send("a"), pass(3*second), refuse("b")), copies: "...", want: "ca"},
		{name: "it is back once it has caught up", past: fellBehind, copies: "....", want: "abc"},
		{name: "behind again it gets a rest", past: all(fellBehind, fellBehind, pass(19*second)), copies: "....", want: "bc"},
		{name: "which ends", past: all(fellBehind, fellBehind, pass(20*second)), copies: "....", want: "abc"},
	} {
		t.Run(c.name, func(t *testing.T) {
			if got := play(c.past).choose(layout(cmp.Or(c.nodes, "abcd")), c.copies, c.overdue); got != c.want {
				t.Errorf("it goes to %q, want %q", got, c.want)
			}
		})
	}
}

func TestSilentIsNotSlow(t *testing.T) {
	queued := all(send("aa"), pass(5*second), answer("a", 5*second))
	for _, c := range []struct {
		name string
		past event
		want flow.Condition
	}{
		{"idle", pass(time.Hour), flow.Prompt},
		{"just sent to after a rest", all(pass(time.Hour), send("a"), pass(999*ms)), flow.Prompt},
		{"paused", all(send("a"), pass(second)), flow.Silent},
		{"further packs don't end a silence", all(send("a"), pass(second), send("a")), flow.Silent},
		{"working through a queue", all(queued, pass(100*ms)), flow.Slow},
		{"paused with a queue", all(queued, pass(second)), flow.Silent},
		{"through with its queue", all(queued, answer("a", 5*second)), flow.Prompt},
		{"dead", fail("a"), flow.Unreached},
		{"back by any call", all(fail("a"), pass(time.Minute), reach("a")), flow.Prompt},
	} {
		t.Run(c.name, func(t *testing.T) {
			r := play(c.past)
			if got := r.Condition("a", r.now); got != c.want {
				t.Errorf("its condition is %d, want %d", got, c.want)
			}
			if ready := r.Ready("a", r.now); ready != (c.want == flow.Prompt) {
				t.Errorf("Ready is %t", ready)
			}
		})
	}
}

func TestAMissedCallCountsOnlyWithNoHomeToSpare(t *testing.T) {
	for copies, want := range map[int]string{2: "abcd", 3: "abc"} {
		m := layout("abcd").Map
		m.Copies = copies
		if got := play(miss("ab")).choose(flow.NewLayout(m), "....", false); got != want {
			t.Errorf("with %d homes it goes to %q, want %q", copies, got, want)
		}
	}
}
