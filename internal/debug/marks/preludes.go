package marks

import (
	"context"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/timeline"
)

const (
	preludeKeys   = "k/"    // begins the keys of their entries, which hold only hashes
	preludeStride = 1 << 11 // the fewest records between two stored versions of a prelude
)

// StoredPrelude is a timeline.Prelude, whose finds and keys are entries of their own.
type StoredPrelude struct {
	Through history.Pos
	Tie     timeline.Tie // at Through
	Ended   bool
	Finds   List
	Keys    []List // the oldest first
	Retired []List // those last merged, which a query with the previous book may still read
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
		p.Unheard = func(keys []uint64) ([]uint64, error) { return b.unlisted(ctx, stored.Keys, keys) }
	}
	return p
}

// PreludeOf returns a log's prelude as far as it has been read: at first, the stored one.
func (b *Book) PreludeOf(ctx context.Context, l *timeline.Log) *timeline.Prelude {
	if l.Prelude == nil {
		l.Prelude = b.Prelude(ctx, l.Replica)
	}
	return l.Prelude
}

// PreludesBulk returns what some roots' preludes would read on all cores, through a position of each log.
func (b *Book) PreludesBulk(ctx context.Context, roots []*lineage.Life, through func(*timeline.Log) history.Pos) (bulk []timeline.Skimmed) {
	for _, root := range roots {
		bulk = append(bulk, b.PreludeOf(ctx, root.Log).Bulk(root.Log, min(root.End, through(root.Log)))...)
	}
	return bulk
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
func (b *Book) PutPrelude(ctx context.Context, replica string, p *timeline.Prelude, tie timeline.Tie) error {
	name, old := fmt.Sprintf("%s%x", preludeKeys, xxh3.HashString(replica)), b.Preludes[replica]
	stored := StoredPrelude{Through: p.Through, Tie: tie, Ended: p.Ended, Keys: slices.Clone(old.Keys)}
	if p.Unheard == nil || p.Ended { // it was read anew, or needs no keys
		stored.Keys, stored.Retired = nil, old.Keys
	}
	if !p.Ended {
		if err := b.addKeys(ctx, &stored, fmt.Sprint(name, "/", p.Through), p.Given()); err != nil {
			return err
		}
	}
	b.drop(old.Retired)
	stored.Finds = List{Ref: Ref{name, b.next()}, Len: len(p.Finds)}
	b.Preludes[replica] = stored
	if len(p.Finds) == 0 {
		return nil
	}
	return b.put(name, p.Finds)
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
		for _, ref := range list.refs() {
			_ = b.put(ref.Key, nil) // a deletion can't fail
		}
		delete(b.keys, list.Ref)
	}
}
