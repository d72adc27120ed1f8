package succession

import (
	"fmt"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/format/source"
)

// A spool of the first release names neither the epoch nor the session of an opening that was never answered. So
// the empty run may be that opening, or one of another server, which died with its records unsent.
func TestAnOpeningInFlightAtTheUpgradeIsTheTwinOfALostRun(t *testing.T) {
	closed := with(run(1, 0, 0, 1, 10), func(r *protocol.Run) { r.Claim.Closed, r.Claim.End = true, 10 })
	spooled := with(run(history.RoundedEpoch(1<<40), 1, 10, 11, 20), func(r *protocol.Run) { r.Claim.Fencing, r.Claim.Tag, r.Claim.After = false, 1, 10 })
	Equal(t, "the end with no such opening", resolve([][]protocol.Run{{closed, spooled}})[0].End, history.Pos(20))
	for opener, session := range map[string]protocol.Session{"the spool's owner": {7}, "another server": {8}} {
		opening := with(run(2, 0, 0), func(r *protocol.Run) { r.Claim.Session = session })
		gap := source.Missing{Range: source.Range{Replica: "a", From: 11, To: 11}, Reason: source.Gap}
		Equal(t, opener, fmt.Sprint(resolve([][]protocol.Run{{closed, opening, spooled}})[0].Missing(true)), fmt.Sprint([]source.Missing{gap}))
		opening.Claim = opening.Claim.Merge(protocol.Seal(2, 0, 0))
		Equal(t, opener+", once it is sealed", resolve([][]protocol.Run{{closed, opening, spooled}})[0].End, history.Pos(20))
	}
}
