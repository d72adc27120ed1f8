package casefile

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/reducer"
)

// rule is a reducer whose events are single digits.
type rule func(digit []byte, state reducer.State)

func (r rule) apply(event reducer.Event, state reducer.State) error {
	r(event.Payload, state)
	return nil
}

func logOf(r rule, state reducer.Map, order string) (log []history.Record) {
	for digit := range strings.SplitSeq(order, "") {
		event := reducer.Event{ID: history.ID{Origin: "u" + digit, Seq: 1}, Payload: []byte(digit)}
		log = append(log, history.Record{ID: event.ID, Payload: event.Payload, Changes: Must(reducer.Track(state, event, r.apply))})
	}
	return log
}

// caseOf writes the case of replicas that each apply some digits by a rule.
func caseOf(t *testing.T, r rule, orders ...string) *savedCase {
	logs := make([][]history.Record, len(orders))
	for i, order := range orders {
		logs[i] = logOf(r, reducer.Map{}, order)
	}
	c, _ := roundTrip(t, load(t, logs), reducer.Func("old", r.apply))
	return c
}

func (c *savedCase) fixedBy(t *testing.T, r rule) string {
	return c.fixedUnder(t, reducer.Func("new", r.apply))
}

func (c *savedCase) fixedUnder(t *testing.T, r reducer.Reducer) string {
	_, recheck, err := c.CheckFix(t.Context(), r, c.broken)
	if Check(err); recheck.Fixed == nil {
		return "unknown"
	}
	return fmt.Sprint(*recheck.Fixed)
}

func TestAFixThatUsesAnotherKeyIsUnknown(t *testing.T) {
	c := caseOf(t, lastWins, "12", "21")
	Equal(t, "no change", c.fixedBy(t, lastWins), "false")
	Equal(t, "a fix within the key", c.fixedBy(t, greatestWins), "true")
	Equal(t, "one that splits another key", c.fixedBy(t, func(digit []byte, state reducer.State) {
		greatestWins(digit, state)
		state.Set("last", digit)
	}), "unknown")
	Equal(t, "one that keeps a tombstone", c.fixedBy(t, func(digit []byte, state reducer.State) {
		if state.Get("final") == nil {
			lastWins(digit, state)
		}
		if digit[0] == '2' {
			state.Set("final", digit)
		}
	}), "unknown")
}

func TestARepeatIsTriedOnWhatTheFixLeaves(t *testing.T) {
	Equal(t, "no change", caseOf(t, appends, "12", "112").fixedBy(t, appends), "false")
	Equal(t, "a repeat at once", caseOf(t, appends, "12", "112").fixedBy(t, marks), "true")
	Equal(t, "one after another event", caseOf(t, appends, "123", "1213").fixedBy(t, marks), "true")
	Equal(t, "a fix that remembers only the last", caseOf(t, appends, "123", "1213").fixedBy(t, func(digit []byte, state reducer.State) {
		if marked := slices.Concat(digit, []byte("0")); !bytes.HasSuffix(state.Get("k"), marked) {
			appends(marked, state)
		}
	}), "false")
}

func TestTheCaseOfAnIncidentHoldsNoOtherSplit(t *testing.T) {
	first, later := new(report.Culprit), new(report.Culprit)
	for _, incident := range []*report.Culprit{first, later} {
		narrowed := narrow(&report.Report{Culprit: first, Lasting: later, Incident: incident})
		Equal(t, "it is the culprit, and alone", narrowed.Culprit == incident && narrowed.Lasting == nil, true)
	}
}

func lastWins(digit []byte, state reducer.State) { state.Set("k", digit) }

func greatestWins(digit []byte, state reducer.State) {
	state.Set("k", []byte(max(string(digit), string(state.Get("k")))))
}

func appends(digit []byte, state reducer.State) { state.Set("k", slices.Concat(state.Get("k"), digit)) }

// marks is appends, but remembers each event in a form of its own.
func marks(digit []byte, state reducer.State) {
	if marked := slices.Concat(digit, []byte("0")); !bytes.Contains(state.Get("k"), marked) {
		appends(marked, state)
	}
}
