package store

import (
	"iter"
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/block"
)

// NewBlock is a block that has just been filed, with its room's logs as they are now.
type NewBlock struct {
	Room   string
	Data   []byte
	Age    time.Duration
	Logs   int      // that the room has
	Others int      // of those, the ones with records, and none in the block
	Ends   []LogEnd // of those that the block has records of
}

// LogEnd is where a log's newest run ends, or zero if that has no record here.
type LogEnd struct {
	history.Place
	Claim []byte
}

// NewBlocks is a page of them.
type NewBlocks struct {
	Blocks []NewBlock
	Next   Cursor
	// Continues says that no wanted block has been left out since the cursor.
	Continues bool
	// Behind is the age of the next block, or zero if there is none. Within is how long a record may take to be in a block.
	Behind, Within time.Duration
}

// BlocksWanted asks for a page of new blocks.
type BlocksWanted struct {
	Reader any                    // tells one caller from another
	Rooms  func(room string) bool // is kept, and called from other goroutines
	// If After is of no use, the page begins with the blocks that are younger than Back.
	After        Cursor
	Back         time.Duration
	Count, Bytes int    // about the most
	Memory       []byte // that the blocks are read into, as far as they fit
	// The blocks up to HadThrough are left out of the rooms for which Had holds.
	Had        func(room string) bool
	HadThrough Cursor
}

// NewBlocks returns a page. For a while afterwards, the wanted rooms get their blocks sooner.
func (s *Store) NewBlocks(want BlocksWanted) (page NewBlocks, _ error) {
	if err := s.calls.enter(); err != nil {
		return page, err
	}
	defer s.calls.leave()
	var blocks iter.Seq[filedBlock]
	blocks, page.Next, page.Continues = s.newlyFiled.after(want.After, want.Back)
	s.newlyFiled.noteReader(want, !page.Continues)
	page.Within = streamedDraft
	h := hand{memory: &want.Memory}
	defer h.close()
	for b := range blocks {
		if len(page.Blocks) >= want.Count || want.Bytes <= 0 {
			page.Behind = max(time.Since(b.filed), 1)
			break
		}
		page.Next.Serial++
		wasGiven := page.Next.Life == want.HadThrough.Life && page.Next.Serial <= want.HadThrough.Serial && want.Had(b.room)
		if wasGiven || !want.Rooms(b.room) || s.options.Erased(b.room) {
			continue
		}
		found, err := s.shelf.get(&h, b.at)
		if err != nil { // it has been merged or has expired since, or else a scrub will find the damage
			page.Continues = false
			continue
		}
		described := NewBlock{Room: b.room, Data: found.Data, Age: time.Since(b.filed)}
		if err := s.describeLogs(&described); err != nil {
			return page, err
		}
		page.Blocks, want.Bytes = append(page.Blocks, described), want.Bytes-len(found.Data)
	}
	return page, nil
}

func (s *Store) describeLogs(b *NewBlock) (err error) {
	opened, err := block.Open(b.Data)
	if err != nil {
		return nil // its reader will find it unreadable too
	}
	r := s.rooms.resident(b.Room, false)
	if r == nil {
		if r, err = s.rooms.lock(b.Room); err != nil {
			return err
		}
	}
	defer r.mu.Unlock()
	for i := range r.runs {
		run := &r.runs[i]
		if !r.isNewest(i) {
			continue
		}
		if b.Logs++; slices.ContainsFunc(opened.Extents, func(x block.Extent) bool { return x.Replica == run.replica }) {
			end := LogEnd{history.Place{Replica: run.replica}, run.claim}
			if last := run.held.last(); last != nil {
				end.Pos = last.To
			}
			b.Ends = append(b.Ends, end)
		} else if run.held.last() != nil {
			b.Others++
		}
	}
	return nil
}
