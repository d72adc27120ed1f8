package verdict_test

import (
	"testing"
	"testing/synctest"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
)

// The room looks just like that of "the hole is old" in TestAQueryWaitsForAParentThatIsOnItsWay, which must not wait.
func TestOpenBugTwoSlowClocksGetNoWaitForALateParent(t *testing.T) {
	OpenBug(t, "two-slow-clocks-get-no-wait-for-a-late-parent")
	synctest.Test(t, func(t *testing.T) {
		p, src := awaiting(time.Minute, time.Minute)
		Equal(t, "the answer", gist(Must(verdict.Bisect(t.Context(), src, verdict.Query{Room: room, Reducer: p.reducer()}))), "agree")
	})
}

func TestOpenBugAMoveThatFitsAnotherReplicaMakesAnOrderADuplicate(t *testing.T) {
	OpenBug(t, "move-that-fits-another-replica-makes-an-order-a-duplicate")
	p, a, b := newPlay()
	run(5, "n+1", a, b)
	other := b.make("k=2")
	parent, child := a.make("k=1"), a.make("j+1")
	a.apply(other)
	b.apply(child)
	heir := p.cast("b2")
	delete(heir.loads(*b, len(b.records)), "from")
	heir.apply(parent)
	Equal(t, "the kind", ask(t, p.capture(), verdict.Query{Reducer: p.reducer()}).Culprit.Kind, verdict.Order)
}
