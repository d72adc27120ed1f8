package block

import (
	"bytes"
	"errors"
	"sync"

	"github.com/klauspost/compress/huff0"
	"github.com/klauspost/compress/zstd"

	"example.com/splitpoint/internal/field"
)

// A section is bytes, compressed in whichever way is worth its set-up cost:
//
//	length<<2 | method   a varint
//	plain length         a varint, for Huffman only
//	data                 length bytes
type section struct {
	method    uint64
	plainSize uint64
	data      []byte
}

const (
	asIs = iota
	byHuffman
	byZstd
)

// The least plain bytes that repay a method's tables, in size and in time.
var (
	huffmanFromBytes = 128
	zstdFromBytes    = 4096
)

// compressor is scratch space for one goroutine.
type compressor struct {
	huffman huff0.Scratch
	zstd    *zstd.Encoder
	out     []byte
}

var (
	compressors  = sync.Pool{New: func() any { return new(compressor) }}
	decompressor = sync.OnceValue(func() *zstd.Decoder {
		z, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(2*MaxContentBytes)) // fails only on wrong options
		return z
	})
	huffmanTables = sync.Pool{New: func() any { return new(huff0.Scratch) }}
)

// appendSection appends plain as a section. Repeats says that it may repeat
// strings, and isn't only skewed in its bytes.
func appendSection(b, plain []byte, repeats bool) []byte {
	if len(plain) >= huffmanFromBytes {
		c := compressors.Get().(*compressor)
		defer compressors.Put(c)
		method, data := c.compress(plain, repeats)
		if method == byHuffman {
			return append(field.Uints(b, uint64(len(data))<<2|method, uint64(len(plain))), data...)
		}
		if method == byZstd && len(data) < len(plain) {
			return append(field.Uints(b, uint64(len(data))<<2|method), data...)
		}
	}
	return append(field.Uints(b, uint64(len(plain))<<2|asIs), plain...)
}

func (c *compressor) compress(plain []byte, repeats bool) (method uint64, data []byte) {
	if len(plain) <= huff0.BlockSizeMax && (!repeats || len(plain) < zstdFromBytes) {
		c.huffman.Reuse = huff0.ReusePolicyNone
		data, _, err := huff0.Compress1X(plain, &c.huffman)
		if err == nil {
			return byHuffman, data
		}
		if !errors.Is(err, huff0.ErrUseRLE) {
			return asIs, nil
		}
	}
	if c.zstd == nil {
		c.zstd, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
			zstd.WithEncoderCRC(false), zstd.WithAllLitEntropyCompression(true), zstd.WithLowerEncoderMem(true)) // fails only on wrong options
	}
	c.out = c.zstd.EncodeAll(plain, c.out[:0])
	return byZstd, c.out
}

func readSection(in *field.Reader) section {
	head := in.Uint()
	s := section{method: head & 3}
	if s.method == byHuffman {
		s.plainSize = in.Uint()
	}
	s.data = in.Take(int(head >> 2))
	return s
}

// expand returns a reader of the plain bytes, which don't alias the section.
func (s section) expand() field.Reader {
	plain, err := s.plain()
	in := field.NewReader(plain)
	if err != nil {
		in.Fail()
	}
	return in
}

func (s section) plain() ([]byte, error) {
	switch {
	case s.method == asIs:
		return bytes.Clone(s.data), nil
	case s.method == byZstd:
		return decompressor().DecodeAll(s.data, nil)
	case s.method == byHuffman && s.plainSize <= huff0.BlockSizeMax:
		scratch := huffmanTables.Get().(*huff0.Scratch)
		defer huffmanTables.Put(scratch)
		table, data, err := huff0.ReadTable(s.data, scratch)
		if err != nil {
			return nil, err
		}
		return table.Decoder().Decompress1X(make([]byte, 0, s.plainSize), data)
	default:
		return nil, ErrDamaged
	}
}
