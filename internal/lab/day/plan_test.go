package day

import (
	"fmt"
	"math"
	"testing"

	"github.com/spf13/pflag"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/lab/fleet"
)

func TestTheDefaultsAreTheWholeDay(t *testing.T) {
	var o Options
	o.AddFlags(pflag.NewFlagSet("", pflag.PanicOnError))
	Check(o.Validate())
	p := o.plan()
	near := func(what string, got, want float64) {
		t.Helper()
		if math.Abs(got-want) > want/200 {
			t.Errorf("%s: %v, want %v", what, got, want)
		}
	}
	loaded := fleet.LoadedShare * float64(len(p.fleet.Rates))
	near("rooms", loaded+float64(len(p.backdrop.Rates)), 60_000)
	near("records a second", fleet.LoadedShare*sum(p.fleet.Rates)+sum(p.backdrop.Rates), 1_250_000)
	near("packed records", sum(p.backdrop.Rates), 1_125_000)
	near("servers", float64(p.fleet.Servers+p.backdrop.Senders), 400)
	near("loads a second", loaded/p.fleet.Session.Seconds(), 100)
	near("checks a second", checksOfAStore*loaded/p.fleet.StoreEvery.Seconds(), 1000)
	near("servers deployed in ten minutes", 600*float64(p.fleet.Servers)/p.fleet.Deploy.Seconds(), 400)
	near("sick servers", float64(p.fleet.Sick+1)/2, 4)

	o.Packed = 0
	Equal(t, "packed rooms with --packed 0", len(o.plan().backdrop.Rates), 0)
}

func TestEachPartGetsItsOwnCoresIfThereAreEnough(t *testing.T) {
	divide := func(cores, each int) string {
		all := make(Cores, cores)
		for i := range all {
			all[i] = uint64(i)
		}
		l, err := divideCores(all, 3, each, 0)
		if err != nil {
			return "refused"
		}
		return fmt.Sprint(l.Nodes[2], "/", len(l.Sweeper), "/", len(l.Senders), "/", l.pinsNodes())
	}
	Equal(t, "32 cores", divide(32, -1), "8,9,10,11/6/14/true")
	Equal(t, "4 cores", divide(4, -1), "0,1,2,3/4/4/false")
	Equal(t, "4 cores, one for each node", divide(4, 1), "2/1/1/true")
	Equal(t, "12 cores, four for each node", divide(12, 4), "refused")
}
