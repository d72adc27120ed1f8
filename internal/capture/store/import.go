package store

import (
	"errors"
	"slices"
	"time"

	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/field"
	"example.com/splitpoint/internal/format/frame"
)

// Block is an encoded block, with the time from which its retention counts.
type Block struct {
	Data    []byte
	Arrived time.Time    // zero means now
	Opened  *block.Block // Data, if the caller of Import has opened it already
}

// Import durably stores other nodes' blocks as they are, of any rooms. It
// mends damage, and passes over blocks that hold nothing new.
// It checks their checksums and how they link to what is held; a whole one's chains
// were checked by the node that made it. A short one is passed over too, unless the store
// can spell it out and its chains hold (copy_short.go).
func (s *Store) Import(blocks []Block) (err error) {
	if err := s.enterToWrite(); err != nil {
		return err
	}
	defer s.calls.leave()
	var size int64
	blocks = slices.Clone(blocks)
	for i := range blocks {
		b := &blocks[i]
		if size += int64(len(b.Data)); b.Opened == nil {
			if b.Opened, err = block.Open(b.Data); err != nil {
				return err
			}
		}
	}
	end := s.log.imports.begin(blocks...)
	defer func() { end(s.log.next()) }()
	if blocks, err = s.founded(blocks); err != nil {
		return err
	}
	done, err := s.space.Book(size)
	if err != nil {
		return err
	}
	defer done()
	imported := make([]shelved, 0, len(blocks))
	defer func() {
		for i := range imported {
			s.shelf.filed(imported[i].at)
		}
	}()
	var entry, framed []byte
	var young []shelved
	for _, b := range blocks {
		if needed, err := s.needs(b.Opened); err != nil {
			return err
		} else if !needed {
			continue
		}
		if now := s.Now(); b.Arrived.IsZero() || b.Arrived.After(now) {
			b.Arrived = now
		}
		framed = append(frame.Begin(framed[:0]), b.Data...)
		at, err := s.shelf.put(framed, b.Arrived, 0)
		if err != nil {
			return s.health.Fail(err)
		}
		imported, entry = append(imported, describeBlock(at, b.Opened)), at.append(entry)
		if s.Now().Sub(b.Arrived) < recentFor {
			young = append(young, imported[len(imported)-1])
		}
	}
	if len(imported) == 0 {
		return nil
	}
	// Another call's sync may have met the error that this one's bytes caused.
	if err := errors.Join(s.health.Fail(s.shelf.sync()), s.Err()); err != nil {
		return err
	}
	if err := s.flushDamage(); err != nil {
		return err
	}
	err = s.log.write(importEntry, entry, func(uint64) error { return s.journal.fileByRoom(imported) })
	for i := range imported {
		s.AwaitCut(imported[i].room)
	}
	for i := 0; i < len(young) && err == nil; i++ {
		s.newlyFiled.add(young[i].room, young[i].at)
	}
	return err
}

// fileByRoom files durable blocks, with neighbours of one room together.
func (j *journal) fileByRoom(blocks []shelved) error {
	for rest := blocks; len(rest) > 0; {
		n := 1
		for n < len(rest) && rest[n].room == rest[0].room {
			n++
		}
		if err := j.fileImported(rest[:n]...); err != nil {
			return err
		}
		rest = rest[n:]
	}
	return nil
}

// needs reports whether a block holds anything that is lacking here.
func (s *Store) needs(b *block.Block) (bool, error) {
	if s.options.Erased(b.Room) {
		return false, nil
	}
	r, err := s.rooms.lock(b.Room)
	if err != nil {
		return false, err
	}
	defer r.mu.Unlock()
	return slices.ContainsFunc(b.Extents, func(span block.Extent) bool {
		i, found := r.find(span.Replica, span.Epoch)
		return !found || len(r.runs[i].held.lacks(nil, span.First, span.Last)) > 0
	}), nil
}

func (s *Store) replayImport(entry []byte, commit uint64) error {
	for in := field.NewReader(entry); len(in.Rest()) > 0; {
		at := readLocation(&in)
		b, err := s.shelf.get(nil, at)
		if errors.Is(err, frame.ErrDamaged) {
			if length, failure := s.shelf.length(at.file); !errors.Is(err, errBlank) && (failure != nil || length > at.offset) { // it wasn't deleted
				s.options.Logger.Error("a copied block can't be read, and must come from other nodes", "file", at.file, "offset", at.offset)
				s.lostCommits = true
			}
			continue
		} else if err != nil {
			return err
		}
		if b.Opened, err = block.Open(b.Data); err != nil {
			return err
		}
		s.log.imports.begin(b)(commit + 1)
		end := at.offset + frame.HeadSize + int64(at.size)
		err = s.shelf.update(at.file, func(f *blockFile) { f.durable = max(f.durable, end) })
		if err = errors.Join(err, s.journal.fileImported(describeBlock(at, b.Opened))); err != nil {
			return err
		}
	}
	return nil
}
