package cluster_test

import (
	"fmt"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
)

func TestTombstonesAreASetWithALimit(t *testing.T) {
	var erased cluster.Tombstones
	for i := range cluster.MaxErased {
		erased = Must(erased.With(fmt.Sprint(2 * i)))
	}
	for i := range 2 * cluster.MaxErased {
		Equal(t, "erased", erased.Has(fmt.Sprint(i)), i%2 == 0)
	}
	Equal(t, "after a repeat", Must(erased.With("0")).Len(), cluster.MaxErased)
	if _, err := erased.With("one more"); err == nil {
		t.Error("it took a room past the limit")
	}
}
