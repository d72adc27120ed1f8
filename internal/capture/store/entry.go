package store

import (
	"encoding/binary"
	"slices"
	"sort"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/capture/store/index"
	"example.com/splitpoint/internal/format/field"
)

// entry says which block holds a stretch of a run. A run's entries never overlap.
type entry struct {
	Stretch
	at         location
	checkpoint history.Pos // the first in the stretch, or zero
	latest     uint64      // secondOf its latest record
}

// secondOf is a time's whole second, counted so that all times are positive and keep their order.
func secondOf(nanoseconds int64) uint64 { return (uint64(nanoseconds) ^ 1<<63) / 1e9 }

// A row is entries at consecutive positions, under one key of the index, since
// that costs by the key. After the run's prefix, the key has the row's last
// position, its latest second and its oldest file's period. The value has the row's length in positions,
// and for each entry its length, how far its checkpoint is from its end, how
// much earlier its latest second is, and its location.
const (
	rowEntries  = 16
	entryBytes  = 20 // about
	rowKeyBytes = 24 // after the run's prefix
)

// putRows writes a run's entries, which are in order.
func putRows(batch index.Batch, id RunID, entries []entry) {
	for len(entries) > 0 {
		count := 1
		for count < min(len(entries), rowEntries) && entries[count].From == entries[count-1].To+1 {
			count++
		}
		row, latest := entries[:count], latestOf(entries[:count])
		value := field.Uints(make([]byte, 0, entryBytes*rowEntries), uint64(row[count-1].To-row[0].From))
		for _, e := range row {
			var checkpoint history.Pos
			if e.checkpoint > 0 {
				checkpoint = e.To + 1 - e.checkpoint
			}
			value = e.at.append(field.Uints(value, uint64(e.To-e.From), uint64(checkpoint), latest-e.latest))
		}
		batch.Set(rowKey(id, row), value)
		entries = entries[count:]
	}
}

func latestOf(row []entry) (latest uint64) {
	for i := range row {
		latest = max(latest, row[i].latest)
	}
	return latest
}

func rowKey(id RunID, row []entry) []byte {
	oldest := row[0].at.file.period
	for i := range row {
		oldest = min(oldest, row[i].at.file.period)
	}
	key := binary.BigEndian.AppendUint64(appendPos(runPrefix(index.EntryKeys, id), row[len(row)-1].To), latestOf(row))
	return binary.BigEndian.AppendUint64(key, uint64(oldest))
}

// appendRow appends a row's entries. It looks at the last rowKeyBytes of the key.
func appendRow(entries []entry, key, value []byte) []entry {
	key, in := key[len(key)-rowKeyBytes:], field.NewReader(value)
	from, latest := history.Pos(binary.BigEndian.Uint64(key)-in.Uint()), binary.BigEndian.Uint64(key[8:])
	for len(in.Rest()) > 0 {
		e := entry{Stretch: Stretch{From: from, To: from + history.Pos(in.Uint())}}
		if distance := history.Pos(in.Uint()); distance > 0 {
			e.checkpoint = e.To + 1 - distance
		}
		e.latest, e.at = latest-in.Uint(), readLocation(&in)
		entries, from = append(entries, e), e.To+1
	}
	return entries
}

// walkRows visits a run's rows that end at pos or later, or, backward, those that end before it.
func walkRows(x *index.Index, id RunID, pos history.Pos, w index.Range, visit func(row []entry) bool) error {
	w.Prefix, w.Start = runPrefix(index.EntryKeys, id), appendPos(nil, pos)
	row := make([]entry, 0, rowEntries)
	return x.Walk(w, func(key, value []byte) bool { return visit(appendRow(row, key, value)) })
}

// listRows visits the rows of all runs, as Store.list does. The filter, if any, lets it pass over some.
func (s *Store) listRows(filter index.Filter, visit func(id RunID, row []entry) bool) error {
	row := make([]entry, 0, rowEntries)
	return s.list(index.Range{Prefix: []byte{index.EntryKeys}, Filter: filter}, func(key, value []byte) bool {
		in := field.NewReader(key)
		return visit(RunID{Room: in.View(), Replica: in.View(), Epoch: binary.BigEndian.Uint64(in.Take(8))}, appendRow(row, key, value))
	})
}

// editEntries prepares a change to a run's entries that meet a stretch. Change may
// alter an entry, and reports whether to keep it. The room must be saved and locked.
func editEntries(x *index.Index, id RunID, s Stretch, change func(*entry) (keep bool)) (func(index.Batch), error) {
	var keys [][]byte
	var kept []entry
	err := walkRows(x, id, s.From, index.Range{}, func(row []entry) bool {
		if row[0].From > s.To {
			return false
		}
		keys = append(keys, rowKey(id, row))
		for _, e := range row {
			if e.To < s.From || e.From > s.To || change(&e) {
				kept = append(kept, e)
			}
		}
		return row[len(row)-1].To < s.To
	})
	return func(batch index.Batch) {
		for _, key := range keys {
			batch.Delete(key)
		}
		putRows(batch, id, kept)
	}, err
}

// recent appends a run's last entries, which may not be in rows yet, and where they begin.
// A reader looks at them first and at the rows second, since entries move from one to the other.
func (s *Store) recent(entries []entry, id RunID) (_ []entry, from history.Pos) {
	if r := s.rooms.resident(id.Room, false); r != nil {
		defer r.mu.Unlock()
		if i, found := r.find(id.Replica, id.Epoch); found && len(r.runs[i].recent) > 0 {
			return append(entries, r.runs[i].recent...), r.runs[i].recent[0].From
		}
	}
	return nil, history.MaxPos + 1
}

func endingFrom(entries []entry, pos history.Pos) []entry {
	return entries[sort.Search(len(entries), func(i int) bool { return entries[i].To >= pos }):]
}

// entries visits a run's entries that end at pos or later, until visit returns
// false. The filter, if any, lets it pass over some.
func (s *Store) entries(id RunID, pos history.Pos, filter index.Filter, visit func(entry) bool) (err error) {
	recent, border := s.recent(make([]entry, 0, rowEntries), id)
	more := true
	if pos < border {
		err = walkRows(s.index, id, pos, index.Range{Filter: filter}, func(row []entry) bool {
			for _, e := range endingFrom(row, pos) {
				if more = more && (e.From >= border || visit(e)); !more {
					break
				}
			}
			return more && row[len(row)-1].To+1 < border
		})
	}
	for _, e := range endingFrom(recent, pos) {
		if more = more && err == nil && visit(e); !more {
			break
		}
	}
	return err
}

// entriesBack visits a run's entries that begin at pos or earlier, last first, until visit returns false.
func (s *Store) entriesBack(id RunID, pos history.Pos, visit func(entry) bool) (err error) {
	more := true
	visitAll := func(entries []entry) bool {
		for _, e := range slices.Backward(entries[:sort.Search(len(entries), func(i int) bool { return entries[i].From > pos })]) {
			if more = visit(e); !more {
				break
			}
		}
		return more
	}
	recent, border := s.recent(make([]entry, 0, rowEntries), id)
	if !visitAll(recent) {
		return nil
	}
	pos = min(pos, border-1)
	// It takes one walk, since between two a merge could move earlier entries into the row that holds pos.
	return walkRows(s.index, id, pos, index.Range{Backward: true, FromNext: true}, visitAll)
}

// current returns the entry that has all of another's positions now, or the zero entry. After a merge it has more.
func (s *Store) current(id RunID, old entry) (now entry, err error) {
	err = s.entries(id, old.To, nil, func(e entry) bool {
		if e.From <= old.From {
			now = e
		}
		return false
	})
	return now, err
}
