package recorder

import (
	"cmp"
	"os"
	"runtime"
	"strings"
	"time"

	"example.com/splitpoint/history"
)

// SetTags says more of where this run runs than Options.Tags does. They hold for the whole run, and an empty value
// takes a tag out. Past history.MaxTagsBytes in all it returns ErrInvalid, and changes nothing.
func (l *Log) SetTags(tags history.Tags) error { return l.inner.SetTags(tags) }

// mostOwnTagBytes keeps odd surroundings from using up history.MaxTagsBytes.
const mostOwnTagBytes = 64

// ownTags says where this process runs.
func ownTags() history.Tags {
	host, _ := os.Hostname() // with none, the tag is left out
	tags := history.Tags{
		history.HostTag: host, history.ArchTag: runtime.GOARCH, history.RuntimeTag: runtime.Version(), history.TimeZoneTag: timeZone(),
		history.LocaleTag: cmp.Or(os.Getenv("LC_ALL"), os.Getenv("LC_COLLATE"), os.Getenv("LANG"), "C"),
	}
	for name, value := range tags {
		tags[name] = strings.ToValidUTF8(value[:min(len(value), mostOwnTagBytes)], "")
	}
	return tags
}

// timeZone names time.Local. Package time calls it "Local" where it comes from /etc/localtime, which is usually a link to its name.
func timeZone() string {
	if name := time.Local.String(); name != "Local" {
		return name
	}
	target, _ := os.Readlink("/etc/localtime")
	if _, name, isNamed := strings.Cut(target, "zoneinfo/"); isNamed {
		return strings.TrimPrefix(name, "Etc/")
	}
	return time.Now().Format("-07:00")
}
