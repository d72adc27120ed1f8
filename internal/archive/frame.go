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
// A frame is, in little-endian:
//
//	kind (1)  length (4)  CRC-32C of the body (4)  CRC-32C of those and the frame's offset (4)  body
//
// The last checksum lets a scan find the next frame after damage, and keeps a
// frame that lies inside another's body, or was moved, from passing for one.
package archive

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"slices"
)

const (
	magic   = "splitpoint export\n"
	version = 1

	headerBytes  = 13
	trailerBytes = headerBytes + 8
)

type frameKind byte

const (
	planFrame     frameKind = 'P'
	blockFrame    frameKind = 'B'
	indexFrame    frameKind = 'I'
	marksFrame    frameKind = 'K'
	manifestFrame frameKind = 'M'
	trailerFrame  frameKind = 'T'
)

var (
	errDamaged = errors.New("damaged frame")
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	le         = binary.LittleEndian
)

type frameHeader struct {
	kind             frameKind
	length, checksum uint32
}

func (h frameHeader) encode(offset int64) []byte {
	b := le.AppendUint32(le.AppendUint32(append(make([]byte, 0, 17), byte(h.kind)), h.length), h.checksum)
	return le.AppendUint32(b, crc32.Checksum(le.AppendUint64(b, uint64(offset)), castagnoli))
}

func parseHeader(b []byte, offset int64) (frameHeader, bool) {
	h := frameHeader{kind: frameKind(b[0]), length: le.Uint32(b[1:]), checksum: le.Uint32(b[5:])}
	return h, slices.Equal(h.encode(offset), b[:headerBytes])
}

// frames reads the frames of a file of known size.
type frames struct {
	file io.ReaderAt
	size int64
}

// read returns the frame at offset, with its body in buffer if that has room.
// With errDamaged it still returns the header, if that is sound.
func (f frames) read(offset int64, buffer []byte) (frameHeader, []byte, error) {
	var raw [headerBytes]byte
	if err := f.readAt(raw[:], offset); err != nil {
		return frameHeader{}, nil, err
	}
	h, sound := parseHeader(raw[:], offset)
	if !sound {
		return frameHeader{}, nil, errDamaged
	}
	if int64(h.length) > f.size-offset-headerBytes {
		return h, nil, errDamaged
	}
	body := slices.Grow(buffer[:0], int(h.length))[:h.length]
	if err := f.readAt(body, offset+headerBytes); err != nil {
		return h, nil, err
	}
	if crc32.Checksum(body, castagnoli) != h.checksum {
		return h, nil, errDamaged
	}
	return h, body, nil
}

// body returns the frame at offset, which must be of the given kind.
func (f frames) body(offset int64, kind frameKind) ([]byte, error) {
	h, body, err := f.read(offset, nil)
	if err == nil && h.kind != kind {
		return nil, errDamaged
	}
	return body, err
}

// find returns the offset of the first sound frame header from offset on, or
// the file's size.
func (f frames) find(offset int64) (int64, error) {
	buffer := make([]byte, 64<<10)
	for f.size-offset >= headerBytes {
		window := buffer[:min(int64(len(buffer)), f.size-offset)]
		if err := f.readAt(window, offset); err != nil {
			return 0, err
		}
		for ; len(window) >= headerBytes; window, offset = window[1:], offset+1 {
			if _, sound := parseHeader(window, offset); sound {
				return offset, nil
			}
		}
	}
	return f.size, nil
}

func (f frames) readAt(b []byte, offset int64) error {
	if offset < 0 || int64(len(b)) > f.size-offset {
		return errDamaged
	}
	n, err := f.file.ReadAt(b, offset)
	switch {
	case n == len(b):
		return nil
	case errors.Is(err, io.EOF):
		return errDamaged // shortened since it was opened
	default:
		return err
	}
}
