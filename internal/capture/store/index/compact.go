package index

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.com/splitpoint/internal/base/wait"
)

// CompactKind writes the tables of one kind of key again, without the values that have been deleted.
func (x *Index) CompactKind(ctx context.Context, kind byte) error {
	return x.compact(ctx, []byte{kind}, []byte{kind + 1})
}

// Compact returns once no table holds a value that has been deleted. The caller syncs the folder.
func (x *Index) Compact(ctx context.Context) error {
	if err := x.compact(ctx, []byte{0}, []byte{0xff}); err != nil {
		return err
	}
	for old, err := x.options.FS.List(x.dir); err != nil || len(old) > 0; err = wait.For(ctx, 50*time.Millisecond) {
		levels, unlisted := x.db.SSTables()
		if err = errors.Join(err, unlisted); err != nil {
			return err
		}
		old = slices.DeleteFunc(old, func(name string) bool {
			_, err := x.options.FS.Stat(x.options.FS.PathJoin(x.dir, name))
			return !strings.HasSuffix(name, ".sst") || errors.Is(err, os.ErrNotExist) || hasTable(levels, name)
		})
	}
	return nil
}

// compact takes a range of keys a slice at a time, since Pebble would write all of it before it deleted any.
func (x *Index) compact(ctx context.Context, from, end []byte) error {
	if err := x.Flush(); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(x.working, cancel)() // Pebble's own waits don't end if the disk fails
	borders, err := x.slice(from, end)
	for i := 1; i < len(borders) && err == nil; i++ {
		err = x.db.Compact(ctx, borders[i-1], borders[i], false)
	}
	return cmp.Or(x.health.Err(), err)
}

// slice returns a range's ends, and keys between them that are about an eighth of the leeway apart.
func (x *Index) slice(from, end []byte) (borders [][]byte, _ error) {
	levels, err := x.db.SSTables(pebble.WithKeyRangeFilter(from, end))
	tables := slices.Concat(levels...)
	slices.SortFunc(tables, func(a, b pebble.SSTableInfo) int { return bytes.Compare(a.Smallest.UserKey, b.Smallest.UserKey) })
	borders = append(borders, from)
	var size int64
	for i := range tables {
		if key := tables[i].Smallest.UserKey; size >= x.leeway/8 && bytes.Compare(key, borders[len(borders)-1]) > 0 && bytes.Compare(key, end) < 0 {
			borders, size = append(borders, key), 0
		}
		size += int64(tables[i].Size)
	}
	return append(borders, end), classify(err)
}
