package succession

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster/protocol"
)

// LostTail looks for a hole among the log's last records, which fewer than so many
// nodes hold and on which no run has built. It returns the position before that hole.
func (l *Log) LostTail(copies int) (last history.Pos, found bool) {
	if len(l.Pieces) == 0 || l.End > l.Tip.Pos || len(l.broken) > 0 {
		return 0, false
	}
	p := l.Pieces[len(l.Pieces)-1]
	if p.Run.Closed || slices.ContainsFunc(l.Runs, func(r *Run) bool { return r.Epoch > p.Run.Epoch && r.begun() }) {
		return 0, false
	}
	// Whatever lies before a record that enough nodes hold, or held until it rotted, was saved.
	scarce := p.Run.scarce(p.Positions(), copies, func(c Copy) Set { return c.Held.Union(c.damaged) })
	if !scarce.Has(p.To) {
		return 0, false
	}
	holes := l.Holes().Intersect(scarce[len(scarce)-1:])
	if len(holes) == 0 {
		return 0, false
	}
	last = holes[0].From - 1
	return last, last == p.Run.Base.Pos || p.Run.Held.Has(last)
}

// EndingAt returns the log without what follows a record of its last piece, or that piece's base.
func (l *Log) EndingAt(tip protocol.Base) *Log {
	short := *l
	short.Tip, short.End = tip, tip.Pos
	short.Pieces = slices.DeleteFunc(slices.Clone(l.Pieces), func(p Piece) bool { return p.From > tip.Pos })
	if last := len(short.Pieces) - 1; last >= 0 {
		short.Pieces[last].To = tip.Pos
	}
	return &short
}
