package store

import (
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.com/splitpoint/internal/block"
	"example.com/splitpoint/internal/field"
	"example.com/splitpoint/internal/frame"
)

// Block is an encoded block, with the time from which its retention counts.
type Block struct {
	Data    []byte
	Arrived time.Time // zero means now
}

// Import durably stores other nodes' blocks as they are, of any rooms. It
// ignores fences, mends damage, and passes over blocks that hold nothing new.
// It checks their checksums and how they link to what is held; their chains
// were checked by the node that made them.
func (s *Store) Import(blocks []Block) error {
	if err := s.enterToWrite(); err != nil {
		return err
	}
	defer s.leave()
	var imported []shelved
	var entry, framed []byte
	for _, b := range blocks {
		opened, err := block.Open(b.Data)
		if err != nil {
			return err
		}
		if needed, err := s.needs(opened); err != nil {
			return err
		} else if !needed {
			continue
		}
		if now := s.Now(); b.Arrived.IsZero() || b.Arrived.After(now) {
			b.Arrived = now
		}
		framed = append(frame.Begin(framed[:0]), b.Data...)
		at, err := s.shelf.put(framed, b.Arrived)
		if err != nil {
			return s.fail(err)
		}
		defer s.shelf.filed(at)
		imported, entry = append(imported, describeBlock(at, opened)), at.append(entry)
	}
	if len(imported) == 0 {
		return nil
	}
	// Another call's sync may have met the error that this one's bytes caused.
	if err := errors.Join(s.fail(s.shelf.sync()), s.Err()); err != nil {
		return err
	}
	if err := s.flushDamage(); err != nil {
		return err
	}
	return s.logged(importEntry, entry, func(uint64) error {
		for rest := imported; len(rest) > 0; {
			n := 1
			for n < len(rest) && rest[n].room == rest[0].room {
				n++
			}
			if err := s.fileImported(rest[:n]...); err != nil {
				return err
			}
			rest = rest[n:]
		}
		return nil
	})
}

// needs reports whether a block holds anything that is lacking here.
func (s *Store) needs(b *block.Block) (bool, error) {
	r, err := s.lock(b.Room)
	if err != nil {
		return false, err
	}
	defer r.mu.Unlock()
	return slices.ContainsFunc(b.Extents, func(span block.Extent) bool {
		i, found := r.find(span.Replica, span.Epoch)
		return !found || len(r.runs[i].held.lacks(nil, span.First, span.Last)) > 0
	}), nil
}

// fileImported takes blocks of one room.
func (s *Store) fileImported(blocks ...shelved) error {
	r, err := s.lock(blocks[0].room)
	if err != nil {
		return err
	}
	defer r.mu.Unlock()
	s.feed.note(r)
	return s.file(r, blocks...)
}

// adopt files a durable block that was found on the shelf.
func (s *Store) adopt(at location, b Block) error {
	opened, err := block.Open(b.Data)
	if err != nil {
		return err
	}
	return s.fileImported(describeBlock(at, opened))
}

func (s *Store) replayImport(entry []byte) error {
	for in := field.NewReader(entry); len(in.Rest()) > 0; {
		at := readLocation(&in)
		b, err := s.shelf.get(nil, at)
		if errors.Is(err, frame.ErrDamaged) {
			continue // expired or rotten since; it shows as a hole
		} else if err != nil {
			return err
		}
		end := at.offset + frame.HeadSize + int64(at.size)
		err = s.shelf.update(at.file, func(f *blockFile) { f.durable = max(f.durable, end) })
		if err = errors.Join(err, s.adopt(at, b)); err != nil {
			return err
		}
	}
	return nil
}

// Drop forgets a room's records and marks, and its claims unless they are to
// be kept, if still approves of the room as it is. Nothing can change the room
// between that call and the drop. A crash soon afterwards may bring the room
// back, or some of it.
func (s *Store) Drop(name string, keepClaims bool, still func(Room) bool) (dropped bool, err error) {
	if err := s.enter(); err != nil {
		return false, err
	}
	defer s.leave()
	r, err := s.lockSaved(name)
	if err != nil {
		return false, err
	}
	defer r.mu.Unlock()
	if !still(summarize(r.runs)) {
		return false, nil
	}
	if err := s.noteDropped(name); err != nil {
		return false, err
	}
	var kept []run
	for _, old := range r.runs {
		if keepClaims && old.claim != nil {
			kept = append(kept, run{replica: old.replica, epoch: old.epoch, claim: old.claim})
		}
	}
	defer s.unflushed.Store(true)
	defer s.forget(r) // which also voids its drafts
	return true, s.index.write(func(batch *pebble.Batch) {
		if len(kept) > 0 {
			_ = batch.Set(namedKey(roomKeys, name), appendRuns(nil, kept), nil)
		} else {
			_ = batch.Delete(namedKey(roomKeys, name), nil)
		}
		_ = batch.Delete(namedKey(pastKeys, name), nil)
		for _, kind := range []byte{entryKeys, floorKeys, markKeys} {
			prefix := roomPrefix(kind, name)
			_ = batch.DeleteRange(prefix, pastPrefix(prefix), nil)
		}
	})
}
