package prefetch

import (
	"slices"
	"testing"
)

func TestChunksYieldEachItemOnceAndAfterItsFetch(t *testing.T) {
	for size := range 70 {
		list, yielded := make([]int, size), 0
		for chunk := range Chunks(list, func(fetches *int) { *fetches++; Value(fetches) }) {
			if slices.ContainsFunc(chunk, func(fetches int) bool { return fetches != 1 }) || &chunk[0] != &list[yielded] {
				t.Fatalf("of %d items, those from %d were fetched %v times", size, yielded, chunk)
			}
			yielded += len(chunk)
		}
		if Slice(list); yielded != size {
			t.Fatalf("%d of %d items", yielded, size)
		}
	}
}
