package verdict_test

import (
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
)

func TestASplitLastsThroughADeployOfLogsThatOpenedInARunningRoom(t *testing.T) {
	for bothFromA, want := range map[bool]report.Healing{false: report.Unhealed, true: report.Healed} {
		p, a, b := runningRoom()
		a.log("restore", "state")
		b.log("restore", "state")
		b.botch(a.make("n+1"), "n+2")
		run(2, "n+1", a, b)
		c, d := p.cast("c"), p.cast("d")
		if bothFromA {
			b.restores(a, "", "state", false)
		}
		c.restores(a, "", "state", false)
		d.restores(b, "", "state", false)
		run(2, "n+1", c, d)
		src := p.capture()
		unlisted, _ := p.askEveryWay(t, src)
		Equal(t, "healed, where a and b may have stayed", unlisted.Culprit.Healed, map[bool]report.Healing{false: want, true: report.HealingUnknown}[bothFromA])
		src.SetMembers(room, "c", "d")
		listed, _ := p.askEveryWay(t, src)
		Equal(t, "healed", listed.Culprit.Healed, want)
	}
}

func TestAResyncWithNoFromStaysHealedWhileAnEventIsInFlight(t *testing.T) {
	p, a, b := newPlay()
	openEmpty(a, b)
	run(1, "x+1", a, b)
	a.make("x+1")
	run(2, "x+1", a, b)
	a.log("check", "state")
	b.restores(a, "", "state", false)
	run(2, "x+1", a, b)
	p.want(t, "skipped a:1 on b [x] healed")
	a.make("y+1")
	p.want(t, "skipped a:1 on b [x] healed")
}
