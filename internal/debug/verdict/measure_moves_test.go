package verdict_test

import (
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
)

func TestAReplicaHasMovedThoughItChecksItsStateAgainAsItCloses(t *testing.T) {
	for change, moved := range map[string]bool{"": true, "j=1": false} {
		p, a, b := newPlay()
		heir := p.cast("heir")
		openEmpty(a, b)
		b.botch(a.make("k+1"), "k+2")
		b.log("check", "state")
		heir.restores(b, "", "state", true)
		b.secretly(change)
		b.log("check", "state")
		run(1, "n+1", a, heir)
		a.log("check", "state")
		heir.restores(a, "", "state", true)
		run(1, "n+1", a, heir)
		r := ask(t, p.capture(), verdict.Query{Reducer: p.reducer()})
		Equal(t, "it has healed", r.Culprit.Healed == report.Healed, moved)
		Equal(t, "nobody is behind", len(r.Behind) == 0, moved)
	}
}
