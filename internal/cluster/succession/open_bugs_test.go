package succession

import (
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/protocol"
)

// The empty run is the opening of the recorder whose spool the last one comes from. Had another
// server opened it, and died with its records unsent, the nodes and that spool would hold the same.
func TestOpenBugAnOpeningInFlightAtTheUpgradeLeavesNoGap(t *testing.T) {
	OpenBug(t, "first-release-opening-in-flight-leaves-a-gap")
	closed := with(run(1, 0, 0, 1, 10), func(r *protocol.Run) { r.Claim.Closed, r.Claim.End = true, 10 })
	spooled := with(run(history.RoundedEpoch(1<<40), 1, 10, 11, 20), func(r *protocol.Run) { r.Claim.Fencing, r.Claim.Tag, r.Claim.After = false, 1, 10 })
	Equal(t, "the end with no such opening", resolve([][]protocol.Run{{closed, spooled}})[0].End, history.Pos(20))
	Equal(t, "the end", resolve([][]protocol.Run{{closed, run(2, 0, 0), spooled}})[0].End, history.Pos(20))
}
