package store

import (
	"errors"
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/frame"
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

// fetch reads an entry's block. If that is damaged it notes so, and returns no data.
func (s *Store) fetch(h *hand, id RunID, e entry) (Block, error) {
	b, _, err := s.fetchAndLocate(h, id, e)
	return b, err
}

// fetchAndLocate also returns the entry that points at the block by now. That lacks only positions which have expired.
func (s *Store) fetchAndLocate(h *hand, id RunID, e entry) (Block, entry, error) {
	b, err := s.shelf.get(h, e.at)
	if !errors.Is(err, frame.ErrDamaged) {
		return b, e, err
	}
	retained := e
	if held, err := s.runOf(id); err == nil {
		retained.From = min(max(e.From, held.Expired+1), e.To)
	}
	if now, _ := s.current(id, retained); now != e && now.To > 0 { // its file was rewritten meanwhile
		return s.fetchAndLocate(h, id, now)
	}
	return Block{}, e, s.lose(id, e)
}

// Read returns blocks, each once, that hold whatever is soundly held of the
// wants. They may hold other replicas and epochs too. It stops after passing
// maxBytes, so their headers must be checked for what they cover. None is short.
func (s *Store) Read(room string, wants []Want, maxBytes int) ([]Block, error) {
	return s.readBy(s.spelling(room, new(hand)), wants, maxBytes)
}

// ReadSome is Read, but also stops once the short records that it has spelled out pass a block.Weight, which it returns.
// They take a hundred times as long as a block that is only copied. It joins neighbouring ones, and may answer with
// what it has lately spelled out, so unlike Read it doesn't prove that the records could be read again.
func (s *Store) ReadSome(room string, wants []Want, maxBytes, maxSpelled int) (_ []Block, spelled int, _ error) {
	sp := s.spelling(room, new(hand))
	sp.allowance, sp.cache = maxSpelled, &s.spelled
	blocks, err := s.readBy(sp, wants, maxBytes)
	return blocks, maxSpelled - sp.allowance, err
}

// readBy is read for a call, and ends the spelling.
func (s *Store) readBy(sp *spelling, wants []Want, maxBytes int) ([]Block, error) {
	if err := s.calls.enter(); err != nil {
		return nil, err
	}
	defer s.calls.leave()
	defer sp.hand.close()
	defer sp.release()
	return s.read(sp, wants, maxBytes)
}

// Newer narrows a want to what follows its first blocks, those whose periods had ended by some time. That may be nothing.
func (s *Store) Newer(room string, w Want, since time.Time) (Want, error) {
	if err := s.calls.enter(); err != nil {
		return w, err
	}
	defer s.calls.leave()
	err := s.entries(w.run(room), w.From, nil, func(e entry) bool {
		if e.at.file.period > since.Unix() {
			return false
		}
		w.From = e.To + 1
		return w.From <= w.To
	})
	return w, err
}

func (s *Store) read(sp *spelling, wants []Want, maxBytes int) (blocks []Block, err error) {
	views := s.views(sp.room, wants...)
	defer s.drafter.closeViews(views)
	if blocks, maxBytes, err = s.readShelved(new(shelfReader), sp, wants, views, maxBytes); err != nil {
		return nil, err
	}
	for _, v := range views {
		if maxBytes <= 0 && len(blocks) > 0 {
			break
		}
		v.startNear(wants)
		data, err := v.encodeWhole(sp)
		if err != nil {
			return nil, err
		} else if data != nil {
			blocks, maxBytes = append(blocks, Block{Data: data}), maxBytes-len(data)
		}
	}
	return blocks, nil
}

// shelfReader is scratch space for readShelved.
type shelfReader struct {
	hand
	heading block.Heading
	entries []entry
}

// readShelved reads the blocks for wants that the views don't hold, and returns what is left of maxBytes.
func (s *Store) readShelved(h *shelfReader, sp *spelling, wants []Want, views []view, maxBytes int) (_ []Block, _ int, err error) {
	defer h.close()
	room, left := sp.room, slices.Clone(wants)
	out := reply{spelling: sp, heading: &h.heading, seen: map[location]bool{}, maxBytes: maxBytes}
	out.encoders.SetLimit(2)
	for i := range left {
		for w := left[i]; (out.maxBytes > 0 || len(out.seen) == 0) && !inViews(views, w); w.From = h.entries[len(h.entries)-1].To + 1 {
			if h.entries, err = s.unseen(h.entries[:0], w.run(room), w, out.seen, out.maxBytes); err != nil {
				return nil, 0, err
			} else if len(h.entries) == 0 {
				break
			}
			s.shelf.announce(&h.hand, h.entries)
			for n, e := range h.entries {
				if out.seen[e.at] {
					continue
				}
				s.shelf.readAhead(&h.hand, h.entries[n:])
				b, now, err := s.fetchAndLocate(&h.hand, w.run(room), e)
				if b.Data != nil && !out.seen[now.at] {
					err = out.add(b, now.at, left[i+1:])
				}
				if err != nil {
					return nil, 0, err
				} else if sp.allowance <= 0 {
					out.maxBytes = 0
				}
				haveMoved := now.at != e.at // and so have the next ones, perhaps into this very block
				if haveMoved || out.maxBytes <= 0 {
					h.entries = h.entries[:n+1]
					break
				}
			}
		}
	}
	blocks, err := out.finish()
	return blocks, out.maxBytes, err
}

// unseen appends a want's first entries whose blocks are yet to be read, until those pass maxBytes.
func (s *Store) unseen(entries []entry, id RunID, w Want, seen map[location]bool, maxBytes int) ([]entry, error) {
	err := s.entries(id, w.From, nil, func(e entry) bool {
		if e.From <= w.To && !seen[e.at] {
			entries, maxBytes = append(entries, e), maxBytes-e.at.size
		}
		return e.To < w.To && (maxBytes > 0 || len(entries) == 0)
	})
	return entries, err
}

// inViews reports whether drafts hold all of a want, which saves a look at the index.
func inViews(views []view, w Want) bool {
	for _, v := range views {
		for i := range v.pieces {
			if p := &v.pieces[i].piece; w.meets(p) && p.from <= w.From {
				w.From = p.to + 1
			}
		}
	}
	return w.From > w.To
}
