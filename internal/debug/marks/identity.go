package marks

import (
	"crypto/rand"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/reducer"
	"example.com/splitpoint/reducer/kv"
)

// Identity is the same for two reducers only if one may rely on the other's marks.
// A name alone won't do: nobody remembers to change it with the code.
func Identity(r reducer.Reducer) string {
	switch r := r.(type) {
	case kv.Reducer: // by type, since one that embeds it would inherit a Version
		return r.Name()
	case reducer.ByBuild:
		id := Identity(r.Default)
		for _, build := range slices.Sorted(maps.Keys(r.Builds)) {
			id += fmt.Sprintf(", %q for %q", Identity(r.Builds[build]), build)
		}
		return id
	case reducer.Versioned:
		return fmt.Sprintf("%q version %q", r.Name(), r.Version())
	default:
		return fmt.Sprintf("%q in program %s", r.Name(), program())
	}
}

// program digests the running executable. Its build info wouldn't show
// uncommitted edits. One that can't be read is like no other.
var program = sync.OnceValue(func() string {
	path := "/proc/self/exe" // stays the same file through an upgrade
	if _, err := os.Stat(path); err != nil {
		path, _ = os.Executable()
	}
	file, err := os.Open(path)
	if err != nil {
		return rand.Text()
	}
	defer file.Close()
	digest := xxh3.New()
	if _, err := io.Copy(digest, file); err != nil {
		return rand.Text()
	}
	return fmt.Sprintf("%x", digest.Sum128().Bytes())
})
