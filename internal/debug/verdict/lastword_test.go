package verdict_test

import "testing"

func TestAReplicaThatStoppedBeforeASplitHealedContradictsNothing(t *testing.T) {
	p, a, b := newPlay()
	stopped := p.cast("c")
	a.whole, b.whole, stopped.whole = true, true, true
	run(3, "n+1", a, b, stopped)
	d := a.make("k=1")
	b.botch(d, "k=7")
	stopped.apply(d)
	b.apply(a.make("k=2"))
	a.apply(b.make("n+1"))
	run(3, "n+1", a, b)
	b.records = b.records[:5]
	p.want(t, "misapplied a:1 on b [*] healed")
}
