package ask

import (
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/inspect"
	"example.com/splitpoint/internal/debug/render"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/format/source"
)

func TestARefusalsFirstStepProvesItsLead(t *testing.T) {
	const flags = " --reducer-cmd 'python3 kv.py'"
	lead := func() *report.Culprit { return &report.Culprit{ID: &history.ID{Origin: "u", Seq: 7}} }
	whole := &report.Range{Since: "b:6", Until: "pod 2:9"}
	for name, c := range map[string]struct {
		report report.Report
		paged  bool
		want   string
	}{
		"a gap":   {report.Report{Reason: source.Gap, Lead: lead(), Whole: whole}, false, "splitpoint bisect r --local data --since b:6 --until 'pod 2:9'"},
		"no lead": {report.Report{Reason: source.Gap, Whole: &report.Range{Since: "b:6"}}, false, "splitpoint bisect r --local data --since b:6"},
		"reducer": {report.Report{Reason: source.Reducer, Lead: lead()}, false, "splitpoint show r u:7 --local data"},
		"a page": {report.Report{Reason: source.Gap, Lead: lead(), Whole: &report.Range{Since: "b:6"}}, true,
			"splitpoint bisect r --local data --hash a=1 --hash b=2 --around 1970-01-01T00:00:01Z --since b:6"},
	} {
		b := adviser{Asker: &Asker{Shell: Shell{SourceFlags: []string{"--local", "data"}, ReducerFlags: []string{"--reducer-cmd", "python3 kv.py"}}}}
		v := &render.Verdict{Report: &c.report}
		if b.asked.Room = "r"; c.paged {
			b.asked.Hashes, b.asked.Around, v.Alert = []string{"a=1", "b=2"}, time.Unix(1, 0).UTC(), &inspect.Alert{Meaning: inspect.Incomparable}
		}
		c.report.Outcome, c.report.Room = report.Refused, "r"
		Equal(t, name, b.stepsAfter(v)[0].Command, c.want+flags)
		if c.report.Lead != nil {
			Equal(t, name+", the lead", c.report.Lead.Command, c.want+flags)
		}
	}
}
