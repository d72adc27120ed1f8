package store

import (
	"cmp"
	"errors"

	"example.com/splitpoint/internal/capture/store/index"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/frame"
)

// reclaim rewrites the files of which enough belongs to dropped rooms, so that adding a node frees space on the others at once.
func (s *Store) reclaim() error {
	for _, f := range s.shelf.list() {
		// Damage is left for the scrub to account for: it may be put right.
		if f.waste == 0 || f.waste < s.leastWaste(f) || f.bad > 0 || !s.shelf.finish(&f) {
			continue
		}
		if err := s.rewrite(f, 0); err != nil && !errors.Is(err, ErrFull) {
			return err
		}
	}
	return nil
}

// leastWaste is what makes a file worth rewriting. It follows the need, since an n-th node takes only an n-th of each file.
func (s *Store) leastWaste(f blockFile) int64 {
	switch {
	case s.space.Full():
		return f.size / 256
	case s.space.Crowded():
		return f.size / 16
	}
	return f.size / 4
}

// copied is a block that has been copied, and the entries that point at the original.
type copied struct {
	room     string
	from, to location
	entries  map[RunID]Stretch // from the first to the last
	linked   bool              // an entry may point at it by another name of its file
}

func (m *copied) add(id RunID, e entry) {
	m.entries[id] = Stretch{From: min(e.From, cmp.Or(m.entries[id].From, e.From)), To: max(e.To, m.entries[id].To)}
}

// rewrite copies what is needed of a file to others, of no period before the one given. It fails with ErrFull if there is no room.
func (s *Store) rewrite(f blockFile, least int64) error {
	done, err := s.space.BookToFree(max(f.size-f.waste, 0))
	if err != nil {
		return err
	}
	defer done()
	var framed []byte
	var copies []location
	defer func() {
		for _, at := range copies {
			s.shelf.filed(at)
		}
	}()
	return s.moveBlocks(f, func(_ location, b Block) (location, error) {
		framed = append(frame.Begin(framed[:0]), b.Data...)
		to, err := s.shelf.put(framed, b.Arrived, least)
		copies = append(copies, to)
		return to, s.health.Fail(err)
	})
}

// moveBlocks gives each block that is needed of a file another place, and points the index there.
// It deletes the file only if it has read all of it.
func (s *Store) moveBlocks(f blockFile, place func(location, Block) (location, error)) error {
	var moves []copied
	waits := false // for what some of its blocks rest on
	unread, err := s.shelf.scan(f.id, 0, f.durable, func(at location, b Block) error {
		if f.bad > 0 {
			if err := s.mendFrom(at, b); errors.Is(err, errUnspelled) {
				waits = true
			} else if err != nil {
				return err
			}
		}
		m, err := s.users(at, b.Data)
		if err != nil || len(m.entries) == 0 {
			return err
		}
		m.to, err = place(at, b)
		moves = append(moves, m)
		return errors.Join(err, s.calls.closing.Err())
	})
	if err != nil {
		return err
	}
	if err := errors.Join(s.health.Fail(s.shelf.sync()), s.Err()); err != nil {
		return err
	}
	for _, m := range moves {
		if err := s.repoint(m); err != nil {
			return err
		}
	}
	if now, _ := s.shelf.lookUp(f.id); unread > 0 || now.losses > f.losses {
		return s.keepUnread(f, unread)
	} else if waits {
		return s.keepUntilDue(f.id)
	}
	if err := s.flushIndex(); err != nil {
		return err
	}
	return s.shelf.remove(f)
}

// keepUnread deals with a file that moveBlocks couldn't read in full. After a passing fault it is tried again.
// What stays unreadable becomes damage, and the file is then left to the scrub until its own period is due.
func (s *Store) keepUnread(f blockFile, unread int64) error {
	if s.shelf.isRemoved(f.id) { // by a merge
		return nil
	}
	s.options.Logger.Warn("a block file stays, since some of it can't be read", "file", f.id, "bytes", unread)
	if _, err := s.checkEntries(map[fileID]int64{f.id: unread}, func(int) error { return s.calls.closing.Err() }); err != nil {
		return err
	}
	unread, err := s.shelf.scan(f.id, 0, f.durable, func(location, Block) error { return s.calls.closing.Err() })
	if err != nil || unread == 0 {
		return err
	}
	return s.keepUntilDue(f.id)
}

func (s *Store) keepUntilDue(id fileID) error {
	return s.shelf.update(id, func(f *blockFile) { f.bad, f.earliest = max(f.bad, 1), f.id.period })
}

// users finds the entries that point at a block.
func (s *Store) users(at location, data []byte) (copied, error) {
	opened, err := block.Open(data)
	if err != nil {
		return copied{}, err
	}
	m := copied{room: opened.Room, from: at, entries: map[RunID]Stretch{}}
	for _, span := range opened.Extents {
		id := RunID{opened.Room, span.Replica, span.Epoch}
		err = errors.Join(err, s.entries(id, span.First, nil, func(e entry) bool {
			if e.at == at {
				m.add(id, e)
			} else if e.at.offset == at.offset && e.at.size == at.size {
				m.linked = true
			}
			return e.To < span.Last
		}))
	}
	return m, err
}

func (s *Store) repoint(m copied) error {
	r, err := s.journal.lockSaved(m.room)
	if err != nil {
		return err
	}
	defer r.mu.Unlock()
	var changes []func(index.Batch)
	for id, stretch := range m.entries {
		change, err := editEntries(s.index, id, stretch, func(e *entry) bool {
			if e.at == m.from { // else it was dropped meanwhile
				e.at = m.to
			}
			return true
		})
		if err != nil {
			return err
		}
		changes = append(changes, change)
	}
	return s.journal.save(r, changes...)
}
