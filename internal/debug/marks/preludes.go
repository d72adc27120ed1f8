package marks

import (
	"context"
	"fmt"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
)

// preludeStride is the fewest records between two stored versions of a prelude.
const preludeStride = 1 << 12

// PreludeRef names the stored prelude of a log.
type PreludeRef struct {
	Version uint64
	Due     history.Pos // the position from which a newer one is worth its size; zero once it has ended
}

// storedPrelude has an anchor of its own, since it may be newer than the book that a query has read.
type storedPrelude struct {
	Prelude timeline.Prelude
	Anchor  Anchor
}

func preludeKey(replica string) string { return fmt.Sprintf("k/%x", xxh3.HashString(replica)) }

// Prelude returns a log's stored prelude. If that is lost, or is another log's, it returns one that has read nothing.
func (b *Book) Prelude(ctx context.Context, l *timeline.Log) *timeline.Prelude {
	ref, named := b.Preludes[l.Replica]
	var stored storedPrelude
	if !named || b.get(ctx, Ref{preludeKey(l.Replica), ref.Version}, &stored, false) != nil || !stored.Anchor.fits(l) {
		return new(timeline.Prelude)
	}
	return &stored.Prelude
}

// PreludeDue returns the position from which a log's prelude should be stored again, or zero for never.
func (b *Book) PreludeDue(replica string) history.Pos {
	if ref, named := b.Preludes[replica]; named {
		return ref.Due
	}
	return preludeStride
}

// PutPrelude stores a log's prelude with the next Save.
func (b *Book) PutPrelude(l *timeline.Log, p *timeline.Prelude) error {
	chain, err := l.ChainAt(p.Through)
	if err != nil {
		return err
	}
	ref := PreludeRef{Version: b.next()}
	if !p.Ended {
		ref.Due = p.Through + history.Pos(max(preludeStride, len(p.Firsts)))
	}
	if b.Preludes == nil {
		b.Preludes = map[string]PreludeRef{}
	}
	b.Preludes[l.Replica] = ref
	return b.put(preludeKey(l.Replica), storedPrelude{*p, Anchor{Pos: p.Through, Chain: chain, Epoch: l.Epoch}})
}

// KeepPreludes deletes the preludes of all but some replicas.
func (b *Book) KeepPreludes(kept map[string]history.Pos) {
	for replica := range b.Preludes {
		if _, keeps := kept[replica]; !keeps {
			_ = b.put(preludeKey(replica), nil) // a deletion can't fail
			delete(b.Preludes, replica)
		}
	}
}
