package process

import (
	"crypto/rand"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/zeebo/xxh3"
)

// Version implements reducer.Versioned.
func (r *Reducer) Version() string { return r.version }

// versionOf can't tell what code a command loads. So unless it is given a
// version, no two runs count as the same. With one, it adds a digest of the files
// that the command names, which catches the likeliest edit that forgets to change it.
func versionOf(options Options) string {
	if options.Version == "" {
		return "unknown " + rand.Text()
	}
	digest := xxh3.New()
	for word := range strings.FieldsFuncSeq(options.Command, func(c rune) bool { return strings.ContainsRune(" \t\n'\";&|<>()=", c) }) {
		if info, err := os.Stat(word); err != nil || !info.Mode().IsRegular() {
			continue
		}
		if file, err := os.Open(word); err == nil {
			_, _ = io.Copy(digest, file) // a short read gives another digest, which is safe
			file.Close()
		}
	}
	return fmt.Sprintf("%s %x", options.Version, digest.Sum64())
}
