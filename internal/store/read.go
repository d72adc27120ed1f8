package store

import (
	"errors"
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/block"
	"example.com/splitpoint/internal/frame"
)

// Want asks for a range of one run.
type Want struct {
	Replica  string
	Epoch    uint64
	From, To history.Pos
}

func (w Want) run(room string) RunID { return RunID{room, w.Replica, w.Epoch} }

func (w Want) meets(p *piece) bool {
	return p.to >= w.From && p.from <= w.To && p.epoch == w.Epoch && p.replica == w.Replica
}

// views returns the wanted pieces of a room's drafts. A reader looks at drafts
// first and at the index second, since records move from one to the other.
func (s *Store) views(room string, wants ...Want) (views []view, err error) {
	if err := s.settle(room); err != nil {
		return nil, err
	}
	r := s.resident(room, false)
	if r == nil {
		return nil, nil
	}
	defer r.mu.Unlock()
	for _, d := range r.drafts {
		v, ok := d.view(func(p *piece) bool { return slices.ContainsFunc(wants, func(w Want) bool { return w.meets(p) }) })
		if ok {
			views = append(views, v)
		}
	}
	return views, nil
}

// fetch reads an entry's block. If that is damaged it notes so, and returns no data.
func (s *Store) fetch(id RunID, e entry) (Block, error) {
	b, err := s.shelf.get(e.at)
	if errors.Is(err, frame.ErrDamaged) {
		return Block{}, s.lose(id, e)
	}
	return b, err
}

// Read returns blocks, each once, that hold whatever is soundly held of the
// wants. They may hold other replicas and epochs too. It stops after passing
// maxBytes, so their headers must be checked for what they cover.
func (s *Store) Read(room string, wants []Want, maxBytes int) ([]Block, error) {
	if err := s.enter(); err != nil {
		return nil, err
	}
	defer s.leave()
	return s.read(room, wants, maxBytes)
}

func (s *Store) read(room string, wants []Want, maxBytes int) (blocks []Block, err error) {
	views, err := s.views(room, wants...)
	if err != nil {
		return nil, err
	}
	seen := map[location]bool{}
	for _, w := range wants {
		if maxBytes <= 0 && len(blocks) > 0 {
			break
		}
		if inViews(views, w) {
			continue
		}
		walkErr := s.index.entries(w.run(room), w.From, walk{}, func(e entry) bool {
			if e.From <= w.To && !seen[e.at] {
				var b Block
				if b, err = s.fetch(w.run(room), e); b.Data != nil {
					blocks, seen[e.at], maxBytes = append(blocks, b), true, maxBytes-len(b.Data)
				}
			}
			return err == nil && e.To < w.To && (maxBytes > 0 || len(blocks) == 0)
		})
		if err = errors.Join(err, walkErr); err != nil {
			return nil, err
		}
	}
	for _, v := range views {
		if maxBytes <= 0 && len(blocks) > 0 {
			break
		}
		for i := range v.pieces {
			first := v.pieces[i].to
			for _, w := range wants {
				if w.meets(&v.pieces[i]) {
					first = min(first, w.From)
				}
			}
			v.pieces[i].startNear(first)
		}
		data, err := encode(nil, room, v)
		if err != nil {
			return nil, err
		}
		blocks, maxBytes = append(blocks, Block{Data: data}), maxBytes-len(data)
	}
	return blocks, nil
}

// inViews reports whether drafts hold all of a want, which saves a look at the index.
func inViews(views []view, w Want) bool {
	for _, v := range views {
		for i := range v.pieces {
			if p := &v.pieces[i]; w.meets(p) && p.from <= w.From {
				w.From = p.to + 1
			}
		}
	}
	return w.From > w.To
}

// Checkpoint returns the run's last checkpoint at or before pos, with nothing
// missing between them, or the zero Checkpoint if there is none here.
func (s *Store) Checkpoint(id RunID, pos history.Pos) (history.Checkpoint, error) {
	if err := s.enter(); err != nil {
		return history.Checkpoint{}, err
	}
	defer s.leave()
	found, err := s.lastCheckpoint(id, pos)
	if err != nil || found.Pos == pos || found.Pos == 0 {
		return found, err
	}
	held, err := s.summary(id.Room)
	if h := held.holding(id); !h.unbroken(found.Pos, pos) {
		return history.Checkpoint{}, err
	}
	return found, err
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

func (s *Store) lastCheckpoint(id RunID, pos history.Pos) (best history.Checkpoint, err error) {
	pos = min(pos, history.MaxPos)
	views, err := s.views(id.Room, Want{id.Replica, id.Epoch, 1, pos})
	for _, v := range views {
		for i := range v.pieces {
			for _, c := range v.pieces[i].checkpoints {
				if c.Pos <= pos && c.Pos > best.Pos {
					best = c
				}
			}
		}
	}
	if err != nil || best.Pos == pos {
		return best, err
	}
	var filed entry
	look := func(e entry) bool {
		if e.To > best.Pos && e.checkpoint > 0 && e.checkpoint <= pos {
			filed = e
		}
		return filed.To == 0 && e.To > best.Pos
	}
	err = s.index.entries(id, pos, walk{}, func(e entry) bool { look(e); return false })
	if err == nil && filed.To == 0 {
		err = s.index.entries(id, pos, walk{backward: true}, look)
	}
	if err == nil && filed.To > 0 {
		var c history.Checkpoint
		if c, err = s.checkpointIn(id, filed, min(pos, filed.To)); c.Pos > best.Pos {
			best = c
		}
	}
	if err != nil || best.Pos == pos {
		return best, err
	}
	floor, err := s.index.floor(id, pos)
	if floor.Pos > best.Pos {
		best = floor
	}
	return best, err
}

func (s *Store) checkpointIn(id RunID, e entry, pos history.Pos) (history.Checkpoint, error) {
	b, err := s.fetch(id, e)
	if b.Data == nil {
		return history.Checkpoint{}, err
	}
	opened, err := block.Open(b.Data)
	if err != nil {
		return history.Checkpoint{}, err
	}
	for i, span := range opened.Extents {
		if span.Replica == id.Replica && span.Epoch == id.Epoch && span.First <= e.From && e.To <= span.Last {
			if after, _ := slices.BinarySearch(span.Checkpoints, pos+1); after > 0 {
				return opened.Checkpoint(i, span.Checkpoints[after-1])
			}
		}
	}
	return history.Checkpoint{}, errIndex
}

// SeekTime returns the run's first soundly held position in from..to whose
// time is t or later, or zero.
func (s *Store) SeekTime(id RunID, from, to history.Pos, t time.Time) (found history.Pos, err error) {
	if err := s.enter(); err != nil {
		return 0, err
	}
	defer s.leave()
	sought := t.UnixNano()
	if !time.Unix(0, sought).Equal(t) { // it is before or after any time that a record can have
		if sought = -1 << 63; t.After(time.Unix(0, 0)) {
			return 0, nil
		}
	}
	search := func(spans []history.Span) {
		for _, span := range spans {
			for i := range span.Records {
				r := &span.Records[i]
				if r.Time >= sought && r.Pos >= from && r.Pos <= to && span.Epoch == id.Epoch && span.Replica == id.Replica {
					found, to = r.Pos, r.Pos-1
				}
			}
		}
	}
	views, err := s.views(id.Room, Want{id.Replica, id.Epoch, from, to})
	if err != nil {
		return 0, err
	}
	walkErr := s.index.entries(id, from, walk{filter: notBefore(secondOf(sought))}, func(e entry) bool {
		if e.From > to || e.latest < secondOf(sought) {
			return e.From <= to
		}
		var b Block
		var spans []history.Span
		if b, err = s.fetch(id, e); b.Data != nil {
			spans, err = spansReaching(b.Data, id, sought)
		}
		search(spans)
		return err == nil
	})
	if err = errors.Join(err, walkErr); err != nil {
		return 0, err
	}
	var x expander
	for _, v := range views {
		if slices.ContainsFunc(v.pieces, func(p piece) bool { return p.to > 0 && p.from <= to }) {
			spans, err := x.expand(v)
			if err != nil {
				return 0, err
			}
			search(spans)
		}
	}
	return found, nil
}

// spansReaching decodes a block, unless its header shows all the run's records to be before a time.
func spansReaching(data []byte, id RunID, nanoseconds int64) ([]history.Span, error) {
	opened, err := block.Open(data)
	if err != nil {
		return nil, err
	}
	for _, span := range opened.Extents {
		if span.Replica == id.Replica && span.Epoch == id.Epoch && span.MaxTime >= nanoseconds {
			return opened.Spans()
		}
	}
	return nil, nil
}
