// Package block is the form in which history rests: an immutable, checksummed
// and compressed block of one room's spans, from any number of its replicas.
//
// What replicas share is stored once, so a block is smallest when its spans
// cover the same events. A block takes any records, and returns them exactly.
//
//	version      1 byte
//	header       the room, and an Extent for each span (header.go)
//	checkpoints  a section
//	records      sections, one for each column (columns.go)
//	checksum     CRC-32C of all the above, 4 bytes, little-endian
package block

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/field"
	"example.com/splitpoint/internal/format/source"
)

const (
	version       = 2 // version 1 is the same, but that no record has a From
	shortVersion  = 3 // has other records (short.go)
	checksumBytes = 4

	// MaxRecords and MaxContentBytes bound one block, over all its spans, and
	// so the memory that decoding it takes.
	MaxRecords      = 1 << 20
	MaxContentBytes = 1 << 30
)

// ErrDamaged reports bytes that are not a block as it was written.
var ErrDamaged = errors.New("damaged block")

var errTooLarge = errors.New("too much history for one block")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Source is what a source.Source also implements if it holds blocks, so that
// an export can copy them instead of encoding their records again.
type Source interface {
	// Blocks returns whole blocks that together cover r from r.From on, without
	// a hole. It may stop short of r.To, to keep its answer to a few megabytes.
	// The blocks may reach past r and hold other replicas, but never hold a
	// superseded or forked record: records in such a block, and those that are
	// not in a block yet, are encoded for the occasion. It fails like Read.
	Blocks(ctx context.Context, room string, r source.Range) ([][]byte, error)
}

// Block is an encoded block whose checksum holds. It is safe for concurrent use.
type Block struct {
	Room    string
	Extents []Extent // one for each span, in the order that Append was given

	short       bool
	header      []byte
	checkpoints section
	records     []byte
}

// Append appends a block that holds the spans. A replica may have several. It
// keeps no reference to them, and trusts their chain hashes. It is safe for
// concurrent use.
func Append(b []byte, room string, spans []history.Span) ([]byte, error) {
	e := encoders.Get().(*encoder)
	defer e.release()
	var err error
	if e.extents, err = describe(e.extents, spans); err != nil {
		return b, err
	}
	if !e.putSpans(spans) {
		return b, errTooLarge
	}
	start := len(b)
	b = appendHeader(append(b, version), room, e.extents)
	b = e.appendRecords(e.appendCheckpoints(b, len(spans), func(i int) []history.Checkpoint { return spans[i].Checkpoints }))
	return appendChecksum(b, start), nil
}

func appendChecksum(b []byte, start int) []byte {
	return binary.LittleEndian.AppendUint32(b, crc32.Checksum(b[start:], castagnoli))
}

// Open checks every byte against the checksum and reads the header, which
// together take about 50 µs a megabyte. The block aliases encoded, but nothing
// that it returns does, except its Header.
func Open(encoded []byte) (*Block, error) {
	end := len(encoded) - checksumBytes
	if end < 1 || crc32.Checksum(encoded[:end], castagnoli) != binary.LittleEndian.Uint32(encoded[end:]) {
		return nil, fmt.Errorf("%w: wrong checksum", ErrDamaged)
	}
	if encoded[0] < 1 || encoded[0] > shortVersion {
		return nil, fmt.Errorf("block has format version %d, and this program reads versions 1 to %d", encoded[0], shortVersion)
	}
	in := field.NewReader(encoded[1:end])
	b := &Block{short: IsShort(encoded)}
	b.Room, b.Extents = readHeader(&in, nil)
	b.Room = strings.Clone(b.Room)
	for i := range b.Extents {
		b.Extents[i].Replica = strings.Clone(b.Extents[i].Replica)
	}
	b.header = encoded[1 : end-len(in.Rest())]
	b.checkpoints = readSection(&in)
	b.records = in.Rest()
	if in.Failed() {
		return nil, fmt.Errorf("%w: malformed header", ErrDamaged)
	}
	return b, nil
}

// Decode is Open and then Spans.
func Decode(encoded []byte) ([]history.Span, error) {
	b, err := Open(encoded)
	if err != nil {
		return nil, err
	}
	return b.Spans()
}

// Spans decodes the block. The records share memory, and must not be changed.
func (b *Block) Spans() ([]history.Span, error) { return b.SpansIn(nil) }

// SpansIn is Spans, with records that are valid until the memory, if any, is Reset.
func (b *Block) SpansIn(m *Memory) ([]history.Span, error) {
	if b.short {
		return nil, ErrShort
	}
	if m == nil {
		m = new(Memory)
	}
	checkpoints, err := b.readCheckpoints()
	if err != nil {
		return nil, err
	}
	spans := make([]history.Span, len(b.Extents))
	for i, e := range b.Extents {
		spans[i] = history.Span{Replica: e.Replica, Epoch: e.Epoch, Gap: e.Gap, Prev: e.Prev, Chain: e.Chain, Checkpoints: checkpoints[i], Move: e.Move}
	}
	if !readRecords(b.records, b.Extents, spans, m) {
		return nil, fmt.Errorf("%w: malformed records", ErrDamaged)
	}
	return spans, nil
}

// Checkpoint returns the last checkpoint at or before pos in the first of the
// chosen spans that has one, or the zero Checkpoint. It decodes no record.
func (b *Block) Checkpoint(pos history.Pos, chosen func(*Extent) bool) (history.Checkpoint, error) {
	for i := range b.Extents {
		e := &b.Extents[i]
		if after, _ := slices.BinarySearch(e.Checkpoints, min(pos, e.Last)+1); after > 0 && chosen(e) {
			checkpoints, err := b.readCheckpoints()
			if err != nil {
				return history.Checkpoint{}, err
			}
			return checkpoints[i][after-1], nil
		}
	}
	return history.Checkpoint{}, nil
}

// Verify decodes the block and recomputes its chains, which must pass through
// its checkpoints and end where its header says.
func (b *Block) Verify() error {
	spans, err := b.Spans()
	if err != nil {
		return err
	}
	return VerifySpans(spans)
}

// VerifySpans is Verify for what has been decoded already.
func VerifySpans(spans []history.Span) error {
	var chainer history.Chainer
	for _, span := range spans {
		chain, checkpoints := span.Prev, span.Checkpoints
		for i := range span.Records {
			chain = span.Next(&chainer, chain, &span.Records[i])
			if len(checkpoints) > 0 && checkpoints[0].Pos == span.Records[i].Pos && checkpoints[0].Chain == chain {
				checkpoints = checkpoints[1:]
			}
		}
		if chain != span.Chain || len(checkpoints) > 0 {
			return fmt.Errorf("%w: the chain of replica %q breaks in positions %d-%d", ErrDamaged, span.Replica, span.First(), span.Last())
		}
	}
	return nil
}
