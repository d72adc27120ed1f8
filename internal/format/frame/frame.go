// Package frame cuts an append-only file into checksummed pieces, so that a
// reader can tell which bytes are bad and carry on after them.
//
//	magic     3 bytes, "SPF"
//	version   1 byte
//	size      4 bytes, of the payload
//	tag       8 bytes, for the file's owner to use
//	sum       4 bytes, CRC-32C of the payload
//	headSum   4 bytes, CRC-32C of the above, started from the frame's offset, so
//	          that a frame quoted inside a payload isn't taken for one
//	payload
//
// Numbers are little-endian.
package frame

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"iter"
	"slices"
)

const (
	// HeadSize is what a frame adds to its payload.
	HeadSize = 24

	magic     = "SPF\x01"
	readAhead = 1 << 20
)

// ErrDamaged reports bytes that are not a frame as it was written.
var ErrDamaged = errors.New("damaged frame")

// Frame is a payload and where it lies.
type Frame struct {
	Offset  int64
	Tag     uint64
	Payload []byte
}

// End is the offset after the frame.
func (f Frame) End() int64 { return f.Offset + HeadSize + int64(len(f.Payload)) }

func sum(seed int64, b []byte) uint32 {
	return crc32.Update(uint32(seed), crc32.MakeTable(crc32.Castagnoli), b)
}

// Begin appends room for a head. The payload follows, and then Seal.
func Begin(b []byte) []byte { return append(b, make([]byte, HeadSize)...) }

// Seal fills in the head of a frame that is to be written at offset.
func Seal(frame []byte, offset int64, tag uint64) {
	AppendHead(frame[:0], offset, tag, frame[HeadSize:])
}

// AppendHead appends the head for a payload, in any number of parts, that is to follow it at offset.
func AppendHead(b []byte, offset int64, tag uint64, payload ...[]byte) []byte {
	start, size, payloadSum := len(b), 0, uint32(0)
	for _, part := range payload {
		size, payloadSum = size+len(part), sum(int64(payloadSum), part)
	}
	b = binary.LittleEndian.AppendUint32(append(b, magic...), uint32(size))
	b = binary.LittleEndian.AppendUint64(b, tag)
	b = binary.LittleEndian.AppendUint32(b, payloadSum)
	return binary.LittleEndian.AppendUint32(b, sum(offset, b[start:]))
}

// payloadSize reads a head, if b starts with one.
func payloadSize(b []byte, offset int64) (int64, bool) {
	if len(b) < HeadSize || string(b[:len(magic)]) != magic || binary.LittleEndian.Uint32(b[20:]) != sum(offset, b[:20]) {
		return 0, false
	}
	return int64(binary.LittleEndian.Uint32(b[4:])), true
}

// Parse reads a frame that was written at offset, if b is just that.
func Parse(b []byte, offset int64) (Frame, bool) {
	size, ok := payloadSize(b, offset)
	if !ok || size != int64(len(b)-HeadSize) || binary.LittleEndian.Uint32(b[16:]) != sum(0, b[HeadSize:]) {
		return Frame{}, false
	}
	return Frame{Offset: offset, Tag: binary.LittleEndian.Uint64(b[8:]), Payload: b[HeadSize:]}, true
}

// Size returns the payload's size from the head at offset. The file may end sooner.
func Size(file io.ReaderAt, offset int64) (int64, error) {
	var head [HeadSize]byte
	n, err := file.ReadAt(head[:], offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return 0, err
	}
	size, ok := payloadSize(head[:n], offset)
	if !ok {
		return 0, ErrDamaged
	}
	return size, nil
}

// Read reads the frame at offset, whose payload's size is known.
func Read(file io.ReaderAt, offset int64, size int) (Frame, error) {
	return ReadInto(make([]byte, HeadSize+size), file, offset)
}

// ReadInto is Read into memory of the frame's size, head included.
func ReadInto(b []byte, file io.ReaderAt, offset int64) (Frame, error) {
	n, err := file.ReadAt(b, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return Frame{}, err
	}
	f, ok := Parse(b[:n], offset)
	if !ok {
		return Frame{}, ErrDamaged
	}
	return f, nil
}

// Scan yields the sound frames that lie wholly in from..end. Bad bytes show as
// a distance between one frame's End and the next one's Offset. A payload is
// valid until the next is yielded.
func Scan(file io.ReaderAt, from, end int64) iter.Seq2[Frame, error] {
	return func(yield func(Frame, error) bool) {
		w := window{file: file, end: end}
		for offset := from; offset+HeadSize <= w.end; {
			b, err := w.at(offset, HeadSize)
			size, headed := payloadSize(b, offset)
			if headed && err == nil && offset+HeadSize+size <= w.end {
				b, err = w.at(offset, HeadSize+size)
				if f, ok := Parse(b[:min(int64(len(b)), HeadSize+size)], offset); ok && !yield(f, nil) {
					return
				}
			}
			switch {
			case err != nil:
				yield(Frame{}, err)
				return
			case headed:
				offset += HeadSize + size
			case len(b) < HeadSize:
				return
			default:
				skip := bytes.Index(b[1:], []byte(magic))
				if skip < 0 {
					skip = len(b) - len(magic)
				}
				offset += 1 + int64(skip)
			}
		}
	}
}

// window is the part of a file that was read last.
type window struct {
	file       io.ReaderAt
	start, end int64
	held       []byte
}

// at returns at least size bytes from offset on, unless the file ends first.
func (w *window) at(offset, size int64) ([]byte, error) {
	if offset+size > w.start+int64(len(w.held)) {
		want := int(min(size+readAhead, w.end-offset))
		w.start, w.held = offset, slices.Grow(w.held[:0], want)[:want]
		n, err := w.file.ReadAt(w.held, offset)
		if w.held = w.held[:n]; n < want && !errors.Is(err, io.EOF) {
			return nil, err
		}
	}
	return w.held[offset-w.start:], nil
}
