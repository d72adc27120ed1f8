// Package archive is the exported file: one room's history and the sweeper's
// marks, written from any source.Source and opened as one.
//
// A file is whole or it is refused. Open checks every byte, and a file that
// fails answers each question with the ranges that it has lost.
//
//	magic      "splitpoint export\n"
//	plan       a frame of JSON: the version, and what the file was meant to hold
//	blocks     a frame each, in no order (package block)
//	pages      a frame each, of a log's index (index.go) or of marks (marks.go)
//	manifest   a frame of JSON: what the file holds, and where its pages are
//	trailer    a frame of 8 bytes: the manifest's offset
//
// The frames are those of package frame, each tagged with its kind.
package archive

import (
	"encoding/binary"
	"io"

	"example.com/splitpoint/internal/format/frame"
)

const (
	magic   = "splitpoint export\n"
	version = 3 // version 1 has no window; version 2 no seams, and neither Window.Inherits nor Window.Roll

	trailerBytes = frame.HeadSize + 8
)

type frameKind = uint64

const (
	planFrame     frameKind = 'P'
	blockFrame    frameKind = 'B'
	indexFrame    frameKind = 'I'
	marksFrame    frameKind = 'K'
	manifestFrame frameKind = 'M'
	trailerFrame  frameKind = 'T'
)

var le = binary.LittleEndian

// frames reads the frames of a file of known size.
type frames struct {
	file io.ReaderAt
	size int64
}

// body returns the payload of the frame at offset, which must be of the given kind.
func (f frames) body(offset int64, kind frameKind) ([]byte, error) {
	if offset < 0 {
		return nil, frame.ErrDamaged
	}
	size, err := frame.Size(f.file, offset)
	if err != nil {
		return nil, err
	}
	if size > f.size-offset {
		return nil, frame.ErrDamaged
	}
	found, err := frame.Read(f.file, offset, int(size))
	if err == nil && found.Tag != kind {
		return nil, frame.ErrDamaged
	}
	return found.Payload, err
}
