package store

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"example.com/splitpoint/internal/format/frame"
)

// postponedBlock is one that is due, with the entries that are to outlive it.
type postponedBlock struct {
	copied
	arrived      time.Time
	replacements []replacement // once it has been copied
}

// dueBlocks lists those of some runs, each once and in the order in which they lie.
func (p *pass) dueBlocks(runs map[RunID]time.Time) (_ []*postponedBlock, bytes int64, _ error) {
	due := map[location]*postponedBlock{}
	for id, arrived := range runs {
		err := p.store.entries(id, 0, nil, func(e entry) bool {
			if e.at.file.period > p.due {
				return true
			}
			b := due[e.at]
			if b == nil {
				b = &postponedBlock{copied: copied{room: id.Room, from: e.at, entries: map[RunID]Stretch{}}}
				due[e.at], bytes = b, bytes+int64(frame.HeadSize+e.at.size)
			}
			if b.add(id, e); arrived.After(b.arrived) {
				b.arrived = arrived
			}
			return true
		})
		if err != nil {
			return nil, 0, err
		}
	}
	return slices.SortedFunc(maps.Values(due), func(a, b *postponedBlock) int {
		return cmp.Or(a.from.file.compare(b.from.file), cmp.Compare(a.from.offset, b.from.offset))
	}), bytes, nil
}

// postpone copies what is retained of some runs' due blocks, which are of one room, into the files of later times.
// A file stays if its block can't be copied.
func (p *pass) postpone(runs map[RunID]time.Time) error {
	s := p.store
	due, bytes, err := p.dueBlocks(runs)
	if err != nil || len(due) == 0 {
		return err
	}
	unbook, noRoom := s.space.BookToFree(bytes)
	if noRoom == nil {
		defer unbook()
	}
	var moves []*postponedBlock
	defer func() {
		for _, m := range moves {
			s.shelf.filed(m.to)
		}
	}()
	var framed []byte
	for _, later := range due {
		var b joinedBlock
		failure := cmp.Or(noRoom, s.Err())
		if failure == nil {
			b, failure = p.retainedPart(later.copied)
		}
		if failure != nil {
			p.kept[later.from.file] = true
		}
		if len(b.replacements) == 0 {
			continue
		}
		framed = append(frame.Begin(framed[:0]), b.Data...)
		later.to, err = s.shelf.put(framed, later.arrived, 0)
		for i := range b.replacements {
			b.replacements[i].merged.at = later.to
		}
		later.replacements, moves = b.replacements, append(moves, later)
		if err := errors.Join(s.health.Fail(err), s.calls.closing.Err()); err != nil {
			return err
		}
	}
	if len(moves) > 0 {
		err = s.health.Fail(s.shelf.sync())
	}
	for i := 0; i < len(moves) && err == nil; i++ {
		m, applied := moves[i], false
		if applied, err = s.applyChange(roomChange{m.room, m.replacements}, m.to.file); !applied {
			p.kept[m.from.file] = true
		}
	}
	return err
}

var errMovedMeanwhile = errors.New("the index no longer points at the block")

// retainedPart makes a block of only the postponed records of another, so that nothing which has expired outlives its file.
func (p *pass) retainedPart(m copied) (joinedBlock, error) {
	s := p.store
	b, err := s.shelf.get(&p.hand, m.from)
	if err != nil {
		return joinedBlock{}, err
	}
	held, err := s.summary(m.room)
	used, usesErr := s.findUses(m.room, []storedBlock{{b, m.from}})
	if err := errors.Join(err, usesErr); err != nil || len(used) == 0 {
		return joinedBlock{}, cmp.Or(err, errMovedMeanwhile)
	}
	whole := used[0]
	uncut := map[runEntry]entry{} // by what is left of each
	for _, e := range whole.entries {
		rest := e
		rest.From = max(e.From, held.run(e.run).Expired+1)
		if _, postponed := m.entries[e.run]; postponed && rest.From <= rest.To {
			uncut[rest] = e.entry
		}
	}
	if len(uncut) == 0 {
		return joinedBlock{}, nil
	}
	part, err := joinBlocks(s.spelling(m.room, &p.hand), []usedBlock{{whole.storedBlock, slices.Collect(maps.Keys(uncut))}})
	if err != nil { // keeping its file instead would keep every other room's expired records too
		s.options.Logger.Error("a block can't be cut, and is kept whole", "room", m.room, "error", err)
		return whole.unchanged(), nil
	}
	for _, r := range part.replacements {
		for i, rest := range r.old {
			r.old[i] = uncut[runEntry{r.run, rest}]
		}
	}
	return part, nil
}
