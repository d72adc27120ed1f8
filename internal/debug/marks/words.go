package marks

import (
	"encoding/binary"
	"errors"
)

// words is a list of hashes. It is stored as one string of bytes, since CBOR takes many times as long over an array.
type words []uint64

func (w words) MarshalBinary() ([]byte, error) {
	return binary.Append(nil, binary.LittleEndian, []uint64(w))
}

func (w *words) UnmarshalBinary(stored []byte) error {
	if len(stored)%8 != 0 {
		return errors.New("a list of hashes ends inside one")
	}
	*w = make(words, len(stored)/8)
	_, err := binary.Decode(stored, binary.LittleEndian, []uint64(*w))
	return err
}
