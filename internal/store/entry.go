package store

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/field"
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

func (e *entry) put(batch *pebble.Batch, id RunID) {
	var checkpoint history.Pos
	if e.checkpoint > 0 {
		checkpoint = e.To + 1 - e.checkpoint
	}
	value := e.at.append(field.Uints(make([]byte, 0, 32), uint64(e.To-e.From), uint64(checkpoint)))
	_ = batch.Set(e.key(id), value, nil)
}

func (e *entry) key(id RunID) []byte {
	return binary.BigEndian.AppendUint64(appendPos(runPrefix(entryKeys, id), e.To), e.latest)
}

// entryKeyBytes is the part of a key that follows the run's prefix.
const entryKeyBytes = 16

// current returns what the index has in an entry's place now, or the zero entry.
func (x index) current(id RunID, e entry) (entry, error) {
	key := e.key(id)
	value, err := x.get(key)
	if value == nil {
		return entry{}, err
	}
	return readEntry(key[len(key)-entryKeyBytes:], value), nil
}

// readEntry takes the last entryKeyBytes of a key.
func readEntry(key, value []byte) entry {
	to, in := history.Pos(binary.BigEndian.Uint64(key)), field.NewReader(value)
	e := entry{latest: binary.BigEndian.Uint64(key[8:]), Stretch: Stretch{From: to - history.Pos(in.Uint()), To: to}}
	if distance := history.Pos(in.Uint()); distance > 0 {
		e.checkpoint = to + 1 - distance
	}
	e.at = readLocation(&in)
	return e
}

// entries visits a run's entries that end at pos or later, or, backward, those that end before it.
func (x index) entries(id RunID, pos history.Pos, w walk, visit func(entry) bool) error {
	w.prefix, w.start = runPrefix(entryKeys, id), appendPos(nil, pos)
	return x.walk(w, func(key, value []byte) bool {
		return visit(readEntry(key, value))
	})
}

// Pebble keeps the range of entries' times for each of its blocks and tables,
// which lets a search by time skip them although clocks may have stepped back.
// The time is in the key, since Pebble doesn't show values to a collector.
const timesProperty = "splitpoint.times"

type entryTimes struct{}

func collectTimes() pebble.BlockPropertyCollector {
	return sstable.NewBlockIntervalCollector(timesProperty, entryTimes{}, nil)
}

func (entryTimes) MapPointKey(key pebble.InternalKey, _ []byte) (sstable.BlockInterval, error) {
	if key.UserKey[0] != entryKeys {
		return sstable.BlockInterval{}, nil
	}
	latest := binary.BigEndian.Uint64(key.UserKey[len(key.UserKey)-8:])
	return sstable.BlockInterval{Lower: latest, Upper: latest + 1}, nil
}

func (entryTimes) MapRangeKeys(sstable.Span) (sstable.BlockInterval, error) { return everyTime, nil }

var everyTime = sstable.BlockInterval{Upper: 1 << 62}

// notBefore skips entries whose records are all before the given second, where it cheaply can.
func notBefore(second uint64) pebble.BlockPropertyFilter {
	return sstable.NewBlockIntervalFilter(timesProperty, second, everyTime.Upper, nil)
}
