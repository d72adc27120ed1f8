package store

import (
	"cmp"
	"slices"

	"example.com/splitpoint/history"
)

// CheckpointAt follows one log from a checkpoint to the record at pos. The
// spans may be in any order and overlap. It reports false if they leave a hole.
func CheckpointAt(start history.Checkpoint, spans []history.Span, pos history.Pos) (history.Checkpoint, bool, error) {
	if start.Pos == pos {
		return start, true, nil
	}
	progress, err := history.Resume(new(history.Origins), start)
	if err != nil {
		return start, false, err
	}
	slices.SortFunc(spans, func(a, b history.Span) int { return cmp.Compare(a.First(), b.First()) })
	for i := range spans {
		span := &spans[i]
		if span.First()-history.Pos(span.Gap) > progress.Pos+1 {
			break
		}
		for n := range span.Records {
			if r := &span.Records[n]; r.Pos > progress.Pos && r.Pos <= pos {
				if _, err := progress.Advance(r); err != nil {
					return start, false, err
				}
			}
		}
		if progress.Pos == pos {
			return progress.Checkpoint(span.ChainAt(pos)), true, nil
		}
	}
	return start, false, nil
}
