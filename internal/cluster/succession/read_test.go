package succession

import (
	"testing"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/protocol"
)

func TestARecordThatASealCutOffLiesPastItsLogsEnd(t *testing.T) {
	for _, sealed := range []bool{false, true} {
		lost := run(1, 0, 0, 1, 3)
		lost.Claim.Fencing, lost.Claim.Tag, lost.Claim.Sealed, lost.Claim.End = false, 7, sealed, 3
		log := resolve([][]protocol.Run{{lost}})[0]
		expect.Equal(t, "the run has ended", log.Newest().EndsAtSeal(), sealed)
		expect.Equal(t, "the place", log.place(history.Counted{Replica: "a", Run: 7, Number: 9}), history.Place{Replica: "a", Pos: 4})
	}
}
