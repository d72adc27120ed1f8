package cli

import (
	"strings"
	"testing"

	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/succession"
)

func TestDumpCallsAHoleAGapOnlyIfEveryNodeHasAnswered(t *testing.T) {
	run := protocol.Run{Claim: protocol.Claim{Epoch: 1, Numbered: true}, Extents: []protocol.Extent{{From: 1, To: 10}, {From: 21, To: 30}}}
	logs := succession.Resolve([]succession.Answer{{Holding: protocol.Holding{Logs: []protocol.Log{{Replica: "a", Runs: []protocol.Run{run}}}}}})
	for all, want := range map[bool]string{true: "lacks 11-20 (gap)", false: "lacks 11-20 (unavailable)"} {
		var out strings.Builder
		if describeRuns(&out, logs[0], all); !strings.Contains(out.String(), want) {
			t.Errorf("got %q, want it to say %q", &out, want)
		}
	}
}
