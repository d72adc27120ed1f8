package disk

import (
	"os"
	"path/filepath"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
)

func TestAReplacedFileIsPrivate(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	Check(os.WriteFile(path, []byte("old"), 0o644))
	Check(WriteFile(path, []byte("new")))
	Equal(t, "content", string(Must(os.ReadFile(path))), "new")
	Equal(t, "mode", Must(os.Stat(path)).Mode(), os.FileMode(0o600))
}

func TestADiscardedDraftLeavesNothing(t *testing.T) {
	dir := t.TempDir()
	Must(NewDraft(filepath.Join(dir, "file"))).Discard()
	Equal(t, "files", len(Must(os.ReadDir(dir))), 0)
}

func TestALinkIsNotReplaced(t *testing.T) {
	link := filepath.Join(t.TempDir(), "link")
	Check(os.Symlink("elsewhere", link))
	Equal(t, "refused", WriteFile(link, nil) != nil, true)
	Equal(t, "target", Must(os.Readlink(link)), "elsewhere")
}
