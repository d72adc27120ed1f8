package index

import (
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"example.com/splitpoint/internal/base/disk"
	"example.com/splitpoint/internal/capture/store/health"
)

// ErrDamaged marks a rotten, missing or unreadable file of the index.
var ErrDamaged = errors.New("the index is damaged")

// These lie beside the index's folder.
const (
	// condemnedFile, while it exists, says that the index is to be built again.
	condemnedFile = "index-is-damaged"
	// doubtedFile says so only if it still can't be read. Its claims may be the last copies.
	doubtedFile = "index-is-unreadable"
)

// classify marks Pebble's errors that mean a rotten, missing or shortened
// file. It reports some in words only.
func classify(err error) error {
	if err == nil {
		return nil
	}
	says := func(words string) bool { return strings.Contains(err.Error(), words) }
	if pebble.IsCorruptionError(err) || errors.Is(err, os.ErrNotExist) || errors.Is(err, pebble.ErrDBNotPristine) ||
		says("object size mismatch") || says("unknown to the objstorage provider") {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return err
}

// backgroundFailed takes an error of Pebble's background work, which doesn't report all the rot that it meets as such.
func (x *Index) backgroundFailed(err error) {
	if errors.Is(classify(err), ErrDamaged) {
		x.Condemn(err)
	}
	_ = x.health.Fail(err)
	// Only the loader of tables' statistics gets this far so often. It would retry at once and for ever, and holds no lock.
	if !errors.Is(err, health.ErrFailed) && x.backgroundErrors.Add(1) > 8 {
		_ = guardedFS{FS: x.options.FS, index: x}.park()
	}
}

// Condemn fails the store, and has its next start build the index again from the blocks.
func (x *Index) Condemn(cause error) {
	verdict := condemnedFile
	// Pebble may call a table corrupt for no other reason than an earlier failed read.
	if first := x.health.Fail(fmt.Errorf("%w: %w", ErrDamaged, cause)); disk.Unreadable(cause) || disk.Unreadable(first) {
		verdict = doubtedFile
	}
	if file, err := disk.Create(x.options.FS, x.beside(verdict)); err == nil {
		_ = file.Close() // if it can't be made, the damage will be found again
	}
}

// discardCondemned empties the folder if the index was condemned, or was doubted and still can't be read.
func (x *Index) discardCondemned() error {
	fs := x.options.FS
	exists := func(name string) bool { _, err := fs.Stat(x.beside(name)); return err == nil }
	if doubted := exists(doubtedFile); !exists(condemnedFile) && (!doubted || !disk.Unreadable(x.readFiles())) {
		_ = fs.RemoveAll(x.beside(doubtedFile)) // or the next start reads them again
		return nil
	}
	x.options.Logger.Warn("building the index again; claims must come from other nodes")
	if err := fs.RemoveAll(x.dir); err != nil {
		return err
	}
	if err := disk.MakeDir(fs, x.dir); err != nil {
		return err
	}
	return errors.Join(fs.RemoveAll(x.beside(condemnedFile)), fs.RemoveAll(x.beside(doubtedFile)), disk.SyncDir(fs, x.options.Dir))
}

// readFiles tells a bad sector in a closed index from a failure that has passed.
func (x *Index) readFiles() error {
	names, err := x.options.PatientFS.List(x.dir)
	for i := 0; i < len(names) && err == nil; i++ {
		var file disk.File
		if file, err = x.options.PatientFS.Open(x.options.PatientFS.PathJoin(x.dir, names[i])); err == nil {
			_, err = io.Copy(io.Discard, io.NewSectionReader(file, 0, math.MaxInt64))
			_ = file.Close() // it was only read
		}
	}
	return err
}
