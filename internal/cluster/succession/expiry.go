package succession

import (
	"context"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster/protocol"
)

// Expiry takes a run's records one run at a time. These say what else has to be kept,
// so that it changes nothing at the positions that remain.

// FilledGaps returns those of a run's gaps, before one of its own positions, in which the log has another run's records.
func (l *Log) FilledGaps(r *Run, before history.Pos) (jumps []protocol.Jump) {
	for _, gap := range r.gaps {
		if gap.To < before && len(l.captured.Intersect(Set{gap}.Plus(r.shift))) > 0 {
			chain, _ := r.linkAt(gap.From - 1)
			jumps = append(jumps, protocol.Jump{From: gap.From, To: gap.To, Prev: chain})
		}
	}
	return jumps
}

// Rejoin turns a checkpoint by a run's recorder into one that holds where the run now lies. The log must be settled.
func (l *Log) Rejoin(ctx context.Context, store Store, r *Run, floor history.Checkpoint) (history.Checkpoint, error) {
	pos := floor.Pos + r.shift
	p := l.pieceAt(pos)
	if p.Run != r || p.To != pos || pos <= l.Expired || pos >= p.trusted() {
		return floor, nil
	}
	if len(l.broken.Intersect(Between(l.Expired+1, pos))) > 0 { // the side of a fork that is left goes on from its own records
		return floor, nil
	}
	at, err := l.progressAt(ctx, store, pos, true)
	if err != nil || at.Pos != pos {
		return floor, err
	}
	at.Pos, at.Chain, at.Rejoined, at.By = floor.Pos, floor.Chain, true, r.shift
	return at, nil
}

// Alone returns the last of a piece's positions, as its run numbered them, that is retained, and
// that no other run has too. It is zero if there is none, or if the run has forked the log.
func (l *Log) Alone(p Piece) history.Pos {
	own := p.Positions().Intersect(p.Run.supplies).Intersect(p.Run.held()).Without(Between(0, l.Expired))
	for _, o := range l.overlaps {
		own = own.Without(o.positions)
	}
	if len(own) == 0 || p.Run.rivalled {
		return 0
	}
	return own[len(own)-1].To - p.Move.By
}

// HidesRecords reports whether some that are within their own retention lie before where readers begin.
func (l *Log) HidesRecords() bool {
	return slices.ContainsFunc(l.Runs, func(r *Run) bool {
		retained := r.Held.Intersect(Between(r.Expired()+1, history.MaxPos))
		return !r.dormant && len(retained) > 0 && retained[0].From+r.shift <= l.Expired
	})
}
