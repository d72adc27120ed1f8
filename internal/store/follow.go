package store

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/field"
)

// Loose is consecutive records of one want, from a draft.
type Loose struct {
	Want     int
	From     history.Pos
	Contents []byte // each record's, after its length
}

// ReadLoose is Read for at most one want of each run, except that it makes no
// blocks of drafts, and so leaves out those records' times and checkpoints.
func (s *Store) ReadLoose(room string, wants []Want, maxBytes int) (blocks []Block, loose []Loose, err error) {
	if err := s.enter(); err != nil {
		return nil, nil, err
	}
	defer s.leave()
	views := s.views(room, wants...)
	defer s.closeViews(views)
	if blocks, maxBytes, err = s.readShelved(room, wants, views, maxBytes); err != nil {
		return nil, nil, err
	}
	for _, v := range views {
		if maxBytes <= 0 {
			break
		}
		for _, l := range v.loose(wants) {
			if len(l.Contents) > 0 {
				loose, maxBytes = append(loose, l), maxBytes-len(l.Contents)
			}
		}
	}
	return blocks, loose, nil
}

// loose returns what is wanted of each piece.
func (v view) loose(wants []Want) []Loose {
	loose := make([]Loose, len(v.pieces))
	for i := range v.pieces {
		p := &v.pieces[i].piece
		if w := slices.IndexFunc(wants, func(w Want) bool { return w.meets(p) }); w >= 0 {
			from := max(p.from, wants[w].From)
			// A guess at the size: most of a tape is one replica's records, and references to them.
			loose[i] = Loose{w, from, make([]byte, 0, v.tape.size()*int(p.to+1-from)/int(p.to+1-p.from))}
		}
	}
	x := expanders.Get().(*expander)
	defer expanders.Put(x)
	for r := range x.read(v) {
		if l := &loose[r.piece]; r.pos >= l.From && r.pos <= wants[l.Want].To {
			l.Contents = field.Text(l.Contents, x.contents[r.model])
			history.SetTime(l.Contents[len(l.Contents)-len(x.contents[r.model]):], r.time)
		}
	}
	return loose
}
