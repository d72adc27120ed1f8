package store

import (
	"errors"
	"math"
	"slices"

	"example.com/splitpoint/internal/base/disk"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/field"
	"example.com/splitpoint/internal/format/frame"
)

// A merged file ends with an index of its own. Its frames are:
//
//	           tag                   payload
//	blocks     the time of arrival   a block; they are in order of room
//	opening    the series            none
//	labels     the block's offset    labelVersion, the block's header, its size, the second of its arrival
//	closing    the opening's offset  none
//
// A series is the files that one merge wrote. A label has its room's name where a block has,
// so an erasure finds and blanks both alike.
const labelVersion = 0xff // blocks' versions count up from 1, and labels' down from here

func isLabel(payload []byte) bool { return len(payload) > 0 && payload[0] == labelVersion }

func isBlock(payload []byte) bool { return !isBlank(payload) && !isLabel(payload) }

func encodeLabel(b Block) []byte {
	return field.Uints(append([]byte{labelVersion}, b.Opened.Header()...), uint64(len(b.Data)), uint64(b.Arrived.Unix()))
}

// decodeLabel returns what the index needs to know of a label's block, and the second in which that arrived.
func decodeLabel(id fileID, label frame.Frame) (_ shelved, arrived int64, ok bool) {
	var heading block.Heading
	payload := slices.Clone(label.Payload)
	if !isLabel(payload) || heading.Read(payload[1:]) != nil {
		return shelved{}, 0, false
	}
	in := field.NewReader(payload[1+len(heading.Header):])
	size, arrived := in.Uint(), int64(in.Uint())
	liesBefore := size <= math.MaxUint32 && label.Tag < uint64(label.Offset) && label.Tag+size < uint64(label.Offset)
	return describeHeading(location{id, int64(label.Tag), int(size)}, &heading), arrived, in.Done() && liesBefore
}

// ownIndex is where a file's labels lie. Its series is zero if the file has none that can be found.
type ownIndex struct {
	series    uint64
	from, end int64
}

// findOwnIndex takes any failure for the lack of one, since the caller can read the blocks instead.
func (sh *shelf) findOwnIndex(h *hand, id fileID) ownIndex {
	size, err := sh.length(id)
	if err != nil || size < 2*frame.HeadSize || sh.reach(h, id) != nil {
		return ownIndex{}
	}
	closing, err := frame.Read(h.file, size-frame.HeadSize, 0)
	if err != nil || closing.Tag >= uint64(closing.Offset) {
		return ownIndex{}
	}
	opening, err := frame.Read(h.file, int64(closing.Tag), 0)
	if err != nil {
		return ownIndex{}
	}
	return ownIndex{series: opening.Tag, from: opening.End(), end: closing.Offset}
}

// labels returns the blocks that a scan of a sound merged file would visit. It reports false unless every label is sound.
func (sh *shelf) labels(id fileID) (blocks []shelved, whole bool) {
	var h hand
	defer h.close()
	own := sh.findOwnIndex(&h, id)
	if own.series == 0 {
		return nil, false
	}
	next := own.from
	for found, err := range frame.Scan(h.file, own.from, own.end) {
		if err != nil || found.Offset != next {
			return nil, false
		}
		next = found.End()
		if isBlank(found.Payload) {
			continue
		}
		b, arrived, ok := decodeLabel(id, found)
		if !ok {
			return nil, false
		}
		if arrived < id.period {
			blocks = append(blocks, b)
		}
	}
	return blocks, next == own.end
}

// blankLabels durably writes over the labels of some of a file's blocks. It reads the whole file, whose closing may have rotted.
func blankLabels(file disk.File, blocks []location) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	offsets := map[uint64]bool{}
	for _, at := range blocks {
		offsets[uint64(at.offset)] = true
	}
	for found, err := range frame.Scan(&disk.Salvage{File: file}, 0, info.Size()) {
		if isLabel(found.Payload) && offsets[found.Tag] {
			err = errors.Join(err, writeBlank(file, location{offset: found.Offset, size: len(found.Payload)}))
		}
		if err != nil {
			return err
		}
	}
	return file.SyncData()
}
