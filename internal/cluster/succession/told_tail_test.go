package succession

import (
	"testing"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster/protocol"
)

func TestANodesTailCountsOnlyWhereItHoldsForTheLog(t *testing.T) {
	plain := run(1, 0, 0, 1, 20)
	expired := with(run(1, 0, 0, 9, 20), func(r *protocol.Run) { r.Expired = 8 })
	first := protocol.Run{Claim: protocol.Claim{Epoch: 1, Tag: 1, Closed: true}, Extents: run(1, 0, 0, 1, 12).Extents}
	moved := protocol.Run{Claim: protocol.Claim{Epoch: 2, Tag: 2, After: 10}, Extents: run(2, 0, 0, 11, 20).Extents, Restores: []history.Pos{15}}
	for name, c := range map[string]struct {
		runs       []protocol.Run
		since, pos history.Pos
		holds      bool
	}{
		"from the start":               {[]protocol.Run{plain}, 0, 20, true},
		"from a checkpoint":            {[]protocol.Run{plain}, 16, 20, true},
		"for another position":         {[]protocol.Run{plain}, 16, 19, false},
		"over a hole":                  {[]protocol.Run{run(1, 0, 0, 1, 17, 19, 20)}, 16, 20, false},
		"over what has expired":        {[]protocol.Run{expired}, 4, 20, false},
		"after what has expired":       {[]protocol.Run{expired}, 16, 20, true},
		"moved, from before a restore": {[]protocol.Run{first, moved}, 14, 22, false},
		"moved, from a restore":        {[]protocol.Run{first, moved}, 15, 22, true},
	} {
		log := resolve([][]protocol.Run{c.runs})[0]
		log.Newest().Tail = protocol.Tail{Since: c.since, At: history.Checkpoint{Pos: 20}}
		if at, holds := log.toldAt(c.pos); holds != c.holds || (holds && at.Pos != c.pos) {
			t.Errorf("%s: it lies at %d, and holds is %v", name, at.Pos, holds)
		}
	}
}
