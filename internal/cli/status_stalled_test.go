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
