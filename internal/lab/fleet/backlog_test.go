package fleet

import (
	"testing"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/report"
)

// The event is at position 4 of a, whose run before its present one was given three records.
func TestOnlyAnEarlierRunsBacklogMovesAPosition(t *testing.T) {
	for _, c := range []struct {
		replica string
		saved   uint64
		pos     history.Pos
		want    Grade
	}{
		{"a", 1, 1, Wrong}, {"a", 1, 2, Refused}, {"a", 1, 5, Refused}, {"a", 1, 6, Wrong},
		{"a", 3, 3, Wrong}, {"a", 3, 5, Wrong}, {"b", 1, 3, Wrong},
	} {
		s := newScene(report.Misapplied)
		s.a.records, s.a.saved = 9, func() uint64 { return 0 }
		s.Runs = append([]*run{{Replica: c.replica, Chart: new(chart), records: 3, saved: func() uint64 { return c.saved }}}, s.Runs...)
		s.culprit.Positions["a"] = c.pos
		s.lead()
		s.expect(t, c.want)
	}
}

func TestAGapThatAReportNamesMovesAPositionByOne(t *testing.T) {
	for pos, want := range map[history.Pos]Grade{3: Wrong, 5: Refused, 6: Wrong} {
		s := newScene(report.Misapplied)
		s.report.Missing, s.culprit.Positions["a"] = []report.Missing{{Replica: "a", From: 2, To: new(history.Pos(2))}}, pos
		s.lead()
		s.expect(t, want)
	}
}
