package timeline

import (
	"iter"
	"runtime"
	"slices"

	"example.com/splitpoint/history"
)

// Reads start small, for the sake of point queries, and grow as a scan goes on.
const (
	firstRead = 1024
	readBytes = 4 << 20
	// heldBytes bounds the records that are read ahead in one go, or handed over together.
	heldBytes = 64 << 20
	longRead  = 16384
	// scanRead is short enough that a scan's reads keep many cores busy, and ends where blocks do.
	scanRead = longRead / 2
)

// Cursor reads a range of a log in order, fetching ahead in parallel.
type Cursor struct {
	log              *Log
	first, next, end history.Pos
	asked            history.Pos // the last position that has been prefetched
	step             history.Pos
	buffered         []Entry
}

// Cursor starts at from, and ends after to.
func (l *Log) Cursor(from, to history.Pos) *Cursor {
	return &Cursor{log: l, first: from, next: from, end: to, asked: from - 1, step: firstRead}
}

// Next returns the next entry, or nil at the end. A missing position is a *source.MissingError.
func (c *Cursor) Next() (*Entry, error) {
	e, err := c.Peek()
	if e != nil {
		c.Skip()
	}
	return e, err
}

// Peek is Next, but stays where it is.
func (c *Cursor) Peek() (*Entry, error) {
	if len(c.buffered) == 0 {
		if c.next > c.end {
			return nil, nil
		}
		if err := c.refill(); err != nil {
			return nil, err
		}
	}
	return &c.buffered[0], nil
}

// Skip moves past the entry that Peek has returned.
func (c *Cursor) Skip() { c.buffered = c.buffered[1:] }

func (c *Cursor) refill() error {
	if err := c.log.Room.ctx.Err(); err != nil {
		return err
	}
	ahead := min((c.next-c.first)/2, c.step*history.Pos(min(2*runtime.GOMAXPROCS(0), c.log.Room.CacheBytes/(8*readBytes))))
	for c.asked < min(c.next+ahead, c.end) {
		to := min(c.asked+c.step, c.end)
		if c.step == scanRead {
			to = min((c.asked/scanRead+1)*scanRead, c.end) // cursors that share a log then share reads
		}
		c.log.prefetch(c.asked+1, to, true)
		c.asked = to
	}
	loaded, err := c.log.chunkAt(c.next, min(c.next+c.step-1, c.end))
	if err != nil {
		return err
	}
	last := min(loaded.to, c.end)
	c.buffered, c.next = loaded.entries[c.next-loaded.from:last+1-loaded.from], last+1
	c.step = history.Pos(max(1, min(scanRead, int(c.next-c.first)/2+firstRead, readBytes*len(loaded.entries)/loaded.weight)))
	return nil
}

// Scan yields a range of the log in order. It ends after its first error.
func (l *Log) Scan(from, to history.Pos) iter.Seq2[*Entry, error] {
	return func(yield func(*Entry, error) bool) {
		for cursor := l.Cursor(from, to); ; {
			e, err := cursor.Next()
			if (e == nil && err == nil) || !yield(e, err) || err != nil {
				return
			}
		}
	}
}

// Backward yields a range of the log from its last entry to its first.
func (l *Log) Backward(from, to history.Pos) iter.Seq2[*Entry, error] {
	return func(yield func(*Entry, error) bool) {
		for step := history.Pos(firstRead / 4); to >= from; step = min(4*step, longRead/4*history.Pos(runtime.GOMAXPROCS(0))) {
			entries, err := l.Suffix(to+1-min(step, to+1-from), to)
			if err != nil {
				yield(nil, err)
				return
			}
			for _, e := range slices.Backward(entries) {
				if !yield(e, nil) {
					return
				}
			}
			to -= history.Pos(len(entries))
		}
	}
}

// Suffix reads the end of a range, all at once: as much as is light enough to hold, and at least its last record.
func (l *Log) Suffix(from, to history.Pos) (entries []*Entry, _ error) {
	weight := 0
	for e, err := range l.short(max(from, to+1-min(to, l.Room.affordable())), to) {
		if err != nil {
			return nil, err
		}
		for entries, weight = append(entries, e), weight+int(e.Weight); weight > heldBytes && len(entries) > 1; {
			weight -= int(entries[0].Weight)
			entries[0], entries = nil, entries[1:]
		}
	}
	return entries, nil
}

// affordable is about how many records take heldBytes.
func (r *Room) affordable() history.Pos {
	return history.Pos(max(1, heldBytes/max(1, r.recordWeight.Load())))
}

// Range reads a few records, all at once.
func (l *Log) Range(from, to history.Pos) ([]*Entry, error) {
	if from > to {
		return nil, nil
	}
	entries := make([]*Entry, 0, to+1-from)
	for e, err := range l.short(from, to) {
		if err != nil {
			return nil, err
		}
		entries = append(entries, e)
	}
	return entries, nil
}

// short is Scan for a range that is best asked for all at once.
func (l *Log) short(from, to history.Pos) iter.Seq2[*Entry, error] {
	return func(yield func(*Entry, error) bool) {
		if from <= to && to-from >= longRead/4 {
			l.readAhead(from, to, longRead/4)
		}
		for from <= to {
			loaded, err := l.chunkAt(from, to)
			if err != nil {
				yield(nil, err)
				return
			}
			for ; from <= min(loaded.to, to); from++ {
				if !yield(&loaded.entries[from-loaded.from], nil) {
					return
				}
			}
		}
	}
}

// Expect starts reading all of a range that is about to be scanned, if it is short. A cursor would take several round trips.
func (l *Log) Expect(from, to history.Pos) {
	if to-from < 2*longRead {
		l.readAhead(from, to, blockRead)
	}
}

// readAhead ends its reads where blocks do, so that scans which share logs share reads, and no block is decoded twice.
func (l *Log) readAhead(from, to, step history.Pos) {
	for to = min(to, from+l.Room.affordable()); from <= to; {
		last := min(((from-1)/step+1)*step, to)
		l.prefetch(from, last, true)
		from = last + 1
	}
}

// At reads one entry.
func (l *Log) At(pos history.Pos) (*Entry, error) {
	entries, err := l.Range(pos, pos)
	if err != nil {
		return nil, err
	}
	return entries[0], nil
}
