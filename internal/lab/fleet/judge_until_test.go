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
