package bench

import (
	"testing"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/source"
)

func TestAReadBackStartsAgainOnlyIfAHeadShowsThatRetentionMoved(t *testing.T) {
	head := func(expired history.Pos) source.Head {
		return source.Head{Logs: []source.Log{{Replica: "a", Expired: expired}}}
	}
	for name, c := range map[string]struct {
		reason source.Reason
		edge   history.Pos
		want   bool
	}{
		"the records have expired":     {source.Expired, 20, true},
		"a node returns with more":     {source.Expired, 5, true},
		"nothing has moved":            {source.Expired, 10, false},
		"only earlier ones expired":    {source.Expired, 12, false},
		"a gap beside a node's return": {source.Gap, 5, false},
	} {
		lacked := source.Missing{Range: source.Range{Replica: "a", From: 15, To: 20}, Reason: c.reason}
		if got := retentionExplains(lacked, head(10), head(c.edge)); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
