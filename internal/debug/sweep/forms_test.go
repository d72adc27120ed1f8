package sweep

import (
	"encoding/json"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
)

// Alertmanager takes alerts with equal labels for one.
func TestEachIncidentOnOneEventIsAnAlertOfItsOwn(t *testing.T) {
	repeat := func(shown int64, nth int, found time.Time) Finding {
		return Finding{Room: "r", Incident: Incident{Kind: report.Duplicate, ID: "x:1", Replica: "b", Shown: shown, Nth: nth}, Found: found}
	}
	now := time.Now()
	body := Must(alertmanagerBody([]Finding{repeat(1, 0, now), repeat(1, 1, now), repeat(2, 0, now), repeat(1, 0, now.Add(time.Minute))}, Pointers{}))
	var alerts []struct{ Labels json.RawMessage }
	Check(json.Unmarshal(Must(json.Marshal(body)), &alerts))
	distinct := map[string]bool{}
	for _, alert := range alerts {
		distinct[string(alert.Labels)] = true
	}
	Equal(t, "alerts, of three incidents and a repeated post", len(distinct), 3)
}
