package store

import (
	"cmp"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/block"
)

// Tail returns where a run stood at the end of a stretch, all but its chain. That rests on the stretch's last
// checkpoint, at since, or else on all records from position 1. Both results are zero if there is neither, if a
// record after it is missing, or if those take more than about maxBytes.
func (s *Store) Tail(id RunID, from, to history.Pos, maxBytes int) (since history.Pos, at history.Checkpoint, _ error) {
	last, err := s.Checkpoint(id, to)
	fromStart := last.Pos == 0 && from == 1
	if err != nil || last.Rejoined || (last.Pos < from && !fromStart) {
		return 0, at, err
	}
	progress, err := history.Resume(new(history.Origins), last)
	if err == nil && progress.Pos < to {
		err = s.advance(progress, id, to, maxBytes)
	}
	if err != nil || progress.Pos != to {
		return 0, at, err
	}
	return last.Pos, progress.Checkpoint(history.ChainHash{}), nil
}

// advance takes progress over a run's next records, as far toward a position as they go without a break.
func (s *Store) advance(progress *history.Progress, id RunID, to history.Pos, maxBytes int) error {
	var h hand
	defer h.close()
	sp := s.spelling(id.Room, &h)
	defer sp.release()
	spans, err := s.spans(sp, Want{id.Replica, id.Epoch, progress.Pos + 1, to}, maxBytes)
	if err != nil {
		return err
	}
	for _, span := range spans {
		for i := range span.Records {
			r := &span.Records[i]
			if r.Pos != progress.Pos+1 || r.Pos > to {
				continue
			}
			if _, err := progress.Advance(r); err != nil {
				return err
			}
		}
	}
	return nil
}

// spans returns those of a want's run that meet it, in order. It returns none if its blocks decode to over maxBytes.
func (s *Store) spans(sp *spelling, w Want, maxBytes int) (spans []history.Span, _ error) {
	if err := s.calls.enter(); err != nil {
		return nil, err
	}
	defer s.calls.leave()
	views := s.views(sp.room, w)
	defer s.drafter.closeViews(views)
	blocks, _, err := s.readShelved(new(shelfReader), sp, []Want{w}, views, maxBytes)
	if err != nil {
		return nil, err
	}
	for _, b := range blocks {
		opened, err := block.Open(b.Data)
		if err != nil {
			return nil, err
		}
		maxBytes -= opened.Weight()
		if maxBytes < 0 {
			return nil, nil
		}
		filed, err := opened.Spans()
		if err != nil {
			return nil, err
		}
		spans = append(spans, filed...)
	}
	for _, v := range views {
		drafted, err := sp.drafted(sp.expander(), v)
		if err != nil {
			return nil, err
		}
		spans = append(spans, drafted...)
	}
	spans = slices.DeleteFunc(spans, func(s history.Span) bool { return s.Replica != w.Replica || s.Epoch != w.Epoch })
	slices.SortFunc(spans, func(a, b history.Span) int { return cmp.Compare(a.First(), b.First()) })
	return spans, nil
}
