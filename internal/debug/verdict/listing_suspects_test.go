package verdict_test

import (
	"fmt"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
)

func TestTheSweeperHasNoSuspectWhereNoRecordShowsADifference(t *testing.T) {
	for _, skipped := range []bool{true, false} {
		p, _, _ := firstEventUnrecorded(skipped)
		p.spaceOut(time.Millisecond)
		p.wantDoubts(t, "earlier; suspect skipped a:1 on b [x]")
		Equal(t, "the sweeper's suspect", p.sweptSuspect(t), "none")
	}
}

func TestADoubtedSkipWhoseKeyDiffersIsTheSweepersSuspect(t *testing.T) {
	p, a, b := runningRoom()
	b.secretly("n=9") // so no equal values prove the skip
	run(20, "j+1", a, b)
	a.make("n+1")
	run(3, "n+1", a, b)
	p.spaceOut(time.Millisecond)
	Equal(t, "the suspect", p.sweptSuspect(t), "earlier: skipped a:1 on b [n]")
}

func (p *play) sweptSuspect(t *testing.T) string {
	s := p.sweep(t, p.capture()).Suspect
	if s == nil {
		return "none"
	}
	return fmt.Sprint(s.Reason, ": ", gist(&report.Report{Culprit: s.Split}))
}
