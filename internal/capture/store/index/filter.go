package index

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// Filter lets a walk pass over some rows of EntryKeys. The walk may still meet any of them.
type Filter pebble.BlockPropertyFilter

// A rowProperty is a number in a row's key, whose range Pebble keeps for each of
// its blocks and tables. That lets a walk skip rows by it, although rows are not
// in its order. It is in the key since Pebble doesn't show values to a collector.
type rowProperty struct {
	name    string
	fromEnd int // of the key
}

var (
	latestSecond = rowProperty{"splitpoint.times", 16}
	oldestPeriod = rowProperty{"splitpoint.periods", 8}

	anyValue = sstable.BlockInterval{Upper: 1 << 62}
)

func (p rowProperty) collector() pebble.BlockPropertyCollector {
	return sstable.NewBlockIntervalCollector(p.name, p, nil)
}

func (p rowProperty) MapPointKey(key pebble.InternalKey, _ []byte) (sstable.BlockInterval, error) {
	if key.UserKey[0] != EntryKeys {
		return sstable.BlockInterval{}, nil
	}
	value := binary.BigEndian.Uint64(key.UserKey[len(key.UserKey)-p.fromEnd:])
	return sstable.BlockInterval{Lower: value, Upper: value + 1}, nil
}

func (rowProperty) MapRangeKeys(sstable.Span) (sstable.BlockInterval, error) { return anyValue, nil }

// NotBefore skips rows whose records are all before the given second, where it cheaply can.
func NotBefore(second uint64) Filter {
	return sstable.NewBlockIntervalFilter(latestSecond.name, second, anyValue.Upper, nil)
}

// ArrivedBy skips rows whose files are all of later periods, where it cheaply can.
func ArrivedBy(period int64) Filter {
	return sstable.NewBlockIntervalFilter(oldestPeriod.name, 0, uint64(period)+1, nil)
}
