package cli

import (
	"strings"
	"testing"
	"time"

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

func TestStatusCallsNoRoomCurrentWhoseRecordsWait(t *testing.T) {
	for want, node := range map[string]protocol.NodeStatus{
		"the others are current":         {Shed: 41, SpoolWait: 2 * time.Second},
		"the others are about 1m50s":     {Shed: 41, SpoolWait: 110 * time.Second},
		"rooms are about 25s behind. Un": {SpoolWait: 25 * time.Second},
	} {
		var out strings.Builder
		status := clusterStatus{Health: client.Health{Nodes: []client.NodeHealth{{Status: &node}}}}
		status.ShedPercent = shedPercent(status.Nodes)
		Check(printHealth(&out, status))
		Equal(t, out.String(), strings.Contains(out.String(), want), true)
	}
}
