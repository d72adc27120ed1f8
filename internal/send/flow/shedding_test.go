package flow_test

import (
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
)

func shed(nodes string, partitions int, promoted ...cluster.Partition) event {
	return each(nodes, func(r *rig, n string) {
		r.Reached(n, r.now)
		r.HeardShedding(n, protocol.Shedding{Partitions: partitions, Promoted: promoted}, r.now)
	})
}

func TestHowManyPartitionsWait(t *testing.T) {
	for name, c := range map[string]struct {
		past event
		want int
	}{
		"none for one slow node":          {all(shed("ab", 0), shed("c", 900)), 0},
		"what the middle one says":        {all(shed("a", 100), shed("b", 500), shed("c", 900)), 500},
		"the more of two, with one down":  {all(shed("a", 100), fail("a"), shed("b", 500), shed("c", 900)), 900},
		"none once the nodes fall silent": {all(shed("abc", 500), pass(protocol.MaxLag)), 0},
	} {
		r := play(c.past)
		Equal(t, name, r.Shedding(r.now).Partitions, c.want)
	}
}

func TestWhatWasShedComesInSlicesUnlessItIsPromoted(t *testing.T) {
	const whole = 60_000
	for name, c := range map[string]struct {
		past event
		want int
	}{
		"twice a round":            {shed("abc", 500), 1500},
		"more once the load falls": {all(shed("abc", 500), shed("abc", 0), pass(4*second)), 3000},
		"all in the end":           {all(shed("abc", 500), shed("abc", 0), pass(30*second)), whole},
		"all if it is promoted":    {shed("abc", 500, 0), whole},
	} {
		r := play(c.past)
		bytes, _ := r.Allow(r.backlog(whole, 60*second), r.now)
		Equal(t, name, min(bytes, whole), c.want)
	}
}

func TestWhileTheNodesShedARunGoesToTwoHomes(t *testing.T) {
	for partitions, want := range map[int]string{0: "abc", 500: "ab"} {
		r := play(shed("abc", partitions), saved(10*ms))
		Equal(t, "the nodes", r.choose(layout("abc"), "...", false), want)
	}
}

func TestFewRecordersTellOfTheQueueThatLiesInThem(t *testing.T) {
	waited := func(d time.Duration) event { return func(r *rig) { r.BatchLeft(1, d, r.now) } }
	for name, c := range map[string]struct {
		past event
		want time.Duration
	}{
		"an overload":                    {all(overload, waited(20*second)), 20 * second},
		"slow saving that keeps up":      {all(overload, waited(3*second)), 0},
		"an outage's backlog":            {all(saved(60*second), waited(60*second)), 0},
		"a fleet's is the nodes'":        {all(heard(100, 0), overload, waited(20*second)), 0},
		"rounds that outlast their turn": {all(shed("abc", 500), saved(4*second)), 500 * ms},
		"a backlog that is catching up":  {all(shed("abc", 500), saved(400*ms), waited(60*second)), 0},
	} {
		r := play(c.past)
		Equal(t, name, r.Queue(r.now), c.want)
	}
}
