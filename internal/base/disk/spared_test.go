package disk

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
)

func TestASparedFileIsReplacedInTheRoomThatItHas(t *testing.T) {
	file := Spared{Path: filepath.Join(t.TempDir(), "vote.json"), Room: 100}
	Check(file.Write([]byte("first")))
	before := [2]os.FileInfo{Must(os.Stat(file.Path)), Must(os.Stat(file.spare()))}
	for _, content := range []string{"a longer second", "third"} {
		Check(file.swapIn([]byte(content), file.Room))
		Equal(t, "content", string(bytes.TrimSpace(Must(os.ReadFile(file.Path)))), content)
	}
	for i, path := range []string{file.Path, file.spare()} {
		now := Must(os.Stat(path))
		Equal(t, "the same file, of the same size", []any{os.SameFile(now, before[i]), now.Size()}, []any{true, int64(file.Room)})
	}
}
