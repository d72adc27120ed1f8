package store

import (
	"errors"
	"slices"
	"sync"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/short"
)

// A record that can't be spelled out is no copy, so it becomes damage: heads show that, and repair brings it whole
// from a peer. Its bytes are taken back as a lost block's are, once what it rests on is here again.

// doubt is records that may have lost what they rest on. A read tells.
type doubt struct {
	id RunID
	Stretch
}

// doubts holds up to mostRereads. Any others wait for their first reader, or for the merge.
type doubts struct {
	mu  sync.Mutex
	due []doubt
}

func (d *doubts) add(next doubt) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.due) < mostRereads && !slices.Contains(d.due, next) {
		d.due = append(d.due, next)
	}
}

func (d *doubts) isEmpty() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.due) == 0
}

func (d *doubts) take() (due []doubt) {
	d.mu.Lock()
	defer d.mu.Unlock()
	due, d.due = d.due, nil
	return due
}

// restingOn returns the positions after one that may rest on it. There are none if From is past To.
func restingOn(pos history.Pos) Stretch {
	return Stretch{From: pos + 1, To: short.Earliest(pos) + short.Reach - 1}
}

// doubtDraft ends a draft that can't be spelled out, since only a block's records can be damaged.
func (s *Store) doubtDraft(d *draft, id RunID, part Stretch) {
	d.room.mu.Lock()
	defer d.room.mu.Unlock()
	s.drafter.seal(d)
	s.damage.doubts.add(doubt{id, part})
}

// settleDoubts reads the records that are in doubt.
func (s *Store) settleDoubts() error {
	due := s.damage.doubts.take()
	if len(due) == 0 || !s.mayHoldShort() {
		return nil
	}
	var h hand
	defer h.close()
	for _, d := range due {
		_, err := s.read(s.spelling(d.id.Room, &h), []Want{{d.id.Replica, d.id.Epoch, d.From, d.To}}, block.MaxContentBytes)
		if err = errors.Join(err, s.calls.closing.Err()); err != nil {
			return err
		}
	}
	return nil
}

// settleReplayedDoubts comes before the store shows or acknowledges anything. Its first read ends the drafts, and its second finds the damage.
func (s *Store) settleReplayedDoubts() error {
	if s.damage.doubts.isEmpty() {
		return nil
	} else if err := s.settleDoubts(); err != nil {
		return err
	}
	_ = s.backlog.awaitSealed(s.stopped, s.health.Context()) // on a full disk it acknowledges nothing anyway
	return s.settleDoubts()
}

// loseUnspelled turns into damage all that the index has of a block's span, but for the parts that are sound.
func (s *Store) loseUnspelled(id RunID, span *block.Extent, at location, sound []history.Span) error {
	var entries []entry
	err := s.entries(id, span.First, nil, func(e entry) bool {
		if e.at == at && holdsEntry(span, id, e) {
			entries = append(entries, e)
		}
		return e.To < span.Last
	})
	for _, e := range entries {
		var kept []entry
		for i := range sound {
			if part := (Stretch{From: max(e.From, sound[i].First()), To: min(e.To, sound[i].Last())}); part.From <= part.To {
				kept = append(kept, entryOf(span, part, at))
			}
		}
		if len(kept) != 1 || kept[0].Stretch != e.Stretch {
			err = errors.Join(err, s.unlist(id, e, unspelled, kept...))
		}
	}
	return err
}

// soundParts returns those of a block's spans, or of their parts, that can be read now. Only their ranges are filled in.
func (s *Store) soundParts(b *block.Block) (parts []block.Extent, _ error) {
	if !b.IsShort() {
		return b.Extents, nil
	}
	batch, err := b.Batch()
	if err != nil {
		return nil, err
	}
	var h hand
	defer h.close()
	sp := s.spelling(b.Room, &h)
	defer sp.release()
	for _, span := range batch.Spans {
		sound, _, err := sp.spell(batch, span)
		if err != nil {
			return nil, err
		}
		for i := range sound {
			parts = append(parts, block.Extent{Replica: span.Replica, Epoch: span.Epoch, First: sound[i].First(), Last: sound[i].Last()})
		}
	}
	return parts, nil
}
