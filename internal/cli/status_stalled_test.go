package cli

import (
	"strings"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/cluster/protocol"
)

func TestStatusCountsTheRecordersThatCallButAreStuck(t *testing.T) {
	for stalled := range 2 {
		var out strings.Builder
		node := client.NodeHealth{Status: &protocol.NodeStatus{Recorders: 3, Stalled: stalled}}
		Check(printHealth(&out, clusterStatus{Health: client.Health{Nodes: []client.NodeHealth{node}}}))
		Equal(t, out.String(), strings.Count(out.String(), "over 10 s behind"), stalled)
	}
}

func TestStatusSaysWhatHalfOfTheNodesShed(t *testing.T) {
	for want, shed := range map[string][]int{"": {0, 0, 3000}, "50% of the rooms wait": {1000, 2048, 3000}} {
		var out strings.Builder
		var status clusterStatus
		for _, partitions := range shed {
			status.Nodes = append(status.Nodes, client.NodeHealth{Status: &protocol.NodeStatus{Shed: partitions}})
		}
		status.ShedPercent = shedPercent(status.Nodes)
		Check(printHealth(&out, status))
		Equal(t, out.String(), strings.Contains(out.String(), "past its capacity: "+want), want != "")
	}
}
