package marks

import (
	"context"
	"fmt"
	"math/bits"
	"slices"
	"sort"
)

// The keys that a prelude has given are kept as sorted lists of hashes, which are merged as they grow. A query asks about
// the thousand or so that a live log's newest records find. So a long list is stored in small parts, by equal ranges of hashes.

const (
	longestWhole = 1 << 13 // keys of a list that is stored as one entry
	partKeys     = 1 << 7  // in a part of a longer one, on average
	// listRatio is how much longer a list must be than the next, to be left alone.
	listRatio = 4
)

// List names a stored slice.
type List struct {
	Ref   Ref
	Len   int
	Parts int `cbor:",omitempty"` // zero if it is stored whole
}

func (l List) entries() int { return max(l.Parts, 1) }

func (l List) partOf(key uint64) int {
	part, _ := bits.Mul64(key, uint64(l.entries()))
	return int(part)
}

func (l List) ref(part int) Ref {
	if l.Parts == 0 {
		return l.Ref
	}
	return Ref{fmt.Sprint(l.Ref.Key, "/", part), l.Ref.Version}
}

func (l List) refs() (refs []Ref) {
	for part := range l.entries() {
		refs = append(refs, l.ref(part))
	}
	return refs
}

// refsOf returns the entries that would hold some sorted keys.
func (l List) refsOf(keys []uint64) (refs []Ref) {
	for i, key := range keys {
		if i == 0 || l.partOf(key) != l.partOf(keys[i-1]) {
			refs = append(refs, l.ref(l.partOf(key)))
		}
	}
	return refs
}

// lacksParts reports whether a list is too long to be stored whole, and yet is.
func (l List) lacksParts() bool { return l.Len > longestWhole && l.Parts == 0 }

// unlisted returns those of some sorted keys that no list has. The oldest has most, so the others are asked only about the rest.
func (b *Book) unlisted(ctx context.Context, lists []List, keys []uint64) ([]uint64, error) {
	keys, err := b.strikeOut(ctx, lists[:1], slices.Clone(keys))
	if err != nil {
		return nil, err
	}
	return b.strikeOut(ctx, lists[1:], keys)
}

// strikeOut takes what some lists have out of some sorted keys, in place.
func (b *Book) strikeOut(ctx context.Context, lists []List, keys []uint64) ([]uint64, error) {
	var refs []Ref
	for _, list := range lists {
		if known := b.keys[list.Ref]; known != nil {
			keys = without(keys, known)
		} else {
			refs = append(refs, list.refsOf(keys)...)
		}
	}
	parts, err := getAll[words](ctx, b, refs)
	return without(keys, parts...), err
}

// without takes some sorted lists out of another, in place.
func without(keys []uint64, lists ...words) []uint64 {
	listed := make([]bool, len(keys))
	for _, list := range lists {
		if len(list) == 0 {
			continue
		}
		first, _ := slices.BinarySearch(keys, list[0])
		for i := first; i < len(keys) && keys[i] <= list[len(list)-1]; i++ {
			_, found := slices.BinarySearch(list, keys[i])
			listed[i] = listed[i] || found
		}
	}
	kept := keys[:0]
	for i, key := range keys {
		if !listed[i] {
			kept = append(kept, key)
		}
	}
	return kept
}

// loadKeys returns some lists whole, and keeps them for the sweeper's next visit.
func (b *Book) loadKeys(ctx context.Context, lists []List) ([]words, error) {
	keys := make([]words, len(lists))
	for i, list := range lists {
		if b.keys[list.Ref] == nil {
			parts, err := getAll[words](ctx, b, list.refs())
			if err != nil {
				return nil, err
			}
			b.keys[list.Ref] = slices.Concat(parts...)
		}
		keys[i] = b.keys[list.Ref]
	}
	return keys, nil
}

// addKeys stores those of some keys that are new as a list, merged with the newest lists that aren't much longer, and any that lack parts.
func (b *Book) addKeys(ctx context.Context, stored *StoredPrelude, name string, keys []uint64) error {
	older, err := b.loadKeys(ctx, stored.Keys)
	if err != nil {
		return err
	}
	keys = without(keys, older...)
	for i, list := range slices.Backward(older) {
		if len(list) >= listRatio*len(keys) && !slices.ContainsFunc(stored.Keys, List.lacksParts) {
			break
		}
		keys = append(keys, list...)
		stored.Keys, stored.Retired = stored.Keys[:i], append(stored.Retired, stored.Keys[i])
	}
	if len(keys) == 0 {
		return nil
	}
	slices.Sort(keys)
	list, err := b.putKeys(name, keys)
	stored.Keys = append(stored.Keys, list)
	return err
}

func (b *Book) putKeys(name string, keys []uint64) (List, error) {
	list := List{Ref: Ref{name, b.next()}, Len: len(keys)}
	if list.lacksParts() {
		list.Parts = list.Len / partKeys
	}
	b.keys[list.Ref] = keys
	for part, ref := range list.refs() {
		n := sort.Search(len(keys), func(i int) bool { return list.partOf(keys[i]) > part })
		if err := b.put(ref.Key, words(keys[:n])); err != nil {
			return list, err
		}
		keys = keys[n:]
	}
	return list, nil
}
