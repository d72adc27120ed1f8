package marks

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lookup"
)

const indexKeys = "x/" // begins the keys of the indexes' entries, which hold only hashes

// indexShelf keeps one log's index among a book's entries.
type indexShelf struct {
	ctx    context.Context
	book   *Book
	prefix string
}

func indexPrefix(replica string) string {
	return fmt.Sprintf("%s%x/", indexKeys, xxh3.HashString(replica))
}

// IndexShelf returns that of a log's index. What is put there is stored with the next Save.
func (b *Book) IndexShelf(ctx context.Context, replica string) lookup.Shelf {
	return indexShelf{ctx, b, indexPrefix(replica)}
}

func (s indexShelf) Get(ref lookup.Ref) (value []byte, _ error) {
	err := s.book.get(s.ctx, Ref{s.prefix + ref.Key, ref.Version}, &value, true)
	return value, err
}

func (s indexShelf) Put(key string, value []byte) (uint64, error) {
	return s.book.next(), s.book.put(s.prefix+key, value)
}

func (s indexShelf) Delete(key string) {
	_ = s.book.put(s.prefix+key, nil) // a deletion can't fail
}

// ExpireIndex deletes, with the next Save, what a log's index has only for the records through a position.
func (b *Book) ExpireIndex(replica string, expired history.Pos) {
	switch index := b.Indexes[replica]; {
	case index == nil:
	case index.Through <= expired:
		b.DropIndex(replica)
	default:
		index.Expire(expired, b.IndexShelf(context.Background(), replica)) // which reads nothing
	}
}

// DropIndex deletes a log's index with the next Save.
func (b *Book) DropIndex(replica string) {
	b.Indexes[replica].Delete(b.IndexShelf(context.Background(), replica)) // which reads nothing
	delete(b.Indexes, replica)
}

func (b *Book) indexRefs() (refs []Ref) {
	for _, replica := range slices.Sorted(maps.Keys(b.Indexes)) {
		for _, ref := range b.Indexes[replica].Refs() {
			refs = append(refs, Ref{indexPrefix(replica) + ref.Key, ref.Version})
		}
	}
	return refs
}
