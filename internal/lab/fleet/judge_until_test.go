package fleet

import (
	"testing"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/report"
)

// Both logs have all the events at position 8, and close with a check at 9. The report ends b's early.
func TestUnderABoundOnlyASilentLogMayEndAtTheCut(t *testing.T) {
	for name, c := range map[string]struct {
		until, cutOff string
		end           history.Pos
		want          Grade
	}{
		"it is silent":               {"a:9", "b", 8, Right},
		"it lacks an event":          {"a:9", "b", 7, Wrong},
		"no server is sick":          {"a:9", "", 8, Wrong},
		"another server is sick":     {"a:9", "a", 8, Wrong},
		"the bound is past its save": {"b:9", "b", 8, Wrong},
		"there is no bound":          {"", "b", 8, Wrong},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(report.Misapplied)
			s.healthy()
			if c.until != "" {
				s.asked.Until, s.asked.AtCut = c.until, map[string]history.Pos{"a": 8, "b": 8}
			}
			for _, r := range s.Runs {
				if r.Replica == c.cutOff {
					r.cutOffAt(30)
				}
			}
			s.report.Logs[1].To = c.end
			s.expect(t, c.want)
		})
	}
}

// An earlier run of b was lost with 4 of its records, before --since. Its gap takes one position, so b's ninth record is at 6.
func TestAnAgreementPastALostRunIsHeldToThePositionsThatTheNodesCount(t *testing.T) {
	for name, c := range map[string]struct {
		until, gapOn string
		lost, end    history.Pos
		want         Grade
	}{
		"it has the last record":     {"a:9", "b", 4, 6, Right},
		"the same with no bound":     {"", "b", 4, 6, Right},
		"it lacks the last record":   {"a:9", "b", 4, 5, Wrong},
		"it names no gap":            {"a:9", "", 4, 6, Wrong},
		"the gap is in another log":  {"a:9", "a", 4, 6, Wrong},
		"nothing was lost":           {"a:9", "b", 0, 8, Wrong},
		"the bound is past that end": {"b:9", "b", 4, 6, Wrong},
	} {
		t.Run(name, func(t *testing.T) {
			s, gap := newScene(report.Misapplied), history.Pos(2)
			s.healthy()
			s.asked.Until, s.asked.Backlogs = c.until, map[string]backlog{"b": {Records: c.lost, Runs: 1}}
			if s.report.Narrowed = new(report.Narrowing); c.gapOn != "" {
				s.report.Narrowed.Missing = []report.Missing{{Replica: c.gapOn, From: gap, To: &gap}}
			}
			s.report.Logs[1].To = c.end
			s.expect(t, c.want)
		})
	}
}
