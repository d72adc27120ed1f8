package block

import (
	"errors"
	"slices"
	"sync"

	"github.com/klauspost/compress/huff0"

	"example.com/splitpoint/internal/format/field"
	"example.com/splitpoint/internal/format/squeeze"
)

// A section is bytes, compressed in whichever way is worth its set-up:
//
//	length<<2 | method   a varint
//	plain length         a varint, for the two Huffman codes only
//	data                 length bytes
type section struct {
	method    method
	plainSize uint64
	data      []byte
}

type method uint8

const (
	asIs      method = iota
	byOwnCode        // a huff0 table, and one stream
	byTextCode
	byZstd
)

// The sizes from which a method repays its set-up, in bytes and in time.
const (
	textCodeFromBytes = 16
	ownCodeFromBytes  = 512
	zstdFromBytes     = 2048
	// On short strings zstd takes three times as long as a Huffman code, and needs many to save a tenth.
	zstdFromPhraseBytes = 16 << 10
	longTextBytes       = 512
)

// contents says what a section holds.
type contents uint8

const (
	numbers contents = iota // varints, or other bytes with no repeats to find
	phrases                 // strings of less than longTextBytes each
	anyText
)

// textCode is a huff0 table for English words among JSON's digits and
// punctuation. Short text can't pay for a table of its own. It is part of the
// format, and can never change.
const textCode = "\x48\x10\x90\x55\xd8\x04\x00\x0c\x00\x0c\x00\x0c\x00\x0c\x00\x0c\x00\x0c\x00\x0c\x40\xaa\xf4\xe9\xa9\xc9\x94\xf2" +
	"\x93\x4c\x22\xff\xcf\x24\xe2\xbb\x9b\x67\xdc\xb7\x6d\x03\x72\x83\x09\x99\x1b\xbe\xd1\xe4\x3e\x26\x45\x76\x77\x77" +
	"\xb7\xeb\xbb\x77\xc4\x3f\xe6\x0b\x48\x06\x90\xd8\xb6\x6d\xdb\x6c\x0b"

var (
	textTable = sync.OnceValue(func() *huff0.Scratch {
		table, _, err := huff0.ReadTable([]byte(textCode), nil)
		if err != nil {
			panic(err)
		}
		return table
	})
	huffmanTables = sync.Pool{New: func() any { return new(huff0.Scratch) }}
)

// compressor writes sections, on one goroutine.
type compressor struct {
	own, text *huff0.Scratch
	out       []byte
}

func (c *compressor) appendSection(b, plain []byte, kind contents) []byte {
	method, data := c.compress(plain, kind)
	if len(data) >= len(plain) {
		method, data = asIs, plain
	}
	b = field.Uints(b, uint64(len(data))<<2|uint64(method))
	if method == byOwnCode || method == byTextCode {
		b = field.Uints(b, uint64(len(plain)))
	}
	return append(b, data...)
}

func (c *compressor) compress(plain []byte, kind contents) (method, []byte) {
	if c.own == nil {
		c.own, c.text = &huff0.Scratch{Reuse: huff0.ReusePolicyNone}, &huff0.Scratch{Reuse: huff0.ReusePolicyMust}
		c.text.TransferCTable(textTable())
	}
	if len(plain) > huff0.BlockSizeMax || kind == anyText && len(plain) >= zstdFromBytes || kind == phrases && len(plain) >= zstdFromPhraseBytes {
		return byZstd, c.byZstd(plain)
	}
	if kind != numbers && len(plain) >= textCodeFromBytes {
		if data, _, err := huff0.Compress1X(plain, c.text); err == nil {
			return byTextCode, data
		}
	}
	if len(plain) >= ownCodeFromBytes {
		data, _, err := huff0.Compress1X(plain, c.own)
		if err == nil {
			return byOwnCode, data
		}
		if errors.Is(err, huff0.ErrUseRLE) {
			return byZstd, c.byZstd(plain)
		}
	}
	return asIs, plain
}

func (c *compressor) byZstd(plain []byte) []byte {
	c.out = squeeze.AppendBare(c.out[:0], plain)
	return c.out
}

func readSection(in *field.Reader) section {
	head := in.Uint()
	s := section{method: method(head & 3)}
	if s.method == byOwnCode || s.method == byTextCode {
		s.plainSize = in.Uint()
	}
	s.data = in.Take(int(head >> 2))
	return s
}

// expand returns the plain bytes, in buffer if that has room.
func (s section) expand(buffer []byte) ([]byte, error) {
	switch {
	case s.method == asIs:
		return append(buffer[:0], s.data...), nil
	case s.method == byZstd:
		return squeeze.Expand(buffer, s.data, 2*MaxContentBytes)
	case s.plainSize > huff0.BlockSizeMax:
		return nil, ErrDamaged
	}
	table, data := textTable(), s.data
	if s.method == byOwnCode {
		scratch := huffmanTables.Get().(*huff0.Scratch)
		defer huffmanTables.Put(scratch)
		var err error
		if table, data, err = huff0.ReadTable(data, scratch); err != nil {
			return nil, err
		}
	}
	// The capacity tells huff0 the plain size.
	buffer = slices.Grow(buffer[:0], int(s.plainSize))
	plain, err := table.Decoder().Decompress1X(buffer[:0:s.plainSize], data)
	return append(buffer, plain...), err
}
