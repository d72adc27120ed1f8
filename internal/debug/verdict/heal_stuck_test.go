package verdict_test

import (
	"fmt"
	"maps"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/debug/visit"
)

// failAndRollBack has a replica get an event wrong, and then load its own snapshot from before that.
func (a *actor) failAndRollBack(d deed) {
	a.log("check", "state")
	state, cut, from := maps.Clone(a.state), maps.Clone(a.cut), object{"replica": a.name, "pos": len(a.records)}
	a.botch(d, "k=7")
	a.state, a.cut = state, cut
	a.log("restore", "state")["from"] = from
}

func TestAReplicaThatFailsAnEventAgainHasNotHealed(t *testing.T) {
	p, a, b := newPlay()
	run(1, "k+1", a, b)
	hard := a.make("k+1")
	src := p.capture()
	sweeper := visit.NewSweeper(src, src, p.reducer())
	for _, step := range []struct {
		name   string
		do     func()
		healed report.Healing
		failed string
	}{
		{"one rollback", func() { b.failAndRollBack(hard) }, report.Healed, "&{a:1 [3]}"},
		{"a second", func() { b.failAndRollBack(hard) }, report.HealingUnknown, "&{a:1 [3 6]}"},
		{"a right outcome", func() { b.apply(hard) }, report.Healed, ""},
	} {
		saved := len(b.records)
		step.do()
		a.records = nil // they are all saved
		p.captureMore(src, saved)
		for _, c := range sweep(t, sweeper).Splits {
			Equal(t, "the listed healing after "+step.name, c.Healed, step.healed)
		}
		r, failed := ask(t, src, verdict.Query{Reducer: p.reducer()}), ""
		Equal(t, "the healing after "+step.name, r.Culprit.Healed, step.healed)
		for _, behind := range r.Behind {
			failed += fmt.Sprint(behind.Failed)
		}
		Equal(t, "what b has failed after "+step.name, failed, step.failed)
	}
}

func TestAFailureIsNotHealedBesideItsRepeat(t *testing.T) {
	p, a, b := newPlay()
	run(1, "k+1", a, b)
	hard := a.make("k+1")
	b.failAndRollBack(hard)
	b.botch(hard, "k=7")
	r := ask(t, p.capture(), verdict.Query{Reducer: p.reducer()})
	Equal(t, "the first attempt's healing", r.Culprit.Healed, report.HealingUnknown)
	Equal(t, "the second's", r.Lasting.Healed, report.Unhealed)
}
