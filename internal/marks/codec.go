package marks

import (
	"errors"
	"sync"

	"github.com/fxamacker/cbor/v2"
	"github.com/klauspost/compress/zstd"
)

// formatVersion also covers the rules of the examination: marks made under
// other rules are recomputed, not migrated.
const formatVersion = 1

type codec struct {
	packer   *zstd.Encoder
	unpacker *zstd.Decoder
	reader   cbor.DecMode
}

var sharedCodec = sync.OnceValues(func() (codec, error) {
	packer, packErr := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(4))
	unpacker, unpackErr := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(1<<30))
	reader, readErr := cbor.DecOptions{MaxArrayElements: 1 << 24, UTF8: cbor.UTF8DecodeInvalid}.DecMode()
	return codec{packer, unpacker, reader}, errors.Join(packErr, unpackErr, readErr)
})

func encode(value any) ([]byte, error) {
	c, err := sharedCodec()
	if err != nil {
		return nil, err
	}
	plain, err := cbor.Marshal(value)
	return c.packer.EncodeAll(plain, []byte{formatVersion}), err
}

func decode(stored []byte, into any) error {
	c, err := sharedCodec()
	if err != nil {
		return err
	}
	if len(stored) == 0 || stored[0] != formatVersion {
		return errors.New("missing, or in another format")
	}
	plain, err := c.unpacker.DecodeAll(stored[1:], nil)
	if err != nil {
		return err
	}
	return c.reader.Unmarshal(plain, into)
}
