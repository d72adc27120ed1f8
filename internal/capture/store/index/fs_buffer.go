package index

import (
	"bufio"
	"errors"
	"sync"

	"example.com/splitpoint/internal/base/disk"
)

// tableBuffers spare Pebble a system call for each 4 KB, which took a quarter of a compaction's time.
var tableBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 256<<10) }}

// bufferedTable is a table that is being written. Pebble syncs each one that it keeps.
type bufferedTable struct {
	disk.File
	buffer *bufio.Writer
}

func newBufferedTable(file disk.File) *bufferedTable {
	buffer := tableBuffers.Get().(*bufio.Writer)
	buffer.Reset(file)
	return &bufferedTable{file, buffer}
}

func (t *bufferedTable) Write(b []byte) (int, error) { return t.buffer.Write(b) }

func (t *bufferedTable) Sync() error { return errors.Join(t.buffer.Flush(), t.File.Sync()) }

func (t *bufferedTable) SyncData() error { return errors.Join(t.buffer.Flush(), t.File.SyncData()) }

// SyncTo never reports a full sync, after which Pebble could leave out the last.
func (t *bufferedTable) SyncTo(length int64) (fullSync bool, _ error) {
	_, err := t.File.SyncTo(length)
	return false, err
}

func (t *bufferedTable) Close() error {
	if t.buffer != nil {
		t.buffer.Reset(nil)
		tableBuffers.Put(t.buffer)
		t.buffer = nil
	}
	return t.File.Close()
}
