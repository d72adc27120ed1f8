package succession

import (
	"cmp"
	"context"
	"slices"
	"time"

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

// Spot is a position of a run, as that numbered it.
type Spot struct {
	Run *Run
	Pos history.Pos
}

// Compare orders spots as they lie in their log.
func (s Spot) Compare(other Spot) int {
	return cmp.Compare(s.Pos+s.Run.shift, other.Pos+other.Run.shift)
}

// RetainedEnds returns, in order, where each run's stretches of retained records end, and those that no other run has too.
// It leaves out a run that has forked the log.
func (l *Log) RetainedEnds() (ends []Spot) {
	var shared Set
	for _, o := range l.overlaps {
		shared = shared.Union(o.positions)
	}
	for _, r := range l.Runs {
		if r.dormant || r.rivalled {
			continue
		}
		retained := r.retained().Without(Between(0, l.Expired))
		for _, stretch := range slices.Concat(retained, retained.Without(shared)) {
			ends = append(ends, Spot{r, stretch.To - r.shift})
		}
	}
	slices.SortFunc(ends, Spot.Compare)
	return slices.Compact(ends)
}

// Renewals returns the claims that keep a log from a position on. Any run's copy that expired there would hide the others.
func (l *Log) Renewals(from history.Pos, at time.Time) (claims []protocol.Claim) {
	for _, r := range l.Runs {
		if kept := r.retained().Intersect(Between(from, history.MaxPos)); len(kept) > 0 && !r.dormant {
			claims = append(claims, protocol.Renewal{After: kept[0].From - r.shift - 1, At: at}.Claim(r.Epoch))
		}
	}
	return claims
}

// retained returns the log's positions at which a run's records can be read, and are within their own retention.
func (r *Run) retained() Set {
	return r.Held.Intersect(Between(max(r.start(), r.Expired())+1, r.limit)).Plus(r.shift)
}

// survivor returns another run that retains the position of a run's floor, or nil.
func (l *Log) survivor(r *Run) *Run {
	floor := r.Expired()
	for _, other := range l.Runs {
		// The runs before the oldest are forgotten, and with them the checkpoint at which it began.
		if other != r && other.Held.Has(floor) && !other.dormant && other.shift == r.shift && other.retained().Has(floor+r.shift) && (!r.pinned || other.start() > r.start()) {
			return other
		}
	}
	return nil
}

// preferSurvivors lets positions expire with their last copy, where the chain at a floor proves that another run
// has the very records which went there. Without that proof they may have forked the log, and stay expired.
func (l *Log) preferSurvivors(ctx context.Context, store Store) (unsure Set, failure error) {
	for l.Expired > 0 {
		r := l.pieceAt(l.Expired).Run
		floor, other := r.Expired(), l.survivor(r)
		want, known := r.linkAt(floor)
		if other == nil || !known || r.yielded != nil {
			break
		}
		chain, err := l.chainAt(ctx, store, other, floor)
		if err == nil && chain != want {
			break
		}
		if r.yielded = Between(other.start()+1, floor); err != nil {
			unsure, failure = unsure.Union(r.yielded.Plus(r.shift)), err
		}
		*l = Log{Replica: l.Replica, Runs: l.Runs, oldest: l.oldest}
		l.layOut()
	}
	return unsure, failure
}

// HidesRecords reports whether some that are within their own retention lie before where readers begin.
func (l *Log) HidesRecords() bool {
	return slices.ContainsFunc(l.Runs, func(r *Run) bool {
		retained := r.Held.Intersect(Between(r.Expired()+1, history.MaxPos))
		return !r.dormant && len(retained) > 0 && retained[0].From+r.shift <= l.Expired
	})
}
