package store

import (
	"archive/zip"
	"encoding/hex"
	"io"
	"math"
	"path"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/block"
)

// The folder is of level 3, and must never be written again. Its log's first 20 records expired on a full disk, so the
// values that the others rest on are only in a floors file of version 2. Those lie in a merged file, in one short block
// whose bodies have a Huffman code.
func TestAFolderWhoseMergeLeftItShortStillOpens(t *testing.T) {
	archive, fs := Must(zip.OpenReader("testdata/level-3-merged-short.zip")), vfs.NewMem()
	defer archive.Close()
	for _, f := range archive.File {
		Check(fs.MkdirAll(path.Dir(f.Name), 0o700))
		file := Must(fs.Create(f.Name, ""))
		Must(io.Copy(file, Must(f.Open())))
		Check(file.Close())
	}
	bubble(t, func(t *testing.T) {
		s := openAtThePeak(t, fs)
		Equal(t, "short blocks, and unmerged bytes", []int64{int64(s.shortBlocks()), s.Stats().UnmergedBytes}, []int64{1, 0})
		blocks := Must(s.Read("r", []Want{{"a", 1, 21, 400}}, math.MaxInt))
		spans := Must(block.Decode(blocks[0].Data))
		Check(block.VerifySpans(spans))
		Equal(t, "what is read", []any{int(spans[0].First()), int(spans[0].Last()), hex.EncodeToString(spans[0].Chain[:])}, []any{21, 400, "2fc3674bf4fcea5e4405eb8f18d82193"})
	})
}
