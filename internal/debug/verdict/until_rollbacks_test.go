package verdict_test

import (
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
)

func TestOpenBugAGapAfterUntilThatHidesARollbackIsNoAgreement(t *testing.T) {
	OpenBug(t, "gap-after-until-may-hide-a-rollback")
	agrees := map[string]bool{}
	for _, fate := range []string{"build saved", "lost in capture"} {
		w := newWorld("a: p:1 x+1, p:2 x+1, p:3 x+1\nb: p:1 x+1, p:2 x+1, p:3 x+1")
		for _, step := range []string{"from b:1 " + fate, "p:2 x+1 as x+5 " + fate, "from a:3"} {
			w.play("b", step)
		}
		agrees[fate] = ask(t, w, verdict.Query{Until: at("a:2")}).Outcome == "agree"
	}
	Equal(t, "it agrees with the rollback's records, and without", [2]bool{agrees["build saved"], agrees["lost in capture"]}, [2]bool{})
}
