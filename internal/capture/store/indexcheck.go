package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/sstable"

	"example.com/splitpoint/internal/base/disk"
	"example.com/splitpoint/internal/base/wait"
)

// checkIndexFiles reads the index's files. A walk through the index would pass rot that lies behind its cache.
func (s *Store) checkIndexFiles(ctx context.Context, pace func(int) error) error {
	levels, err := s.index.db.SSTables()
	for _, table := range slices.Concat(levels...) {
		if err == nil {
			err = errors.Join(s.checkTable(ctx, table.BackingSSTNum.String()+".sst"), pace(int(table.Size)))
		}
	}
	if err == nil {
		err = s.checkManifest(ctx)
	}
	if errors.Is(err, os.ErrNotExist) && s.Err() != nil { // a store that has failed writes none of its index's new files
		return s.Err()
	} else if errors.Is(err, ErrIndex) {
		s.condemnIndex(err)
	}
	return err
}

func (s *Store) checkTable(ctx context.Context, name string) error {
	file, err := indexFS{s.options.FS, s}.Open(s.options.FS.PathJoin(s.path(indexDir), name))
	if errors.Is(err, os.ErrNotExist) {
		levels, unlisted := s.index.db.SSTables()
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
func (s *Store) checkManifest(ctx context.Context) error {
	type place struct {
		path   string
		record int
	}
	for flawed := (place{record: -1}); ; {
		var at place
		described, err := pebble.Peek(s.path(indexDir), s.options.FS)
		if err == nil && !described.Exists {
			err = os.ErrNotExist
		} else if err == nil {
			at.path = described.ManifestFilename
			at.record, err = s.readManifest(at.path)
		}
		if !errors.Is(err, os.ErrNotExist) && !record.IsInvalidRecord(err) {
			return err
		} else if at == flawed {
			return fmt.Errorf("%w: record %d of its manifest: %w", ErrIndex, at.record, err)
		}
		flawed = at
		if err := wait.For(ctx, time.Second); err != nil {
			return err
		}
	}
}

// readManifest counts the sound records at its start.
func (s *Store) readManifest(path string) (sound int, err error) {
	file, err := indexFS{s.options.FS, s}.Open(path)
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

// readIndexFiles tells a bad sector in a closed index from a failure that has passed.
func (s *Store) readIndexFiles() error {
	names, err := s.patient.List(s.path(indexDir))
	for i := 0; i < len(names) && err == nil; i++ {
		var file disk.File
		if file, err = s.patient.Open(s.patient.PathJoin(s.path(indexDir), names[i])); err == nil {
			_, err = io.Copy(io.Discard, io.NewSectionReader(file, 0, math.MaxInt64))
			_ = file.Close() // it was only read
		}
	}
	return err
}
