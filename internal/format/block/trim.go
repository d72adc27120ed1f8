package block

import (
	"slices"

	"example.com/splitpoint/history"
)

// Trim returns the part of a span between two of its positions, inclusive, with
// the chain hashes and the checkpoints that belong to that part.
func Trim(span *history.Span, from, to history.Pos) history.Span {
	part := *span
	if from > span.First() {
		part.Gap, part.Prev, part.Records = 0, span.ChainAt(from-1), span.Records[from-span.First():]
	}
	if to < span.Last() {
		part.Chain, part.Records = part.ChainAt(to), part.Records[:to-from+1]
	}
	if len(part.Records) < len(span.Records) {
		part.Checkpoints = slices.DeleteFunc(slices.Clone(span.Checkpoints), func(c history.Checkpoint) bool { return c.Pos < from || c.Pos > to })
	}
	return part
}
