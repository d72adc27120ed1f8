package store

import (
	"errors"
	"time"

	"example.com/splitpoint/internal/format/frame"
)

// refile is for files that were begun under a longer retention, whose periods would keep blocks for too long now.
// It sorts their blocks into files of today's periods. Where all are due, the file only gets an earlier name.
func (s *Store) refile() error {
	past, due := s.deadlines()
	period := past - due
	for _, f := range s.shelf.list() {
		if f.id.period <= due || f.durable == 0 || f.renamed {
			continue
		}
		if f.earliest == 0 { // a file of an earlier release, or of a rebuilt index
			if err := s.date(&f, false); err != nil {
				return err
			}
		}
		if f.earliest >= due-period || !s.shelf.finish(&f) || f.size > f.durable {
			continue
		}
		if f.latest.IsZero() {
			if err := s.date(&f, true); err != nil {
				return err
			}
		}
		var err error
		if last := s.shelf.periodOf(f.latest); last <= due {
			err = s.rename(f, last)
		} else if s.Err() != nil {
			continue // it waits until all its blocks are due
		} else if err = s.rewrite(f, due); errors.Is(err, ErrFull) && s.Err() == nil {
			err = s.thin(f, due)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// date reads when a file's first block arrived, or all of them.
func (s *Store) date(f *blockFile, all bool) error {
	earliest, latest := f.id.period, time.Unix(1, 0)
	bad, err := s.shelf.scan(f.id, 0, f.durable, func(_ location, b Block) error {
		if earliest = min(earliest, b.Arrived.Unix()); !all {
			return errEnough
		} else if b.Arrived.After(latest) {
			latest = b.Arrived
		}
		return s.calls.closing.Err()
	})
	if err != nil && !errors.Is(err, errEnough) {
		return err
	}
	if f.earliest = earliest; all && bad > 0 { // what can't be read now may be newer, and be put right
		f.latest = time.Unix(f.id.period, 0)
	} else if all {
		f.latest = latest
	}
	return s.shelf.update(f.id, func(known *blockFile) { known.earliest, known.latest = f.earliest, f.latest })
}

// rename moves a file to another period, and copies nothing.
func (s *Store) rename(f blockFile, period int64) error {
	id, err := s.shelf.link(f, period)
	if err != nil {
		return err
	}
	if s.Err() == nil {
		return s.moveBlocks(f, func(at location, _ Block) (location, error) { return location{id, at.offset, at.size}, nil })
	}
	// On a full disk the index learns of it only in memory, so the old name stays for as long as the new.
	unread, err := s.shelf.scan(f.id, 0, f.durable, func(at location, b Block) error {
		m, err := s.users(at, b.Data)
		if m.to = (location{id, at.offset, at.size}); err == nil && len(m.entries) > 0 {
			err = s.repoint(m)
		}
		return errors.Join(err, s.calls.closing.Err())
	})
	if err != nil {
		return err
	}
	if unread == 0 { // else entries may still point at the old name, which then stays until it is due itself
		err = s.shelf.update(id, func(known *blockFile) { known.former = &f })
	}
	return errors.Join(err, s.shelf.update(f.id, func(known *blockFile) { known.renamed = true }))
}

// thin is for a file that there is no room to copy. Its blocks that are due go under a second name, with which
// they expire. A later call finds them unused, and writes over them.
func (s *Store) thin(f blockFile, due int64) error {
	var moves []copied
	var spent []location
	earliest := f.id.period
	_, err := s.shelf.scan(f.id, 0, f.durable, func(at location, b Block) error {
		if b.Arrived.Unix() < due {
			m, err := s.users(at, b.Data)
			if err != nil {
				return err
			} else if len(m.entries) > 0 {
				moves = append(moves, m)
			} else if !m.linked {
				spent = append(spent, at)
				return s.calls.closing.Err()
			}
		}
		earliest = min(earliest, b.Arrived.Unix())
		return s.calls.closing.Err()
	})
	if err != nil {
		return err
	}
	var waste int64
	if len(moves) > 0 {
		id, err := s.shelf.link(f, due)
		for i := 0; i < len(moves) && err == nil; i++ {
			m := moves[i]
			m.to, waste = location{id, m.from.offset, m.from.size}, waste+frame.HeadSize+int64(m.from.size)
			err = s.repoint(m)
		}
		if err != nil {
			return err
		}
	}
	if err := s.flushIndex(); err != nil {
		return err
	}
	if err := s.shelf.blank(f.id, spent); err != nil {
		return err
	}
	return s.shelf.update(f.id, func(f *blockFile) { f.earliest, f.waste = earliest, f.waste+waste })
}
