package store

import (
	"slices"
	"sync"

	"example.com/splitpoint/history"
)

// Loose is one record of a draft. It has a Content, or else a Twin.
type Loose struct {
	Want int
	Pos  history.Pos
	// Content is valid only during the call, and has any time.
	Content []byte
	// Twin is the number, from 1, of an earlier Content that is this record's too, but for the time.
	Twin int
}

var looseReaders = sync.Pool{New: func() any { return &shelfReader{hand: hand{memory: new(make([]byte, 0, 256<<10))}} }}

// ReadLoose is Read for at most one want of each run, except that it makes no blocks
// of drafts. It hands their records to take, with no times and no checkpoints, and
// then the blocks to finish. Those too are valid only during the call.
func (s *Store) ReadLoose(room string, wants []Want, maxBytes int, take func(Loose), finish func([]Block)) error {
	if err := s.calls.enter(); err != nil {
		return err
	}
	defer s.calls.leave()
	views := s.views(room, wants...)
	defer s.drafter.closeViews(views)
	shelf := looseReaders.Get().(*shelfReader)
	defer looseReaders.Put(shelf)
	*shelf.memory = (*shelf.memory)[:0]
	blocks, maxBytes, err := s.readShelved(shelf, room, wants, views, maxBytes)
	if err != nil {
		return err
	}
	x := expanders.Get().(*expander)
	defer expanders.Put(x)
	for i, contents := 0, 0; i < len(views) && maxBytes > 0; i++ {
		v, wanted := views[i], make([]int, 0, 8) // by piece
		for p := range v.pieces {
			wanted = append(wanted, slices.IndexFunc(wants, func(w Want) bool { return w.meets(&v.pieces[p].piece) }))
		}
		twins := x.starts[:0] // by model
		for r := range x.read(v) {
			w := wanted[r.piece]
			if w < 0 || r.pos < wants[w].From || r.pos > wants[w].To {
				continue
			}
			for len(twins) <= r.model {
				twins = append(twins, 0)
			}
			loose := Loose{Want: w, Pos: r.pos, Twin: twins[r.model]}
			if loose.Twin == 0 {
				contents++
				loose.Content, twins[r.model], maxBytes = x.contents[r.model], contents, maxBytes-len(x.contents[r.model])
			}
			take(loose)
		}
		x.starts = twins
	}
	finish(blocks)
	return nil
}
