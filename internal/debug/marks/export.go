package marks

import (
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/format/source"
)

// Recent is how much of a room's end an export is quick to search. The index and the snapshots of all its past would take half as much again as its blocks.
const Recent = 6 * time.Hour

// oldSnapshotsApart is one in how many of the older snapshots a copy has.
const oldSnapshotsApart = 64

// Copy reads a room's marks, with the book first. Unless recent is zero, it leaves out most of what only makes it quicker to
// search the records that are so much older than the newest. Call it before reading the room's head, or they may rest on records that the copy lacks.
func Copy(ctx context.Context, src source.Source, room string, recent time.Duration) ([]source.Mark, error) {
	book, err := Load(ctx, src, room, nil)
	if err != nil || book.Head == nil {
		return nil, err
	}
	head := book.loaded.Mark
	if recent > 0 && book.keepRecent(recent) {
		if head.Value, err = encode(book); err != nil {
			return nil, err
		}
	}
	refs := book.refs()
	copied := append(make([]source.Mark, 0, 1+len(refs)), head)[:1+len(refs)]
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readsAtOnce)
	for i, ref := range refs {
		group.Go(func() (err error) {
			copied[1+i], err = src.Mark(ctx, room, ref.Key, ref.Version)
			return err
		})
	}
	return copied, group.Wait()
}

// keepRecent reports whether it has taken anything out of the book's directory.
func (b *Book) keepRecent(recent time.Duration) bool {
	var old history.Pos // about the room's events until then
	for _, index := range b.Indexes {
		old = max(old, index.KeepRecent(recent))
	}
	var shelf []Run
	passed := 0
	for _, run := range b.Shelf {
		for ; run.From <= run.To && run.From*b.Stride < uint64(old); run.From, passed = run.From+1, passed+1 {
			if passed%oldSnapshotsApart == 0 {
				shelf = append(shelf, Run{From: run.From, To: run.From, Version: run.Version})
			}
		}
		if run.From <= run.To {
			shelf = append(shelf, run)
		}
	}
	b.Shelf = shelf
	return old > 0
}

// refs lists the entries that a book names.
func (b *Book) refs() (refs []Ref) {
	if b.Table.Base.Key != "" {
		refs = append(refs, b.Table.Base)
	}
	for _, page := range b.Head.Pages {
		refs = append(refs, page.ref())
	}
	for _, replica := range slices.Sorted(maps.Keys(b.Preludes)) {
		for _, list := range b.Preludes[replica].lists() {
			refs = append(refs, list.refs()...)
		}
	}
	for _, run := range b.Shelf {
		for number := run.From; number <= run.To; number++ {
			refs = append(refs, Ref{snapshotKey(number), run.Version})
		}
	}
	return append(refs, b.indexRefs()...)
}
