package client

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster/succession"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/source"
)

// plan says which runs supply the ranges, or fails with all that they lack.
func (v *view) plan(ranges []source.Range) ([]need, error) {
	var needs []need
	var missing []source.Missing
	for _, r := range ranges {
		wanted := succession.Between(max(r.From, 1), r.To)
		lacks := func(from, to history.Pos, reason source.Reason) {
			for _, part := range wanted.Intersect(succession.Between(from, to)) {
				missing = append(missing, source.Missing{Range: source.Range{Replica: r.Replica, From: part.From, To: part.To}, Reason: reason})
			}
		}
		log := succession.Find(v.logs, r.Replica)
		if log == nil {
			lacks(1, r.To, source.Gap)
			continue
		}
		lacks(1, log.Expired, source.Expired)
		for _, m := range log.Missing(v.level == everyone) {
			lacks(m.From, m.To, m.Reason)
		}
		lacks(log.End+1, r.To, source.Unflushed)
		for _, p := range log.Pieces {
			if left := wanted.Intersect(p.Positions()); len(left) > 0 {
				needs = append(needs, need{r.Replica, p.Run, left})
			}
		}
	}
	if len(missing) > 0 {
		return nil, &source.MissingError{Missing: missing}
	}
	return needs, nil
}

// sound returns the positions at which a run's records are the log's own.
func (v *view) sound(replica string, epoch uint64) succession.Set {
	if log := succession.Find(v.logs, replica); log != nil {
		for _, p := range log.Pieces {
			if p.Run.Epoch == epoch {
				return log.Sound(p)
			}
		}
	}
	return nil
}

// appendSound appends a span without its superseded and forked records.
func (v *view) appendSound(spans []history.Span, s *history.Span) []history.Span {
	return appendTrimmed(spans, s, v.sound(s.Replica, s.Epoch))
}

// appendTrimmed appends the stretches of a span that lie in a set.
func appendTrimmed(spans []history.Span, s *history.Span, keep succession.Set) []history.Span {
	for _, r := range succession.Between(s.First(), s.Last()).Intersect(keep) {
		spans = append(spans, block.Trim(s, r.From, r.To))
	}
	return spans
}

// soundBlocks returns the blocks that cover a need from its start without a
// hole, encoding anew those that hold records which are not the log's own.
func (v *view) soundBlocks(blocks []fetched, n need) ([][]byte, error) {
	unbroken := n.left.Intersect(n.covered(blocks))[:1]
	var encoded [][]byte
	for i, b := range blocks {
		if len(n.covered(blocks[i:i+1]).Intersect(unbroken)) == 0 {
			continue
		}
		if slices.ContainsFunc(b.Extents, func(e block.Extent) bool {
			return len(succession.Between(e.First, e.Last).Without(v.sound(e.Replica, e.Epoch))) > 0
		}) {
			spans, err := b.Spans()
			if err != nil {
				return nil, err
			}
			var sound []history.Span
			for i := range spans {
				sound = v.appendSound(sound, &spans[i])
			}
			if b.encoded, err = block.Append(nil, v.room, sound); err != nil {
				return nil, err
			}
		}
		encoded = append(encoded, b.encoded)
	}
	return encoded, nil
}
