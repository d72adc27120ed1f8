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
	views, err := s.views(room, wants...)
	if err != nil {
		return nil, nil, err
	}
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
	loose, next := make([]Loose, len(v.pieces)), make([]history.Pos, len(v.pieces))
	for i := range v.pieces {
		p := &v.pieces[i]
		if w := slices.IndexFunc(wants, func(w Want) bool { return w.meets(p) }); w >= 0 {
			p.startNear(wants[w].From)
			// A guess at the size: most of a draft is one replica's records, and references to them.
			loose[i], next[i] = Loose{w, max(p.from, wants[w].From), make([]byte, 0, min(len(v.data)-p.start.offset, 1<<16))}, p.from
		}
	}
	for r := range v.records() {
		if l, pos := &loose[r.piece], next[r.piece]; pos >= l.From && pos <= wants[l.Want].To {
			l.Contents = append(append(field.Uints(l.Contents, uint64(len(r.shared)+len(r.rest))), r.shared...), r.rest...)
		}
		next[r.piece]++
	}
	return loose
}
