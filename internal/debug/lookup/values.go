package lookup

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sort"

	"example.com/splitpoint/history"
)

// Only each key's last value shows a drift that every replica has had alike. Those values are
// kept in sorted lists, a new one for each segment, which are merged as they grow.

const (
	valueBytes = 16
	partValues = 1 << 15 // in one entry
	// listRatio is how much longer a list must be than the next, to be left alone.
	listRatio = 4
)

// value is a key, and the low half of its term in the state hash.
type value struct {
	key  Term
	hash uint64
}

// List has what a range of the log left in each key that it names.
type List struct {
	From, Through history.Pos
	Len           int
	Version       uint64

	loaded []value // in order of key; nil until it has been read
}

func (l *List) ref(part int) Ref {
	return Ref{Key: fmt.Sprintf("v/%d/%d/%d", l.From, l.Through, part), Version: l.Version}
}

func (l *List) refs() (refs []Ref) {
	for part := 0; part*partValues < l.Len; part++ {
		refs = append(refs, l.ref(part))
	}
	return refs
}

func (l *List) load(shelf Shelf) error {
	if l.loaded != nil {
		return nil
	}
	parts, err := getAll(shelf, l.refs(), decodeValues)
	if err == nil {
		l.loaded = slices.Concat(parts...)
	}
	return err
}

func (l *List) store(shelf Shelf) (err error) {
	l.Len = len(l.loaded)
	for part, ref := range l.refs() {
		first := part * partValues
		l.Version, err = shelf.Put(ref.Key, encodeValues(l.loaded[first:min(first+partValues, l.Len)]))
		if err != nil {
			return err
		}
	}
	return nil
}

func (l *List) find(key Term) (hash uint64, found bool) {
	i := sort.Search(len(l.loaded), func(i int) bool { return l.loaded[i].key >= key })
	if i == len(l.loaded) || l.loaded[i].key != key {
		return 0, false
	}
	return l.loaded[i].hash, true
}

// absorb adds the values of the list before this one, where it has no newer.
func (l *List) absorb(previous *List) {
	merged, older := make([]value, 0, len(l.loaded)+len(previous.loaded)), previous.loaded
	for _, newer := range l.loaded {
		for ; len(older) > 0 && older[0].key <= newer.key; older = older[1:] {
			if older[0].key != newer.key {
				merged = append(merged, older[0])
			}
		}
		merged = append(merged, newer)
	}
	l.From, l.loaded = previous.From, append(merged, older...)
}

func encodeValues(values []value) []byte {
	stored := make([]byte, 0, valueBytes*len(values))
	for _, v := range values {
		stored = binary.LittleEndian.AppendUint64(stored, uint64(v.key))
		stored = binary.LittleEndian.AppendUint64(stored, v.hash)
	}
	return stored
}

func decodeValues(stored []byte) ([]value, error) {
	if len(stored)%valueBytes != 0 {
		return nil, errMalformed
	}
	values := make([]value, 0, len(stored)/valueBytes)
	for pair := range slices.Chunk(stored, valueBytes) {
		values = append(values, value{Term(binary.LittleEndian.Uint64(pair)), binary.LittleEndian.Uint64(pair[8:])})
	}
	return values, nil
}
