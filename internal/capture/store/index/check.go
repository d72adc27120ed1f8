package index

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/sstable"

	"example.com/splitpoint/internal/base/wait"
)

// CheckFiles reads the index's files. A walk through the index would pass rot that lies behind its cache.
func (x *Index) CheckFiles(ctx context.Context, pace func(int) error) error {
	levels, err := x.db.SSTables()
	for _, table := range slices.Concat(levels...) {
		if err == nil {
			err = errors.Join(x.checkTable(ctx, table.BackingSSTNum.String()+".sst"), pace(int(table.Size)))
		}
	}
	if err == nil {
		err = x.checkManifest(ctx)
	}
	if errors.Is(err, os.ErrNotExist) && x.health.Err() != nil { // a store that has failed writes none of its index's new files
		return x.health.Err()
	} else if errors.Is(err, ErrDamaged) {
		x.Condemn(err)
	}
	return err
}

func (x *Index) checkTable(ctx context.Context, name string) error {
	file, err := guardedFS{FS: x.options.FS, index: x}.Open(x.options.FS.PathJoin(x.dir, name))
	if errors.Is(err, os.ErrNotExist) {
		levels, unlisted := x.db.SSTables()
		if unlisted != nil || !hasTable(levels, name) { // it has been compacted meanwhile
			return unlisted
		}
		return classify(err)
	} else if err != nil {
		return classify(err)
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(ctx, readable, sstable.ReaderOptions{})
	if err != nil {
		return errors.Join(classify(err), readable.Close())
	}
	return errors.Join(classify(reader.ValidateBlockChecksums()), reader.Close())
}

func hasTable(levels [][]pebble.SSTableInfo, name string) bool {
	return slices.ContainsFunc(slices.Concat(levels...), func(t pebble.SSTableInfo) bool { return t.BackingSSTNum.String()+".sst" == name })
}

// checkManifest finds a loss, or rot that the next start would take for a torn end, and so drop the
// index's newest part. A record that is being written, or a change to another manifest, is whole a moment later.
func (x *Index) checkManifest(ctx context.Context) error {
	type place struct {
		path   string
		record int
	}
	for flawed := (place{record: -1}); ; {
		var at place
		described, err := pebble.Peek(x.dir, x.options.FS)
		if err == nil && !described.Exists {
			err = os.ErrNotExist
		} else if err == nil {
			at.path = described.ManifestFilename
			at.record, err = x.readManifest(at.path)
		}
		if !errors.Is(err, os.ErrNotExist) && !record.IsInvalidRecord(err) {
			return err
		} else if at == flawed {
			return fmt.Errorf("%w: record %d of its manifest: %w", ErrDamaged, at.record, err)
		}
		flawed = at
		if err := wait.For(ctx, time.Second); err != nil {
			return err
		}
	}
}

// readManifest counts the sound records at its start.
func (x *Index) readManifest(path string) (sound int, err error) {
	file, err := guardedFS{FS: x.options.FS, index: x}.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	for records := record.NewReader(file, 0); ; sound++ {
		content, err := records.Next()
		if errors.Is(err, io.EOF) {
			return sound, nil
		} else if err == nil {
			_, err = io.Copy(io.Discard, content)
		}
		if err != nil {
			return sound, err
		}
	}
}

// checkNumbering finds a manifest that has rotted just after its list of tables.
// Pebble takes that for a torn end and numbers its writes from the start, so old values would hide them.
func (x *Index) checkNumbering() error {
	levels, err := x.db.SSTables()
	probe := x.db.NewBatch()
	defer probe.Close()
	if err = errors.Join(err, probe.Delete([]byte(probeKey), nil), x.commit(probe)); err != nil {
		return classify(err)
	}
	for _, table := range slices.Concat(levels...) {
		if table.LargestSeqNum >= probe.SeqNum() {
			return fmt.Errorf("%w: its manifest has lost the count of writes", ErrDamaged)
		}
	}
	return nil
}
