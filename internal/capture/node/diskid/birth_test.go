package diskid

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/splitpoint/internal/base/disk"
	. "example.com/splitpoint/internal/base/expect"
)

func TestAChangeOfModeMakesNoCopy(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "data")
	Check(writeOwner(disk.OS(), dir, owner{"cluster", "node"}))
	Check(os.WriteFile(wearPath(dir), nil, 0o600))
	before, _, err := findBirth(disk.OS(), dir)
	Check(err)
	for took := time.Hour; took > time.Second/2; { // on a busy machine, until the two are changed together
		time.Sleep(20 * time.Millisecond)
		began := time.Now()
		Check(os.Chmod(filepath.Join(dir, ownerFile), 0o640))
		Check(os.Chmod(wearPath(dir), 0o640))
		took = time.Since(began)
	}
	after, overwritten, err := findBirth(disk.OS(), dir)
	Equal(t, "birth", []any{after, overwritten, err}, []any{before, false, nil})
}
