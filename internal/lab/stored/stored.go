// Package stored has a room in memory served in blocks, as a node serves it.
package stored

import (
	"cmp"
	"context"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/memory"
)

// Source is a block.Source too. Each block holds about the same positions of every log.
type Source struct {
	*memory.Source
	// Size is how many positions that is.
	Size history.Pos
	// Ragged moves each log's boundaries by up to half of that.
	Ragged bool
}

var _ block.Source = Source{}

// Blocks implements block.Source. It returns one at a time.
func (s Source) Blocks(ctx context.Context, room string, want source.Range) ([][]byte, error) {
	number := (want.From - 1) / s.Size
	if want.From <= s.boundary(want.Replica, number) {
		number--
	}
	head, err := s.Head(ctx, room)
	if err != nil {
		return nil, err
	}
	var spans []history.Span
	for _, l := range head.Logs {
		within := source.Range{Replica: l.Replica, From: s.boundary(l.Replica, number) + 1, To: s.boundary(l.Replica, number+1)}
		needed := source.Range{Replica: l.Replica, From: within.From, To: within.From}
		if l.Replica == want.Replica {
			needed = want
		}
		if span, err := s.Span(room, needed, within); err == nil {
			spans = append(spans, span)
		} else if l.Replica == want.Replica {
			return nil, err
		}
	}
	encoded, err := block.Append(nil, room, spans)
	return [][]byte{encoded}, cmp.Or(err, ctx.Err())
}

// boundary is a log's last position before a block.
func (s Source) boundary(replica string, number history.Pos) history.Pos {
	if !s.Ragged || number == 0 {
		return number * s.Size
	}
	return number*s.Size + history.Pos(xxh3.HashStringSeed(replica, uint64(number)))%(s.Size/2+1)
}
