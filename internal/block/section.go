package block

import (
	"encoding/binary"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// section is compressed bytes.
type section []byte

var (
	compressor = sync.OnceValue(func() *zstd.Encoder {
		z, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false))
		return z
	})
	decompressor = sync.OnceValue(func() *zstd.Decoder {
		z, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(2*MaxContentBytes))
		return z
	})
)

func appendSection(b, plain []byte) []byte {
	if len(plain) == 0 {
		return binary.AppendUvarint(b, 0)
	}
	return appendText(b, compressor().EncodeAll(plain, nil))
}

func readSection(in *column) section { return in.text() }

func (s section) expand() column {
	plain, err := decompressor().DecodeAll(s, nil)
	return column{rest: plain, failed: err != nil}
}
