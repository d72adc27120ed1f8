package casefile

import (
	"fmt"
	"sync/atomic"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/reducer"
)

func (r rule) reducer() reducer.Reducer { return reducer.Func("rule", r.apply) }

func setsTo(value string) rule {
	return func(_ []byte, state reducer.State) { state.Set("k", []byte(value)) }
}

// caseOfRules writes the case of one event, which each replica applied by its own rule.
func caseOfRules(t *testing.T, asked rule, replicas ...rule) *savedCase {
	var logs [][]history.Record
	for _, r := range replicas {
		logs = append(logs, logOf(r, reducer.Map{}, "1"))
	}
	c, _ := roundTrip(t, load(t, logs), asked.reducer())
	return c
}

func (c *savedCase) against(broken rule) *savedCase {
	if broken == nil {
		return &savedCase{Case: c.Case}
	}
	return &savedCase{c.Case, broken.reducer()}
}

func TestAFixWorksOnlyAgainstAFaultThatWasReproduced(t *testing.T) {
	right, wrong := setsTo("1"), setsTo("2")
	c := caseOfRules(t, right, right, wrong)
	Equal(t, "unchanged code, alone", c.against(nil).fixedBy(t, right), "unknown")
	Equal(t, "unchanged code, against itself", c.against(right).fixedBy(t, right), "unknown")
	Equal(t, "against another fault", c.against(setsTo("3")).fixedBy(t, right), "unknown")
	Equal(t, "the fault, against a sound one", c.against(right).fixedBy(t, wrong), "unknown")
	Equal(t, "the fault, alone", c.against(nil).fixedBy(t, wrong), "false")
	Equal(t, "the fault, against itself", c.against(wrong).fixedBy(t, wrong), "false")
	Equal(t, "a fix", c.against(wrong).fixedBy(t, right), "true")
	Equal(t, "a fix of a rare fault", c.against(oneInEight(right, wrong)).fixedBy(t, right), "true")
	Equal(t, "one that makes it rare", c.against(wrong).fixedBy(t, oneInEight(right, wrong)), "false")

	repeat := caseOf(t, appends, "12", "112")
	Equal(t, "a repeat's fix, alone", repeat.against(nil).fixedBy(t, marks), "unknown")
	Equal(t, "and against itself", repeat.against(marks).fixedBy(t, marks), "unknown")

	order := caseOf(t, lastWins, "12", "21")
	Equal(t, "an order's fix, alone", order.against(nil).fixedBy(t, greatestWins), "true")
	Equal(t, "and against itself", order.against(greatestWins).fixedBy(t, greatestWins), "unknown")
}

func TestTheFixOfADisputeMustDepartFromTheBrokenBuild(t *testing.T) {
	one, other := setsTo("1"), setsTo("2")
	c := caseOfRules(t, setsTo("3"), one, other)
	Equal(t, "one build, alone", c.against(nil).fixedBy(t, one), "unknown")
	Equal(t, "against itself", c.against(one).fixedBy(t, one), "false")
	Equal(t, "against a stranger", c.against(setsTo("3")).fixedBy(t, one), "unknown")
	Equal(t, "against the other", c.against(other).fixedBy(t, one), "true")
}

func TestACaseOfTwoOutcomesShowsItsFaultByItself(t *testing.T) {
	one, other := setsTo("1"), setsTo("2")
	c := caseOfRules(t, oneInEight(one, other), one, other)
	Equal(t, "the mark", c.Report.Culprit.Nondeterministic, true)
	Equal(t, "unchanged", c.against(nil).fixedBy(t, oneInEight(one, other)), "false")
	Equal(t, "a fix, alone", c.against(nil).fixedBy(t, one), "true")
	Equal(t, "against the fault", c.against(oneInEight(one, other)).fixedBy(t, one), "true")
	Equal(t, "against one that has one outcome", c.against(other).fixedBy(t, one), "unknown")

	// The query's reducer happened to give one outcome, so the case blames a replica.
	again, _, err := caseOfRules(t, one, one, other).Recheck(t.Context(), oneInEight(one, other).reducer())
	Check(err)
	Equal(t, "a case that blamed a replica", fmt.Sprintf("%s %q %t", again.Culprit.Kind, again.Culprit.Replica, again.Culprit.Nondeterministic), `disputed "" true`)
}

func oneInEight(usual, rare rule) rule {
	var calls atomic.Int64
	return func(digit []byte, state reducer.State) {
		if calls.Add(1)%8 == 0 {
			rare(digit, state)
		} else {
			usual(digit, state)
		}
	}
}
