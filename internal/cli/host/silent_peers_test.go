package host

import (
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
)

func TestADrainedNodeThatIsOffIsNotMissing(t *testing.T) {
	for node, want := range map[cluster.Node]int{{State: cluster.Active}: 1, {State: cluster.Leaving}: 0, {State: cluster.Leaving, Absent: true}: 1} {
		Equal(t, string(node.State), silentPeers(&cluster.Map{Nodes: []cluster.Node{node}}, map[string]time.Duration{node.Name: time.Hour}), want)
	}
}
