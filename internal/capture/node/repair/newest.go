package repair

import (
	"context"
	"slices"
	"time"

	"example.com/splitpoint/internal/capture/node/internal/holdings"
	"example.com/splitpoint/internal/cluster/protocol"
)

// A refill may take hours, and the newest records are those that someone will ask for and that have
// longest to live. So it first copies those of the last 128th of the retention, then of a 16th, then of a quarter.
var newestShares = []time.Duration{128, 16, 4}

// longRefill is the number of records from which their order is worth the extra calls.
const longRefill = 1024

// copyNewest copies the newest of what a refill lacks. It proves nothing, since the round then goes over it all.
// The listing runs from one cursor to another, which is zero unless it got full. It is left so, with the end that is returned.
func (r *round) copyNewest(ctx context.Context, from, rest protocol.Cursor) (_ protocol.Cursor, err error) {
	partial := rest.From != ""
	if !r.isFilling() || (!partial && r.records() < longRefill) {
		return rest, nil
	}
	listFrom := func(cursor protocol.Cursor) (protocol.Cursor, error) {
		r.listing, r.cursor = listing{}, cursor
		return r.compare(ctx, false)
	}
	for _, share := range newestShares {
		for more := true; more; {
			if err := r.copyYoungerThan(ctx, r.m.Retention/share); err != nil {
				return rest, err
			}
			more = rest.From != ""
			if more {
				rest, err = listFrom(rest)
			} else if partial {
				rest, err = listFrom(from)
			}
			if err != nil {
				return rest, err
			}
		}
	}
	return rest, nil
}

func (r *round) copyYoungerThan(ctx context.Context, age time.Duration) error {
	r.reportMissing()
	return r.eachGroup(groupsPerPeer, &r.copier.copying, func(g int) error {
		return r.inTurn(ctx, &r.copier.copying[g], func() error {
			if err := r.prepare(ctx, g); err != nil {
				return err
			}
			_, err := r.copier.refill(ctx, r.peer.Name(), protocol.CopyRequest{Parts: r.parts[g], MaxAge: age, Haste: protocol.Needed})
			return err
		})
	})
}

// withoutOlder leaves out the parts that lie before some blocks of their runs, which the peer has passed over.
func withoutOlder(parts []protocol.Part, blocks holdings.Coverage) []protocol.Part {
	return slices.DeleteFunc(parts, func(p protocol.Part) bool {
		sent := blocks[holdings.RunID(p.Log, p.Epoch)]
		return len(sent) > 0 && p.To < sent[0].From
	})
}
