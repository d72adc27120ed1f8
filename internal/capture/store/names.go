package store

import (
	"strings"
	"sync/atomic"

	"github.com/zeebo/xxh3"
)

// recentNames is a cache of fixed size, by their hashes.
var recentNames [1 << 13]atomic.Pointer[string]

// sharedName returns a replica's name in memory that lasts. A server's logs mostly have one name, and
// a copy for each would cost a cache miss whenever it is compared, and in every collection.
func sharedName(name string) string {
	slot := &recentNames[xxh3.HashString(name)%uint64(len(recentNames))]
	if known := slot.Load(); known != nil && *known == name {
		return *known
	}
	own := strings.Clone(name)
	slot.Store(&own)
	return own
}
