package marks

import (
	"errors"

	"github.com/fxamacker/cbor/v2"

	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/format/squeeze"
)

// formatVersion also covers the rules of the pass and the judge: marks made under
// other rules are recomputed, not migrated.
const formatVersion = 15

// Version is that of the marks which this program reads and writes.
const Version = formatVersion

const maxBytes = 1 << 30 // of a mark, once expanded

// These options are valid.
var decoder, _ = cbor.DecOptions{MaxArrayElements: 1 << 26, MaxMapPairs: 1 << 26, UTF8: cbor.UTF8DecodeInvalid}.DecMode()

func encode(value any) ([]byte, error) {
	plain, err := cbor.Marshal(value)
	return squeeze.Append([]byte{formatVersion}, plain), err
}

func decode(stored []byte, into any) error {
	if len(stored) == 0 || stored[0]&^source.Lasting != formatVersion {
		return errors.New("missing, or in another format")
	}
	return expand(stored[1:], into)
}

func expand(squeezed []byte, into any) error {
	plain, err := squeeze.Expand(nil, squeezed, maxBytes)
	if err != nil {
		return err
	}
	return decoder.Unmarshal(plain, into)
}
