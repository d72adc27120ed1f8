package flow_test

import (
	"cmp"
	"strings"
	"testing"
	"time"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/send/flow"
)

func loaded(nodes string) event {
	return each(nodes, func(r *rig, n string) { r.SetLoaded(n, true) })
}

// ledByA returns copies as choose does, of which a's was sent to lead, and b's and c's to be lodged.
func ledByA(marks string) []flow.Copy {
	copies := copiesOf(marks)
	copies[0].Role, copies[1].Role, copies[2].Role = flow.Leads, flow.Lodges, flow.Lodges
	return copies
}

// aOwes is a bundle that the others answer at once, and a has owed for some time.
func aOwes(d time.Duration) event { return all(send("abc"), pass(ms), answer("bc", ms), pass(d)) }

func aTook(d time.Duration) event { return all(aOwes(d), answer("a", d)) }

func TestWhoLeadsARun(t *testing.T) {
	for _, c := range []struct {
		name string
		past event
		want string // the lead is a capital, and a node that opens it for itself has a '!'
	}{
		{"its first home", all(), "Abc"},
		{"even if that is a little slow", aOwes(50 * ms), "Abc"},
		{"not if it is silent", aOwes(100 * ms), "aBc"},
		{"or has just been", aTook(500 * ms), "aBc"},
		{"it soon leads again", all(aTook(500*ms), pass(4*second)), "Abc"},
		{"not while it fails", all(fail("a"), pass(flow.RetryDelay)), "aBc"},
		{"or refuses", refuse("a"), "Bc"},
		{"a spare opens it for itself", refuse("ab"), "Cd!"},
		{"and never leads", refuse("abc"), "d!"},
		{"an outage moves no lead", all(send("abcd"), pass(time.Minute)), "Abc"},
		{"nor does a hiccup among loaded nodes", all(loaded("b"), aOwes(400*ms)), "Abc"},
		{"a pause does", all(loaded("abc"), aOwes(600*ms)), "aBc"},
		{"a queue that grows doesn't, and its node isn't spared what it leads", all(loaded("abc"), aTook(second), aOwes(3*second)), "Abc"},
		{"idle nodes take over from a loaded one", all(loaded("a"), aOwes(100*ms)), "aBc"},
	} {
		t.Run(c.name, func(t *testing.T) {
			r, l, got := play(c.past), layout("abcd"), ""
			l.Map.Bundles = true
			for _, chosen := range r.Plan(l, false, r.now).ChooseWithLead(copiesOf("....")) {
				name := l.Map.Nodes[chosen.Node].Name
				got += map[flow.Role]string{flow.Leads: strings.ToUpper(name), flow.Lodges: name, flow.Opens: name + "!"}[chosen.Role]
			}
			if got != c.want {
				t.Errorf("it goes to %q, want %q", got, c.want)
			}
		})
	}
}

func TestWhoMustOpenARunThatItHasLodged(t *testing.T) {
	for _, c := range []struct {
		name, nodes  string
		past         event
		copies, want string
	}{
		{name: "nobody, while the lead is awaited", past: aOwes(50 * ms), copies: ">++.", want: ""},
		{name: "both, once it is silent", past: aOwes(100 * ms), copies: ">++.", want: "bc"},
		{name: "or has failed", past: fail("a"), copies: ".>+.", want: "bc"},
		{name: "or has refused the run", past: all(), copies: "x++.", want: "bc"},
		{name: "a slow lead among loaded nodes is awaited, with no spill", past: all(loaded("abc"), aTook(second), aOwes(3*second)), copies: ">++.", want: ""},
		{name: "nobody, in an outage", nodes: "abc", past: all(send("abc"), pass(time.Minute)), copies: ">>>", want: ""},
		{name: "a spare stands in for a follower that is silent too", nodes: "abcde", past: all(send("abc"), pass(ms), answer("c", ms), pass(100*ms)), copies: ">>+..", want: "bcd"},
		{name: "spares stand in for three silent homes", nodes: "abcdef", past: all(send("abc"), pass(second)), copies: ">>>..", want: "de"},
	} {
		t.Run(c.name, func(t *testing.T) {
			if got := play(c.past).chooseAmong(layout(cmp.Or(c.nodes, "abcd")), ledByA(c.copies), true); got != c.want {
				t.Errorf("it goes to %q, want %q", got, c.want)
			}
		})
	}
}

func TestALodgedCopyCountsOnlyBesideItsLeads(t *testing.T) {
	zoned := layout("abcd").Map
	zoned.Level = cluster.ZoneLevel
	for i, zone := range []string{"x", "y", "z", "x"} {
		zoned.Nodes[i].Zone = zone
	}
	for _, c := range []struct {
		name, copies, opened string
		want                 bool
	}{
		{"the lead and a follower", "+.+.", "", true},
		{"the lead alone", "+>>.", "", false},
		{"both followers", ">++.", "", false},
		{"of which one has opened it", ".++.", "b", false},
		{"or both", ".++.", "bc", true},
		{"followers and a spare", ".+++", "", false},
		{"a follower, and a lead that took only the retry", "++..", "a", false},
		{"the lead and a spare in its zone", "+>>+", "", false},
	} {
		copies := ledByA(c.copies)
		for _, node := range c.opened {
			copies[node-'a'].Role = flow.Opens
		}
		if got := flow.NewLayout(zoned).Saves(copies); got != c.want {
			t.Errorf("%s: saved is %t", c.name, got)
		}
	}
}
