package store

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/capture/store/index"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/frame"
	"example.com/splitpoint/internal/format/short"
)

// Checkpoint returns the run's last checkpoint at or before pos, with nothing
// missing between them, or the zero Checkpoint if there is none here.
func (s *Store) Checkpoint(id RunID, pos history.Pos) (history.Checkpoint, error) {
	if err := s.calls.enter(); err != nil {
		return history.Checkpoint{}, err
	}
	defer s.calls.leave()
	found, held, err := s.lastCheckpoint(id, pos)
	if err != nil || !held.unbroken(found.Pos, pos) {
		return history.Checkpoint{}, err
	}
	return found, nil
}

// unbroken reports whether the positions after one and up to another, as far
// as the run is held, are all sound records or declared gaps.
func (h *Holding) unbroken(after, through history.Pos) bool {
	if len(h.Extents) > 0 {
		through = min(through, h.Extents[len(h.Extents)-1].To)
	}
	for _, part := range h.lacks(nil, after+1, through) {
		i := h.reaching(part.From)
		if i < len(h.Extents) && (part.To >= h.Extents[i].From || part.From <= h.Extents[i].after()) {
			return false
		}
	}
	return true
}

// lastCheckpoint looks in drafts, then in blocks, then among the floors. It
// also returns the run as it was meanwhile.
func (s *Store) lastCheckpoint(id RunID, pos history.Pos) (best history.Checkpoint, held Run, err error) {
	pos = min(pos, history.MaxPos)
	consider := func(c history.Checkpoint, failure error) {
		if err = cmp.Or(err, failure); c.Pos <= pos && c.Pos > best.Pos {
			best = c
		}
	}
	views := s.views(id.Room, Want{id.Replica, id.Epoch, 1, pos})
	defer s.drafter.closeViews(views)
	for _, v := range views {
		for i := range v.pieces {
			for _, c := range v.pieces[i].checkpoints {
				consider(c, nil)
			}
		}
	}
	held, err = s.runOf(id)
	after := best.Pos
	if pos >= held.Expired { // the floor there beats any earlier checkpoint
		after = max(after, held.Expired)
	}
	if latest := min(pos, held.checkpointed); latest > after {
		consider(s.filedCheckpoint(id, after, latest))
	}
	if min(pos, held.Expired) > best.Pos {
		consider(loadFloor(s.index, id, pos))
	}
	return best, held, err
}

// filedCheckpoint returns a run's last checkpoint in a block up to pos. It doesn't look back past after.
func (s *Store) filedCheckpoint(id RunID, after, pos history.Pos) (history.Checkpoint, error) {
	var found entry
	look := func(e entry) bool {
		if e.To > after && e.checkpoint > 0 && e.checkpoint <= pos {
			found = e
		}
		return found.To == 0 && e.To > after
	}
	err := s.entriesBack(id, pos, look)
	if err != nil || found.To == 0 {
		return history.Checkpoint{}, err
	}
	return s.checkpointIn(nil, id, found, min(pos, found.To))
}

func (s *Store) checkpointIn(h *hand, id RunID, e entry, pos history.Pos) (history.Checkpoint, error) {
	b, now, err := s.fetchAndLocate(h, id, e)
	if b.Data == nil {
		return history.Checkpoint{}, err
	}
	wasCut := now.From > e.From // by expiry, which may have taken the checkpoint
	e.From = max(e.From, now.From)
	opened, err := block.Open(b.Data)
	if err != nil {
		return history.Checkpoint{}, err
	}
	c, err := opened.Checkpoint(pos, func(span *block.Extent) bool { return holdsEntry(span, id, e) })
	if c.Pos == 0 && !wasCut {
		err = cmp.Or(err, ErrIndex)
	}
	return c, err
}

func holdsEntry(span *block.Extent, id RunID, e entry) bool {
	return span.Replica == id.Replica && span.Epoch == id.Epoch && span.First <= e.From && e.To <= span.Last
}

// SeekTime returns the run's first soundly held position in from..to whose
// time is t or later, or zero. It fails if it meets damage, which Room shows from then on.
func (s *Store) SeekTime(id RunID, from, to history.Pos, t time.Time) (found history.Pos, err error) {
	if err := s.calls.enter(); err != nil {
		return 0, err
	}
	defer s.calls.leave()
	sought := t.UnixNano()
	if !time.Unix(0, sought).Equal(t) { // it is before or after any time that a record can have
		if sought = -1 << 63; t.After(time.Unix(0, 0)) {
			return 0, nil
		}
	}
	consider := func(pos history.Pos, time int64) {
		if time >= sought && pos >= from && pos <= to {
			found, to = pos, pos-1
		}
	}
	views := s.views(id.Room, Want{id.Replica, id.Epoch, from, to})
	defer s.drafter.closeViews(views)
	walkErr := s.entries(id, from, index.NotBefore(secondOf(sought)), func(e entry) bool {
		if e.From > to || e.latest < secondOf(sought) {
			return e.From <= to
		}
		var b Block
		var decoded short.Decoded
		if b, err = s.fetch(nil, id, e); b.Data != nil {
			decoded, err = decodeReaching(b.Data, id, sought)
		} else {
			err = cmp.Or(err, frame.ErrDamaged)
		}
		eachTime(decoded, id, consider)
		return err == nil
	})
	if err = errors.Join(err, walkErr); err != nil {
		return 0, err
	}
	var x expander
	for _, v := range views {
		if slices.ContainsFunc(v.pieces, func(p cutting) bool { return p.to > 0 && p.from <= to }) {
			x.load(v)
			eachTime(short.Decoded{Batch: &x.batch}, id, consider)
		}
	}
	return found, nil
}

// decodeReaching decodes a block, unless its header shows all the run's records to be before a time.
func decodeReaching(data []byte, id RunID, nanoseconds int64) (decoded short.Decoded, _ error) {
	opened, err := block.Open(data)
	if err != nil {
		return short.Decoded{}, err
	}
	for _, span := range opened.Extents {
		if span.Replica == id.Replica && span.Epoch == id.Epoch && span.MaxTime >= nanoseconds {
			if opened.IsShort() {
				decoded.Batch, err = opened.Batch()
			} else {
				decoded.Spans, err = opened.Spans()
			}
			break
		}
	}
	return decoded, err
}

// eachTime visits the times of a run's records, which need no spelling out.
func eachTime(d short.Decoded, id RunID, visit func(history.Pos, int64)) {
	for _, span := range d.Spans {
		for i := 0; i < len(span.Records) && span.Epoch == id.Epoch && span.Replica == id.Replica; i++ {
			visit(span.Records[i].Pos, span.Records[i].Time)
		}
	}
	if d.Batch == nil {
		return
	}
	for _, span := range d.Batch.Spans {
		for i := 0; i < len(span.Records) && span.Epoch == id.Epoch && span.Replica == id.Replica; i++ {
			visit(span.First+history.Pos(i), span.Records[i].Time)
		}
	}
}
