package disk

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
)

// Counted is a file system that counts what its reads would ask of a disk with nothing cached.
type Counted struct {
	FS
	// Seeks are the reads that don't begin where the last one of their file ended.
	Seeks, Bytes atomic.Int64

	// ends goes by the hash of a file's name, since a reader may open its file anew for each read.
	ends [4096]atomic.Int64
}

// Open implements FS.
func (c *Counted) Open(name string, options ...vfs.OpenOption) (File, error) {
	file, err := c.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return countedFile{file, c, &c.ends[xxh3.HashString(name)%uint64(len(c.ends))]}, nil
}

type countedFile struct {
	File
	fs  *Counted
	end *atomic.Int64
}

func (f countedFile) Read(b []byte) (int, error) {
	n, err := f.File.Read(b)
	f.fs.Bytes.Add(int64(n))
	return n, err
}

func (f countedFile) ReadAt(b []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(b, offset)
	f.fs.Bytes.Add(int64(n))
	if f.end.Swap(offset+int64(n)) != offset || offset == 0 {
		f.fs.Seeks.Add(1)
	}
	return n, err
}
