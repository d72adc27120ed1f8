package history

import (
	"fmt"
	"unicode/utf8"
)

// MaxTagsBytes limits a run's tags: their names and values, and 2 bytes more for each tag.
const MaxTagsBytes = 512

// Tags say where a run runs, as {"arch":"arm64"} does. Reports show them, and no verdict rests on them.
type Tags map[string]string

// The tags that the Go and Node packages give by themselves.
const (
	HostTag     = "host"
	ArchTag     = "arch"
	RuntimeTag  = "runtime"
	TimeZoneTag = "time_zone"
	LocaleTag   = "locale"
)

// With returns the tags once others have been given. An empty value takes its name out.
func (t Tags) With(given Tags) Tags {
	all := Tags{}
	for _, some := range []Tags{t, given} {
		for name, value := range some {
			if all[name] = value; value == "" {
				delete(all, name)
			}
		}
	}
	return all
}

// Check fails for tags that can't be kept.
func (t Tags) Check() error {
	size := 0
	for name, value := range t {
		if name == "" || !utf8.ValidString(name) || !utf8.ValidString(value) {
			return fmt.Errorf("tag %.80q needs a name, and must be UTF-8 text", name)
		}
		size += len(name) + len(value) + 2
	}
	if size > MaxTagsBytes {
		return fmt.Errorf("tags of %d bytes are past the limit of %d", size, MaxTagsBytes)
	}
	return nil
}
