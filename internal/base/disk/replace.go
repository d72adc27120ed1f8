package disk

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

// Draft is a private file that takes its name only once it is whole.
type Draft struct {
	*os.File
	pending *renameio.PendingFile
	path    string
}

// CheckReplaceable refuses a path that names a device, a link or a folder: a
// rename would put a file in its place, instead of writing to it.
func CheckReplaceable(path string) error {
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%q exists and is not a regular file", path)
	}
	return nil
}

// NewDraft starts the file that is to be at path. The caller defers Discard.
func NewDraft(path string) (*Draft, error) {
	if err := CheckReplaceable(path); err != nil {
		return nil, err
	}
	// Left alone, renameio drafts in the temporary folder, and keeps the permissions of the file that it replaces.
	pending, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithStaticPermissions(0o600))
	if err != nil {
		return nil, err
	}
	return &Draft{pending.File, pending, path}, nil
}

// Publish closes the file and gives it its name, durably.
func (d *Draft) Publish() error {
	if err := d.pending.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return SyncDir(OS(), filepath.Dir(d.path))
}

// Discard deletes the file, unless it was published.
func (d *Draft) Discard() { _ = d.pending.Cleanup() } // fails only if the folder has gone

// WriteFile replaces a private file at one stroke, and durably.
func WriteFile(path string, data []byte) error {
	draft, err := NewDraft(path)
	if err != nil {
		return err
	}
	defer draft.Discard()
	if _, err := draft.Write(data); err != nil {
		return err
	}
	return draft.Publish()
}
