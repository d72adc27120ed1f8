package verdict_test

import (
	"fmt"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
)

func TestWholeStatesThatNeverMatchPastRetentionGetNoAgreement(t *testing.T) {
	for _, c := range []struct {
		work  string
		level bool
		want  string
	}{{"n+7", false, "expired"}, {"n+7", true, "expired"}, {"n+1", false, "expired"}, {"n+1", true, "agree"}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			p, a, b := newPlay()
			a.whole, b.whole = true, true
			b.botch(a.make("n+1"), c.work)
			exchange(a, b, 20, func(int) string { return "k+1" }, func(int, deed) bool { return false })
			if !c.level {
				a.records, b.records = a.records[:30], b.records[:30]
			}
			src := p.capture()
			src.Expire(room, "a", 16)
			src.Expire(room, "b", 16)
			Equal(t, "the answer", gist(ask(t, src, verdict.Query{Reducer: p.reducer()})), c.want)
		})
	}
}

func TestASnapshotPastRetentionLetsWholeStatesBeCompared(t *testing.T) {
	p, a, b := newPlay()
	a.whole, b.whole = true, true
	exchange(a, b, 20, func(int) string { return "k+1" }, func(round int, _ deed) bool {
		if round == 12 {
			a.log("check", "state")
			b.log("check", "state")
		}
		return false
	})
	a.records, b.records = a.records[:36], b.records[:36]
	src := p.capture()
	src.Expire(room, "a", 16)
	src.Expire(room, "b", 16)
	Equal(t, "the answer", gist(ask(t, src, verdict.Query{Reducer: p.reducer()})), "agree")
}
