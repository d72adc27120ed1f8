package store

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/capture/store/index"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/field"
	"example.com/splitpoint/internal/format/frame"
)

// damage is what the store has found unreadable since it was opened.
type damage struct {
	found   atomic.Int64 // blocks and commits
	flushed atomic.Int64 // how many of those the durable index is known to have heard of
	mended  atomic.Int64 // blocks that were taken back
	// awaitedRepair is the uptime since which an erasure has met a file that it can't read, or zero.
	awaitedRepair atomic.Int64
	rereads       rereads
	doubts        doubts
}

// checkEntries checks each entry that points into a suspect file. A bad block's
// own header can't be trusted to say what it held.
func (s *Store) checkEntries(suspects map[fileID]int64, pace func(int) error) (damaged int64, err error) {
	if err := s.journal.saveRooms(); err != nil {
		return 0, err
	}
	var newest int64
	for id := range suspects {
		newest = max(newest, id.period)
	}
	lost := map[location]bool{}
	listErr := s.listRows(index.ArrivedBy(newest), func(id RunID, row []entry) bool {
		err = pace(len(row) * entryBytes)
		for _, e := range row {
			if _, suspect := suspects[e.at.file]; suspect && err == nil {
				if _, err = s.shelf.get(nil, e.at); errors.Is(err, frame.ErrDamaged) {
					lost[e.at], err = true, s.lose(id, e)
				}
			}
		}
		return err == nil
	})
	return int64(len(lost)), errors.Join(err, listErr)
}

// loss is why records can't be read.
type loss uint8

const (
	rotten    loss = iota // their block can't
	lapsed                // it is past retention, and they have no floor
	unspelled             // it is sound, but they are short, and lack their values or break their chain
)

// lose turns an entry whose block can't be read into a damaged range.
func (s *Store) lose(id RunID, e entry) error {
	if e.at.file.period <= s.floorNote.gone.Load() {
		return s.unlist(id, e, lapsed)
	}
	return s.unlist(id, e, rotten)
}

// unlist is lose for any reason. Some parts of the entry may be kept.
func (s *Store) unlist(id RunID, e entry, why loss, kept ...entry) error {
	r, err := s.journal.lockSaved(id.Room)
	if err != nil {
		return err
	}
	defer r.mu.Unlock()
	found := false
	remove, err := editEntries(s.index, id, e.Stretch, func(now *entry) bool {
		found = found || *now == e
		return *now != e
	})
	if err != nil || !found {
		return err // it has expired or been mended meanwhile
	}
	run := r.run(id.Replica, id.Epoch)
	lost := history.Between(e.From, e.To)
	for _, part := range kept {
		lost = lost.Without(history.Between(part.From, part.To))
	}
	if why == unspelled && lost[len(lost)-1].To <= run.held.Expired {
		return nil
	}
	defer s.damage.found.Add(1) // once the index has the loss: see flushDamage
	if why == lapsed {
		run.held.Lapsed = max(run.held.Lapsed, e.To)
		run.filed.Lapsed = run.held.Lapsed
	} else {
		message := map[loss]string{rotten: "a block is damaged", unspelled: "short records can't be spelled out"}[why]
		s.options.Logger.Error(message, "file", e.at.file, "offset", e.at.offset, "room", id.Room, "replica", id.Replica, "from", lost[0].From, "to", lost[len(lost)-1].To)
		defer s.damage.rereads.add(reread{id: id, lost: e})
	}
	for _, part := range lost {
		run.held.lose(part)
		run.filed.lose(part)
	}
	if resting := restingOn(e.To); resting.From <= resting.To {
		defer s.damage.doubts.add(doubt{id, resting})
	}
	s.feed.note(r)
	defer s.log.noteBypass()
	changes := []func(index.Batch){remove, func(batch index.Batch) { putRows(batch, id, kept) }}
	// Its bytes may be readable again some day, so a hand-off must try them, and an erasure must know that they are another room's.
	if why != lapsed && s.shelf.mayHold(e.at) {
		changes = append(changes, func(batch index.Batch) {
			for _, part := range lost { // and not the whole entry, whose key a later loss of the rest would take
				batch.Set(e.at.append(appendPos(runPrefix(index.LostKeys, id), part.To)), field.Uints(nil, uint64(part.From)))
			}
		})
	}
	return errors.Join(
		s.journal.save(r, changes...),
		s.shelf.update(e.at.file, func(f *blockFile) { f.bad, f.losses = max(f.bad, 1), f.losses+1 }),
	)
}

// flushDamage makes all known damage durable. Otherwise a replay would pass over
// the import that mends it, and the index would point at the rotten block again.
func (s *Store) flushDamage() error {
	found := s.damage.found.Load()
	if found == s.damage.flushed.Load() {
		return nil
	}
	defer s.damage.flushed.Store(found) // or the store has failed
	return s.flushIndex()
}

// leaveToScrub keeps a file from being merged or reclaimed until a scrub has taken from it whatever mends damage.
func (s *Store) leaveToScrub(id fileID) error {
	return s.shelf.update(id, func(f *blockFile) { f.bad = max(f.bad, 1) })
}

// errUnspelled says that a block has records that are lacking, and not what they rest on. That may yet come, so its file must stay.
var errUnspelled = fmt.Errorf("%w: its short records can't be spelled out", frame.ErrDamaged)

// mendFrom adopts a sound block of a file that had damage, if its room still lacks something. It may mend a part, and fail with errUnspelled.
func (s *Store) mendFrom(at location, b Block) error {
	opened, err := block.Open(b.Data)
	if err != nil {
		return err
	}
	held, err := s.summary(opened.Room)
	mends := func(span block.Extent) bool {
		return slices.ContainsFunc(held.run(RunID{opened.Room, span.Replica, span.Epoch}).Damaged,
			func(d Stretch) bool { return d.From <= span.Last && d.To >= span.First })
	}
	if err != nil || !slices.ContainsFunc(opened.Extents, mends) {
		return err
	}
	if _, due := s.deadlines(); at.file.period <= due { // a pass of expiry may have unlisted it, and be about to delete the file
		return nil
	}
	sound, err := s.soundParts(opened)
	if err != nil {
		return err
	} else if !slices.ContainsFunc(sound, mends) {
		return errUnspelled
	}
	defer s.log.noteBypass()
	defer s.damage.mended.Add(1)
	if err := s.journal.adopt(at, b); err != nil || !opened.IsShort() {
		return err
	}
	var h hand
	defer h.close()
	if _, err := s.spelling(opened.Room, &h).shelved(opened, at, nil); err != nil { // which loses any other parts again
		return err
	} else if held, err = s.summary(opened.Room); err == nil && slices.ContainsFunc(opened.Extents, mends) {
		return errUnspelled
	}
	return err
}
