package node

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/capture/node/internal/holdings"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/succession"
	"example.com/splitpoint/internal/cluster/wire"
)

var errUnsearched = errors.New("the node lacks records that it was to search")

// seek answers that no earlier record is so late, which it can say only of those that it held throughout.
func (n *Node) seek(ctx context.Context, from *wire.Session, request protocol.SeekRequest) (history.Pos, error) {
	return search(ctx, n, from, classOf(from), func() (history.Pos, error) { return n.findTime(request) })
}

func (n *Node) findTime(request protocol.SeekRequest) (found history.Pos, err error) {
	parts := request.Parts
	if len(parts) == 0 {
		return 0, nil
	}
	log := parts[0].Log
	if slices.ContainsFunc(parts, func(p protocol.Part) bool { return p.Log != log }) {
		return 0, protocol.ErrMalformed
	}
	before, err := n.rooms.Holding(log.Room, &log.Replica)
	for i := 0; i < len(parts) && err == nil; i++ {
		p := &parts[i]
		if found, err = n.store.SeekTime(holdings.RunID(log, p.Epoch), p.From, p.To, time.Unix(0, request.Time)); found > 0 {
			p.To, parts = found, parts[:i+1]
		}
	}
	if err != nil {
		return 0, err
	}
	after, err := n.rooms.Holding(log.Room, &log.Replica)
	if err == nil && (!answersFor(before, parts, request.Held) || !answersFor(after, parts, request.Held)) {
		err = errUnsearched
	}
	return found, err
}

// answersFor reports whether a holding has all that a caller counts on. A reader of an earlier
// release doesn't say what that is, so it is refused by a node that isn't ready or has damage there.
func answersFor(holding protocol.Holding, parts []protocol.Part, exactly bool) bool {
	log, readable := holdings.FindLog(holding, parts[0].Log.Replica), map[uint64]succession.Set{}
	for i := range log.Runs {
		readable[log.Runs[i].Claim.Epoch] = succession.Readable(&log.Runs[i])
	}
	return !slices.ContainsFunc(parts, func(p protocol.Part) bool {
		if exactly {
			return !readable[p.Epoch].Covers(p.From, p.To)
		}
		run := log.Run(p.Epoch)
		return !holding.Standing.Ready || (run != nil && len(succession.Between(p.From, p.To).Intersect(run.Damaged)) > 0)
	})
}
