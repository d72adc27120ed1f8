package flow_test

import "testing"

func TestARushLeavesOutTheLastHome(t *testing.T) {
	spell := all(saved(2*second), saved(ms))
	returned := all(fail("a"), pass(second), reach("a"))
	turnDown := func(r *rig) { r.TurnedDown("a", r.now) }
	for _, c := range []struct {
		name         string
		past         event
		copies, want string
	}{
		{"saving that is a little slow begins none", saved(1500 * ms), "...", "abc"},
		{"slow saving does", saved(1501 * ms), "...", "ab"},
		{"so does an outage", all(send("abc"), pass(2*second)), "...", "ab"},
		{"less keeps it going", all(saved(2*second), saved(400*ms), pass(10*second)), "...", "ab"},
		{"it lingers", all(spell, pass(2*second)), "...", "ab"},
		{"and ends", all(spell, pass(3*second)), "...", "abc"},
		{"a relapse lingers ten times as long", all(spell, pass(10*second), spell, pass(29*second)), "...", "ab"},
		{"a much later one doesn't", all(spell, pass(40*second), spell, pass(3*second)), "...", "abc"},
		{"the last home stands in for one that fails", all(spell, fail("a")), ">+.", "c"},
		{"not for one that is a second late", all(spell, send("a"), pass(second)), ">+.", ""},
		{"but for one that is far behind", all(spell, send("a"), pass(2500*ms)), ">+.", "c"},
		{"a node that has just returned isn't counted on", all(returned, spell), "...", "abc"},
		{"nor while it turns runs down", all(returned, pass(10*second), turnDown, spell), "...", "abc"},
		{"and then it is", all(returned, turnDown, pass(10*second), spell), "...", "ab"},
		{"after an outage of all, none is worse than another", all(fail("abc"), pass(second), reach("abc"), spell), "...", "ab"},
		{"one that only missed an earlier rush is", all(turnDown, spell), "...", "ab"},
	} {
		t.Run(c.name, func(t *testing.T) {
			if got := play(c.past).choose(layout("abc"), c.copies, false); got != c.want {
				t.Errorf("it goes to %q, want %q", got, c.want)
			}
		})
	}
}
