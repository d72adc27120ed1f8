package succession

import (
	"context"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/source"
)

// progressAt returns where the log stands after a position, all but its chain.
// Records that are lost make it Blind, and don't keep the log from going on.
func (l *Log) progressAt(ctx context.Context, store Store, pos history.Pos, everyone bool) (history.Checkpoint, error) {
	if at, told := l.toldAt(pos); told {
		return at, nil
	}
	last, err := l.Checkpoint(ctx, store, max(pos, l.Expired))
	if err != nil {
		return last, err
	}
	progress, err := history.Resume(new(history.Origins), last)
	if err != nil {
		return last, err
	}
	unread := Between(max(last.Pos, l.Expired)+1, pos)
	for _, m := range l.Missing(everyone) {
		if m.Reason != source.Unavailable {
			unread = unread.Without(Between(m.From, m.To))
		}
	}
	readTo := func(to history.Pos) error {
		return l.eachOwn(ctx, store, unread.Intersect(Between(progress.Pos+1, to)), everyone, func(r *history.Record) error {
			_, err := progress.Advance(r)
			return err
		})
	}
	for _, p := range l.Pieces {
		for _, stretch := range unread.Intersect(p.Positions()).Intersect(p.Run.supplies) {
			first, last, err := l.outerCheckpoints(ctx, store, p, stretch.From, stretch.To)
			if err == nil && first.Pos > 0 {
				if err = readTo(first.Pos + p.Move.By); err == nil && progress.Pos == first.Pos+p.Move.By {
					err = leap(progress, first, last)
				}
			}
			if err != nil {
				return last, err
			}
		}
	}
	if err = readTo(pos); progress.Pos < pos {
		progress.PassGap()
	}
	return progress.Checkpoint(history.ChainHash{}), err
}

// IsToldAt reports whether a run's Tail says where the log stands after a position, so that no earlier run bears on that.
func (l *Log) IsToldAt(pos history.Pos) bool {
	_, holds := l.toldAt(pos)
	return holds
}

// toldAt returns a run's Tail, if that ends at a position and all that it rests on holds for the log too.
func (l *Log) toldAt(pos history.Pos) (at history.Checkpoint, holds bool) {
	p := l.pieceAt(pos)
	if p.Run == nil || p.Run.Tail.At.Pos == 0 || p.To != pos {
		return at, false
	}
	at = p.Run.Tail.At
	at.Pos += p.Move.By
	since := p.Run.Tail.Since
	if at.Pos != pos || (since == 0 && p.moved()) {
		return at, false
	}
	first := max(since, 1) + p.Move.By
	trusted := p.trusted() <= first && first <= pos
	return at, trusted && first > l.Expired && len(l.missingAmong(Between(first, pos), false)) == 0
}

// outerCheckpoints returns an early one and the last of those that a moved run's recorder
// wrote in a long stretch. They are zero if it is short, or has a restore, from which they hold anyway.
func (l *Log) outerCheckpoints(ctx context.Context, store Store, p Piece, from, to history.Pos) (first, last history.Checkpoint, err error) {
	within := func(to history.Pos) (history.Checkpoint, error) {
		return store.Checkpoint(ctx, []Need{{l.Replica, p.Run, p.Stored(Between(from, to))}}, false)
	}
	for span := history.Pos(history.DefaultInterval); span < (to-from)/2 && to < p.trusted() && first.Pos == 0 && err == nil; span *= 2 {
		first, err = within(from + span)
	}
	if first.Pos > 0 && err == nil {
		last, err = within(to)
	}
	if err != nil || last.Pos <= first.Pos || first.Rejoined || last.Rejoined {
		return history.Checkpoint{}, history.Checkpoint{}, err
	}
	return first, last, nil
}

// leap takes progress from one of a moved run's checkpoints to a later one, if those show what the records between did.
// Events add to the state hash and the cut whatever came before. A check sets the hash, and so ends blindness.
func leap(progress *history.Progress, first, last history.Checkpoint) error {
	before, err := history.ReadCut(progress.Cut.Origins(), first.Cut)
	if err != nil {
		return err
	}
	after, err := history.ReadCut(progress.Cut.Origins(), last.Cut)
	if err != nil || !progress.Cut.Contains(before) || (!first.Blind && (progress.Blind || first.State != progress.State)) || (progress.Gapped && !first.Gapped) {
		return err
	}
	state := last.State
	if last.Blind {
		state = state.Sub(first.State).Add(progress.State)
	}
	if last.Gapped || !progress.Gapped {
		after = after.Union(progress.Cut)
	}
	sight := history.Sight{Blind: progress.Blind && last.Blind, Gapped: progress.Gapped && last.Gapped}
	*progress = history.Progress{Pos: progress.Pos + last.Pos - first.Pos, State: state, Cut: after, Sight: sight}
	return nil
}
