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
// of drafts whose records are whole. It hands their records to take, with no times and no checkpoints, and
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
	var h hand
	defer h.close()
	sp := s.spelling(room, &h)
	defer sp.release()
	defer sp.follow(wants)()
	blocks, maxBytes, err := s.readShelved(shelf, sp, wants, views, maxBytes)
	if err != nil {
		return err
	}
	x := expanders.Get().(*expander)
	defer expanders.Put(x)
	for i, contents := 0, 0; i < len(views) && maxBytes > 0; i++ {
		if x.load(views[i]) {
			views[i].startNear(wants)
			data, err := views[i].encodeWhole(sp)
			if err != nil {
				return err
			} else if data != nil {
				blocks, maxBytes = append(blocks, Block{Data: data}), maxBytes-len(data)
			}
			continue
		}
		twins := append(x.starts[:0], make([]int, len(x.contents))...) // by model
		for _, span := range x.batch.Spans {
			w := slices.IndexFunc(wants, func(w Want) bool { return w.Epoch == span.Epoch && w.Replica == span.Replica })
			for pos := max(span.First, wants[w].From); pos <= min(span.Last(), wants[w].To); pos++ {
				model := span.Records[pos-span.First].Body
				loose := Loose{Want: w, Pos: pos, Twin: twins[model]}
				if loose.Twin == 0 {
					contents++
					loose.Content, twins[model], maxBytes = x.content(model), contents, maxBytes-x.contents[model]
				}
				take(loose)
			}
		}
		x.starts = twins
	}
	finish(blocks)
	return nil
}
