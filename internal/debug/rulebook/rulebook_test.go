package rulebook

import (
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
)

func TestTheNodesListOfExpectationsReplacesASweepersCopy(t *testing.T) {
	m, now := &cluster.Map{Retention: time.Hour}, time.Now()
	x := NewExpectations(nil)
	x.take(protocol.Expectations{{Build: "v2", Path: "k", Latest: now.Unix()}}, true, m, now)
	x.take(nil, false, m, now)
	Equal(t, "rules while few nodes answer", len(x.Known("r")), 1)
	x.take(nil, true, m, now) // as after a restore of all nodes
	Equal(t, "rules once a quorum has none", len(x.Known("r")), 0)
}
