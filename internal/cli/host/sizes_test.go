package host

import (
	"fmt"
	"math"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
)

func TestProcessesAimBelowTheMemoryThatTheyMayUse(t *testing.T) {
	for name, sizesOf := range map[string]func(int64) sizes{"a node": nodeSizes, "a sweeper": sweeperSizes} {
		for allowed := int64(256 * mib); allowed <= 1<<40; allowed += allowed / 3 {
			s := sizesOf(allowed)
			what := fmt.Sprintf("%s with %d MiB, %+v", name, allowed/mib, s)
			Equal(t, what+": its state fits its heap", s.state < s.mostHeap-s.floor, true)
			Equal(t, what+": the collector aims below its limit", s.usualHeap < s.mostHeap, true)
			Equal(t, what+": an eighth is left", s.mostHeap-s.floor <= allowed*7/8, true)
			Equal(t, what+": with no limit on data", s.within(math.MaxInt64), s)
			limited := s.within(allowed)
			Equal(t, what+": what it maps ahead under such a limit", limited.hugePages+limited.floor, int64(0))
			Equal(t, what+": and its heap", limited.mostHeap, s.mostHeap-s.floor)
		}
	}
	Equal(t, "the store of a node with 2 GiB", nodeSizes(2048*mib).state, int64(1024*mib))
}
