package verdict_test

import (
	"path/filepath"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/archive"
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

func TestAGapAfterUntilThatIsSeenToHoldARollbackIsNoAgreement(t *testing.T) {
	const lost = " lost in capture"
	for name, c := range map[string]struct {
		steps []string
		want  string
	}{
		"the wrong event follows": {[]string{"from b:1" + lost, "p:2 x+1 as x+5"}, "gap b:5-5"},
		"a later event follows":   {[]string{"from b:1" + lost, "p:2 x+1 as x+5" + lost, "p:3 x+1"}, "gap b:5-6"},
		"a check follows":         {[]string{"from b:1" + lost, "p:2 x+1 as x+5" + lost, "p:3 x+1" + lost, "check"}, "gap b:5-7"},
		"a new event follows":     {[]string{"p:5 x+1" + lost, "p:6 x+1"}, "agree"},
	} {
		w := newWorld("a: p:1 x+1, p:2 x+1, p:3 x+1, p:4 x+1\nb: p:1 x+1, p:2 x+1, p:3 x+1, p:4 x+1")
		for _, step := range c.steps {
			w.play("b", step)
		}
		Equal(t, name, answer(ask(t, w, verdict.Query{Until: at("a:2")})), c.want)
		path := filepath.Join(t.TempDir(), "r.split")
		Must(archive.Export(t.Context(), path, w, archive.Request{Room: room, Until: at("a:2"), Reducer: calculator}))
		file := Must(archive.Open(t.Context(), path, nil))
		Equal(t, name+", in an export", answer(ask(t, file, verdict.Query{})), c.want)
		Check(file.Close())
	}
}
