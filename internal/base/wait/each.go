package wait

import "golang.org/x/sync/errgroup"

// Each does something for all items, up to 32 at a time, as for reads that mostly wait. It returns the first error once all are over.
func Each[T any](items []T, do func(T) error) error {
	var group errgroup.Group
	group.SetLimit(32)
	for _, item := range items {
		group.Go(func() error { return do(item) })
	}
	return group.Wait()
}
