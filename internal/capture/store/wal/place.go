package wal

import (
	"slices"

	"example.com/splitpoint/internal/base/disk"
)

// Place is where some bytes lie, until their commit is trimmed.
type Place struct {
	file   uint64 // its first commit
	offset int64
}

// Plus returns a later place in the same entry.
func (p Place) Plus(bytes int) Place { return Place{p.file, p.offset + int64(bytes)} }

// Reader reads parts of entries back. It checks nothing, since a commit's checksum covers only the whole of it.
type Reader struct {
	log    *Log
	first  uint64 // of the file that is open, or zero
	file   disk.File
	memory []byte
}

// NewReader returns one that must be closed.
func (l *Log) NewReader() *Reader { return &Reader{log: l} }

// Read returns bytes that are valid until its next call.
func (r *Reader) Read(at Place, size int) (_ []byte, err error) {
	if r.first != at.file {
		r.Close()
		r.file, err = r.log.fs.Open(r.log.path(at.file))
		if err != nil {
			return nil, err
		}
		r.first = at.file
	}
	r.memory = slices.Grow(r.memory[:0], size)[:size]
	_, err = r.file.ReadAt(r.memory, at.offset)
	return r.memory, err
}

// Close lets go of the file.
func (r *Reader) Close() {
	if r.first != 0 {
		r.first = 0
		_ = r.file.Close() // it was only read
	}
}
