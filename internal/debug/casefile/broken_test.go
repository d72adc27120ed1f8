package casefile

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/lab/memory"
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
	Equal(t, "a third outcome", c.against(other).fixedBy(t, setsTo("4")), "false")
}

// expecting is a source whose cluster has expectations.
type expecting struct {
	*memory.Source
	list protocol.Expectations
}

func (e expecting) Expectations(context.Context) (protocol.Expectations, time.Time, error) {
	return e.list, time.Now(), nil
}

func TestTheFixOfADisputeGivesAllThatTheOtherBuildRecorded(t *testing.T) {
	const before = `{"draft":true,"tags":["a"],"votes":0}`
	old, broken := setsTo(`{"tags":["a"],"votes":-1}`), setsTo(`{"edited":1,"tags":["A"],"votes":1}`)
	logs := [][]history.Record{logOf(old, reducer.Map{"k": []byte(before)}, "1"), logOf(broken, reducer.Map{"k": []byte(before)}, "1")}
	logs[0][0].Extra, logs[1][0].Extra = &history.Extra{Build: "v1"}, &history.Extra{Build: "v2"}
	src, each := load(t, logs), reducer.ByBuild{Default: old.reducer(), Builds: map[string]reducer.Reducer{"v2": broken.reducer()}}
	report := Must(verdict.Bisect(t.Context(), src, verdict.Query{Room: "room", Reducer: each}))
	fixedBy := func(r reducer.Reducer, expected ...protocol.Expectation) (fixed string) {
		Check(Decode(t.Context(), Must(Encode(t.Context(), expecting{src, expected}, report, each)), func(c *Case) error {
			fixed = (&savedCase{c, broken.reducer()}).fixedUnder(t, r)
			return nil
		}))
		return fixed
	}
	for value, want := range map[string]string{
		`{"edited":1,"tags":["a"],"votes":-1}`:              "true",
		`{"edits":1,"tags":["a"],"votes":1}`:                "false",
		`{"edited":1,"tags":["a"]}`:                         "false",
		`{"edited":1,"tags":["a","a"],"votes":-1}`:          "false",
		`{"draft":true,"edited":1,"tags":["a"],"votes":-1}`: "false",
		`{"edited":1,"tags":["A"],"votes":-1}`:              "false",
	} {
		Equal(t, value, fixedBy(setsTo(value).reducer()), want)
	}
	beside := reducer.ByBuild{Default: setsTo(`{"edited":1,"tags":["a"],"votes":-1}`).reducer(), Builds: map[string]reducer.Reducer{"v1": old.reducer()}}
	Equal(t, "a fix beside the old build's reducer", fixedBy(beside), "true")

	capitals, meant := setsTo(`{"edited":1,"tags":["A"],"votes":-1}`).reducer(), protocol.Expectation{Build: "v2", Path: "k.tags", Until: time.Now().Add(time.Hour).Unix()}
	Equal(t, "a change that is meant", fixedBy(capitals, meant), "true")
	Equal(t, "the bug beside it", fixedBy(setsTo(`{"tags":["A"],"votes":1}`).reducer(), meant), "false")
	for what, spoil := range map[string]func(*protocol.Expectation){
		"withdrawn":       func(e *protocol.Expectation) { e.Withdrawn = true },
		"another build's": func(e *protocol.Expectation) { e.Build = "v3" },
		"another room's":  func(e *protocol.Expectation) { e.Prefix = "other/" },
	} {
		e := meant
		spoil(&e)
		Equal(t, what, fixedBy(capitals, e), "false")
	}
}

func TestAThirdHashOfAWholeStateSaysNothingOfADisputesFix(t *testing.T) {
	one, other := setsTo("5"), setsTo("2")
	logs := [][]history.Record{wholeLogOf(one, "1"), wholeLogOf(other, "1")}
	c, _ := roundTrip(t, load(t, logs), wholly(setsTo("3")))
	c.broken = wholly(other)
	Equal(t, "the other side's", c.fixedUnder(t, wholly(one)), "true")
	Equal(t, "the broken one's", c.fixedUnder(t, wholly(other)), "false")
	Equal(t, "a third", c.fixedUnder(t, wholly(setsTo("4"))), "unknown")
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

// disputeOfBuilds writes the case of one event, which v1 and v2 applied by their rules.
func disputeOfBuilds(t *testing.T, v1, v2 rule) (*savedCase, reducer.Reducer) {
	logs := [][]history.Record{logOf(v1, reducer.Map{}, "1"), logOf(v2, reducer.Map{}, "1")}
	logs[0][0].Extra, logs[1][0].Extra = &history.Extra{Build: "v1"}, &history.Extra{Build: "v2"}
	each := reducer.ByBuild{Default: v1.reducer(), Builds: map[string]reducer.Reducer{"v2": v2.reducer()}}
	c, _ := roundTrip(t, load(t, logs), each)
	return c, each
}

func TestABrokenCommandThatGivesBothSidesNamesNeitherAsWrong(t *testing.T) {
	c, both := disputeOfBuilds(t, setsTo("1"), setsTo("2"))
	c.broken = both
	Equal(t, "a third outcome", c.fixedBy(t, setsTo("7")), "unknown")
	Equal(t, "one side's", c.fixedBy(t, setsTo("2")), "unknown")
}

func TestTheFixOfADisputeMayKeepTheNewBuildsKey(t *testing.T) {
	andLast := func(value string) rule {
		return func(digit []byte, state reducer.State) {
			state.Set("k", []byte(value))
			state.Set("last", digit)
		}
	}
	c, _ := disputeOfBuilds(t, setsTo("1"), andLast("2"))
	Equal(t, "a fix", c.against(andLast("2")).fixedBy(t, andLast("1")), "true")
	Equal(t, "none", c.against(andLast("2")).fixedBy(t, andLast("2")), "false")
}
