package lookup

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"
	"sort"

	"example.com/splitpoint/history"
)

// Only each key's last value shows a drift that every replica has had alike. Those values are
// kept in sorted lists, a new one for each segment, which are merged as they grow.

const (
	valueBytes = 24      // in memory
	partValues = 1 << 11 // in one entry, on average
	// listRatio is how much longer a list must be than the next, to be left alone.
	listRatio = 4
)

// value is a key, the low half of its term in the state hash, and the record that left it so.
type value struct {
	key  Term
	hash uint64
	pos  history.Pos
}

// driftTo is the drift that an event shows by finding another hash.
func (v value) driftTo(found uint64, pos history.Pos) Drift {
	return Drift{Pos: pos, Kind: history.Event, Added: found - v.hash, Key: v.key, Left: v.pos}
}

// values is some of those, in order of key.
type values []value

func (vs values) find(key Term) (_ value, found bool) {
	i := vs.search(key)
	if i == len(vs) || vs[i].key != key {
		return value{key: key}, false
	}
	return vs[i], true
}

// search returns how many keys are less than one. They are hashes, so how far apart two are says about how many lie between.
func (vs values) search(key Term) int {
	rank := func(key Term) int {
		rank, _ := bits.Mul64(uint64(key), uint64(len(vs)))
		return int(rank)
	}
	i := rank(key)
	for range min(3, len(vs)) {
		i = min(max(i+rank(key)-rank(vs[i].key), 0), len(vs)-1)
	}
	for i > 0 && vs[i-1].key >= key {
		i--
	}
	for i < len(vs) && vs[i].key < key {
		i++
	}
	return i
}

// List has what a range of the log left in each key that it names. Its parts take equal ranges of keys, so one key costs one read.
type List struct {
	From, Through history.Pos
	Len           int
	Version       uint64

	loaded values // nil until it has been read
}

func (l *List) parts() int { return (l.Len + partValues - 1) / partValues }

func (l *List) partOf(key Term) int {
	part, _ := bits.Mul64(uint64(key), uint64(l.parts()))
	return int(part)
}

func (l *List) ref(part int) Ref {
	return Ref{Key: fmt.Sprintf("v/%d/%d/%d", l.From, l.Through, part), Version: l.Version}
}

func (l *List) refs() (refs []Ref) {
	for part := range l.parts() {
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
	rest := l.loaded
	for part, ref := range l.refs() {
		n := sort.Search(len(rest), func(i int) bool { return l.partOf(rest[i].key) > part })
		l.Version, err = shelf.Put(ref.Key, rest[:n].encode())
		if err != nil {
			return err
		}
		rest = rest[n:]
	}
	return nil
}

// absorb adds the values of the list before this one, where it has no newer.
func (l *List) absorb(previous *List) {
	merged, older := make(values, 0, len(l.loaded)+len(previous.loaded)), previous.loaded
	for _, newer := range l.loaded {
		for ; len(older) > 0 && older[0].key <= newer.key; older = older[1:] {
			if older[0].key != newer.key {
				merged = append(merged, older[0])
			}
		}
		merged = append(merged, newer)
	}
	l.From, l.loaded = previous.From, append(merged, older...)
	l.Len = len(l.loaded)
}

func (vs values) encode() []byte {
	stored := make([]byte, 0, valueBytes*len(vs))
	for _, v := range vs {
		stored = binary.LittleEndian.AppendUint64(stored, uint64(v.key))
		stored = binary.LittleEndian.AppendUint64(stored, v.hash)
		stored = binary.AppendUvarint(stored, uint64(v.pos))
	}
	return stored
}

func decodeValues(stored []byte) (values, error) {
	const fixed = 16
	vs := make(values, 0, len(stored)/(fixed+1))
	for len(stored) > 0 {
		pos, n := binary.Uvarint(stored[min(fixed, len(stored)):])
		if n <= 0 {
			return nil, errMalformed
		}
		vs = append(vs, value{Term(binary.LittleEndian.Uint64(stored)), binary.LittleEndian.Uint64(stored[8:]), history.Pos(pos)})
		stored = stored[fixed+n:]
	}
	return vs, nil
}
