package succession

import (
	"context"
	"errors"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster/protocol"
)

// Settle joins the pieces' chains, and finds where runs have forked the log. It
// reads only where runs overlap. What it can't read makes those positions unavailable.
func (l *Log) Settle(ctx context.Context, store Store, room string) (failure error) {
	unsure := func(positions Set, err error) {
		if err != nil {
			l.unsure, failure = l.unsure.Union(positions), err
		}
	}
	unsure(l.preferSurvivors(ctx, store))
	l.Tip, l.start = protocol.Base{}, history.ChainStart(room, l.Replica)
	for i := range l.Pieces {
		p := &l.Pieces[i]
		p.gap = uint64(p.From - l.Tip.Pos - 1)
		if i > 0 {
			prev, err := l.chainBefore(ctx, store, p.Run, p.From-p.Move.By)
			// A hash that has expired or is lost can't show that the piece belongs elsewhere.
			if unsure(Between(p.From, p.From), err); prev != (history.ChainHash{}) && l.Tip.Chain != (history.ChainHash{}) {
				p.Move.Mask = history.Move{Mask: prev}.Masked(l.Tip.Chain)
			}
		} else if l.Expired >= p.From {
			p.gap = 0
		}
		var err error
		l.Tip, err = l.endOf(ctx, store, *p)
		unsure(Between(p.To, p.To), err)
	}
	for _, o := range l.overlaps {
		for _, r := range o.positions.Without(Between(0, l.Expired)) {
			same, err := l.sameUpTo(ctx, store, o, r)
			if unsure(Between(same+1, r.To), err); err == nil {
				l.noteFork(Between(same+1, r.To), o.earlier, o.later)
			}
		}
	}
	for _, r := range l.Runs {
		for _, lost := range l.covered(r) {
			same, err := l.standsIn(ctx, store, r, lost)
			if unsure(Set{lost}, err); err == nil && !same {
				l.noteFork(Set{lost}, r, l.pieceAt(lost.From).Run)
			}
		}
	}
	for _, s := range l.doubtfulSeams() {
		forked, err := l.forkAt(ctx, store, s)
		unsure(Between(s.end(), s.end()), err)
		l.broken = l.broken.Union(forked)
	}
	return failure
}

// covered returns the stretches of a run that are damaged on every node, and for which other runs have records.
func (l *Log) covered(r *Run) Set {
	if len(r.damaged) == 0 || r.dormant {
		return nil
	}
	return slices.DeleteFunc(r.damaged.Without(r.Held).Plus(r.shift), func(lost protocol.Interval) bool {
		return lost.From <= l.Expired || lost.To-r.shift > r.limit || !l.readable.Covers(lost.From, lost.To) || len(l.broken.Intersect(Set{lost})) > 0
	})
}

// standsIn reports whether the log has the very records that a run has lost. The hashes around those are still known.
func (l *Log) standsIn(ctx context.Context, store Store, r *Run, lost protocol.Interval) (same bool, err error) {
	chain, err := l.chainBefore(ctx, store, r, lost.From-r.shift)
	want, wantErr := l.chainAt(ctx, store, r, lost.To-r.shift)
	if err = errors.Join(err, wantErr); err != nil || chain == (history.ChainHash{}) || want == (history.ChainHash{}) {
		return true, err
	}
	var chainer history.Chainer
	var content []byte
	err = l.eachOwn(ctx, store, Set{lost}, true, func(record *history.Record) error {
		content = asRounded(record, r.rounding()).AppendContent(content[:0])
		chain = chainer.Next(chain, record.Pos-r.shift, content)
		return nil
	})
	return chain == want, err
}

// chainBefore is chainAt for the run's record before one of its positions.
func (l *Log) chainBefore(ctx context.Context, store Store, run *Run, pos history.Pos) (history.ChainHash, error) {
	if gap := run.gaps.Intersect(Between(1, pos-1)); gap.Has(pos - 1) {
		pos = gap[len(gap)-1].From
	}
	if pos == 1 {
		return l.start, nil
	}
	return l.chainAt(ctx, store, run, pos-1)
}

// endOf returns a piece's last record.
func (l *Log) endOf(ctx context.Context, store Store, p Piece) (end protocol.Base, err error) {
	if p.Run == nil {
		return end, nil
	}
	if end.Pos = p.To; !p.moved() {
		end.Epoch = p.Run.Epoch
	}
	if end.Chain, err = l.chainAt(ctx, store, p.Run, p.To-p.Move.By); end.Chain != (history.ChainHash{}) {
		end.Chain = p.Move.Masked(end.Chain)
	}
	return end, err
}

// chainAt returns a run's own chain hash after one of its own positions, or zero if nobody has that.
func (l *Log) chainAt(ctx context.Context, store Store, run *Run, pos history.Pos) (chain history.ChainHash, err error) {
	if chain, known := run.linkAt(pos); known {
		return chain, nil
	}
	err = EachSpan(ctx, store, Need{l.Replica, run, Between(pos, pos+1).Intersect(run.Held)}, func(s *history.Span) error {
		if chain = s.Prev; s.First() == pos {
			chain = s.ChainAt(pos)
		}
		return nil
	})
	return chain, err
}

// sameUpTo returns how far two runs have the same records in part of their overlap.
func (l *Log) sameUpTo(ctx context.Context, store Store, o overlap, r protocol.Interval) (same history.Pos, err error) {
	one, err := l.chainAt(ctx, store, o.earlier, r.To-o.earlier.shift)
	other, otherErr := l.chainAt(ctx, store, o.later, r.To-o.later.shift)
	if err = errors.Join(err, otherErr); err == nil && one == other {
		return r.To, nil
	}
	// Chains differ also where the runs only came another way, as over a gap.
	const page = 1 << 12
	var content []byte
	digest := func(r *history.Record) protocol.Digest {
		if x, y := o.earlier.rounding(), o.later.rounding(); x != y {
			r = asRounded(r, max(x, y))
		}
		content = r.AppendContent(content[:0])
		return protocol.DigestOf(content)
	}
	for same = r.From - 1; same < r.To && err == nil; {
		var digests []protocol.Digest
		positions := Between(same+1, min(same+page, r.To))
		err = l.eachRecord(ctx, store, o.earlier, positions, func(r *history.Record) error {
			digests = append(digests, digest(r))
			return nil
		})
		if err != nil {
			break
		}
		err = l.eachRecord(ctx, store, o.later, positions, func(r *history.Record) error {
			if digest(r) != digests[r.Pos-positions[0].From] {
				return errDiffers
			}
			same = r.Pos
			return nil
		})
	}
	if errors.Is(err, errDiffers) {
		err = nil
	}
	return same, err
}
