package marks

import (
	"context"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
)

const (
	preludeKeys   = "k/"    // begins the keys of their entries, which hold only hashes
	preludeStride = 1 << 11 // the fewest records between two stored versions of a prelude
	fullList      = 1 << 17 // keys, from which a list is merged no more
)

// StoredPrelude is a timeline.Prelude, whose finds and keys are entries of their own.
type StoredPrelude struct {
	Through history.Pos
	Ended   bool
	Finds   List
	Keys    []List // the oldest first
	Retired []List // those last merged, which a query with the previous book may still read
}

// List names a stored slice.
type List struct {
	Ref Ref
	Len int
}

func (s StoredPrelude) lists() []List {
	if s.Finds.Len == 0 {
		return s.Keys
	}
	return append(slices.Clip(s.Keys), s.Finds)
}

// Prelude returns a log's stored prelude. If that is lost, it returns one that has read nothing.
func (b *Book) Prelude(ctx context.Context, replica string) *timeline.Prelude {
	stored := b.Preludes[replica]
	p := &timeline.Prelude{Through: stored.Through, Ended: stored.Ended}
	if stored.Finds.Len > 0 {
		if b.get(ctx, stored.Finds.Ref, &p.Finds, false) != nil || len(p.Finds) < stored.Finds.Len {
			return new(timeline.Prelude)
		}
		p.Finds = p.Finds[:stored.Finds.Len] // a newer version only has more
	}
	if len(stored.Keys) > 0 {
		p.Older = func() ([][]uint64, error) { return b.readKeys(ctx, stored.Keys) }
	}
	return p
}

func (b *Book) readKeys(ctx context.Context, lists []List) ([][]uint64, error) {
	keys := make([][]uint64, len(lists))
	var group errgroup.Group
	group.SetLimit(readsAtOnce)
	for i, list := range lists {
		keys[i] = b.keys[list.Ref]
		if keys[i] == nil {
			group.Go(func() error { return b.get(ctx, list.Ref, (*words)(&keys[i]), true) })
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for i, list := range lists {
		b.keys[list.Ref] = keys[i]
	}
	return keys, nil
}

// PreludeDue returns the position from which a log's prelude should be stored again, or zero for never.
func (b *Book) PreludeDue(replica string) history.Pos {
	stored := b.Preludes[replica]
	if stored.Ended {
		return 0
	}
	return stored.Through + history.Pos(max(preludeStride, stored.Finds.Len/16))
}

// PutPrelude stores a settled prelude with the next Save.
func (b *Book) PutPrelude(ctx context.Context, replica string, p *timeline.Prelude) error {
	name, old := fmt.Sprintf("%s%x", preludeKeys, xxh3.HashString(replica)), b.Preludes[replica]
	stored := StoredPrelude{Through: p.Through, Ended: p.Ended, Keys: slices.Clone(old.Keys)}
	if p.Older == nil || p.Ended { // it was read anew, or needs no keys
		stored.Keys, stored.Retired = nil, old.Keys
	}
	if !p.Ended {
		if err := b.addKeys(ctx, &stored, fmt.Sprint(name, "/", p.Through), p.Given()); err != nil {
			return err
		}
	}
	b.drop(old.Retired)
	stored.Finds = List{Ref{name, b.next()}, len(p.Finds)}
	b.Preludes[replica] = stored
	if len(p.Finds) == 0 {
		return nil
	}
	return b.put(name, p.Finds)
}

// addKeys stores those of some keys that are new as a list, merged with the newest lists that aren't much longer.
func (b *Book) addKeys(ctx context.Context, stored *StoredPrelude, name string, keys []uint64) error {
	older, err := b.readKeys(ctx, stored.Keys)
	if err != nil {
		return err
	}
	for _, list := range older {
		keys = without(keys, list)
	}
	if len(keys) == 0 {
		return nil
	}
	for i, list := range slices.Backward(older) {
		if len(list) >= min(2*len(keys), fullList) {
			break
		}
		keys = append(keys, list...)
		stored.Keys, stored.Retired = stored.Keys[:i], append(stored.Retired, stored.Keys[i])
	}
	slices.Sort(keys)
	ref := Ref{name, b.next()}
	stored.Keys, b.keys[ref] = append(stored.Keys, List{ref, len(keys)}), keys
	return b.put(name, words(keys))
}

// without takes one sorted list out of another, in place.
func without(keys, known []uint64) []uint64 {
	kept := keys[:0]
	for _, key := range keys {
		for len(known) > 0 && known[0] < key {
			known = known[1:]
		}
		if len(known) == 0 || known[0] != key {
			kept = append(kept, key)
		}
	}
	return kept
}

// KeepPreludes deletes the preludes of all but some replicas.
func (b *Book) KeepPreludes(kept map[string]history.Pos) {
	for replica, stored := range b.Preludes {
		if _, keeps := kept[replica]; !keeps {
			b.drop(slices.Concat(stored.lists(), stored.Retired))
			delete(b.Preludes, replica)
		}
	}
}

func (b *Book) drop(lists []List) {
	for _, list := range lists {
		_ = b.put(list.Ref.Key, nil) // a deletion can't fail
		delete(b.keys, list.Ref)
	}
}
