package short

import "example.com/splitpoint/history"

// Decoded is what a block or a draft holds: a batch, or else whole spans.
type Decoded struct {
	Batch *Batch
	Spans []history.Span
}

// Stretch is some of a run's records: in a batch, or else whole. The zero value is none.
type Stretch struct {
	From, To history.Pos
	Batch    *Batch
	Short    *Span
	Whole    *history.Span
}

// At returns the span that holds a record, if any.
func (d *Decoded) At(replica string, epoch uint64, pos history.Pos) Stretch {
	if d.Batch != nil {
		for i := range d.Batch.Spans {
			if s := &d.Batch.Spans[i]; s.First <= pos && pos <= s.Last() && s.Epoch == epoch && s.Replica == replica {
				return Stretch{From: s.First, To: s.Last(), Batch: d.Batch, Short: s}
			}
		}
	}
	for i := range d.Spans {
		if s := &d.Spans[i]; s.First() <= pos && pos <= s.Last() && s.Epoch == epoch && s.Replica == replica {
			return Stretch{From: s.First(), To: s.Last(), Whole: s}
		}
	}
	return Stretch{}
}
