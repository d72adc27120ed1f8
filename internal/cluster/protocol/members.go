package protocol

import (
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"
)

// Members names a room's replicas. Each replica of a crowded room declares the same long list, so
// equal ones are decoded into one slice, which nobody may change.
type Members []string

// FewMembersBytes is a list that any room takes, so that one at its limit can go on with few replicas.
const FewMembersBytes = 1 << 10

const longList, rememberedLists = 1 << 10, 16

var decodedLists, _ = lru.New[string, Members](rememberedLists) // fails only for a size below one

// UnmarshalCBOR implements cbor.Unmarshaler.
func (m *Members) UnmarshalCBOR(encoded []byte) error {
	if len(encoded) < longList {
		return decoder.Unmarshal(encoded, (*[]string)(m))
	}
	key := string(encoded)
	list, known := decodedLists.Get(key)
	if !known {
		if err := decoder.Unmarshal(encoded, (*[]string)(&list)); err != nil {
			return err
		}
		list = list[:len(list):len(list)]
		decodedLists.Add(key, list)
	}
	*m = list
	return nil
}

// Bytes is about what the list takes in a message.
func (m Members) Bytes() (bytes int) {
	for _, name := range m {
		bytes += 2 + len(name)
	}
	return bytes
}

// Without returns the names that another list lacks. Recorders sort their lists, and that one must be sorted.
func (m Members) Without(other Members) (lacked Members) {
	if slices.Equal(m, other) { // as a rule
		return nil
	}
	for _, name := range m {
		if _, found := slices.BinarySearch(other, name); !found {
			lacked = append(lacked, name)
		}
	}
	return lacked
}
