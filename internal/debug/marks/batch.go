package marks

import (
	"context"

	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/internal/format/source"
)

// batchEntries is how many small entries one call asks for.
const batchEntries = 128

// getAll reads many small entries, each in just its version.
func getAll[T any](ctx context.Context, b *Book, refs []Ref) ([]T, error) {
	all := make([]T, len(refs))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readsAtOnce)
	for from := 0; from < len(refs); from += batchEntries {
		to := min(from+batchEntries, len(refs))
		group.Go(func() error { return getBatch(ctx, b, refs[from:to], all[from:to]) })
	}
	return all, group.Wait()
}

func getBatch[T any](ctx context.Context, b *Book, refs []Ref, into []T) error {
	atHand := b.atHand(ctx, refs)
	var rest errgroup.Group
	rest.SetLimit(readsAtOnce)
	for i, ref := range refs {
		if i >= len(atHand) || atHand[i].Version != ref.Version || decode(atHand[i].Value, &into[i]) != nil {
			rest.Go(func() error { return b.get(ctx, ref, &into[i], true) })
		}
	}
	return rest.Wait()
}

func (b *Book) atHand(ctx context.Context, refs []Ref) []source.Mark {
	batcher, batches := b.src.(source.MarkBatcher)
	if !batches || len(refs) == 1 {
		return nil
	}
	keys := make([]string, len(refs))
	for i, ref := range refs {
		keys[i] = ref.Key
	}
	return batcher.MarksAtHand(ctx, b.room, keys)
}
