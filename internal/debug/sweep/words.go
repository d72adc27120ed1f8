package sweep

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"example.com/splitpoint/internal/debug/render"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
)

// KeysText lists a finding's keys.
func (f *Finding) KeysText() string {
	if f.ShownBy == report.ByOwnHash {
		return "(only own hashes differ)"
	}
	if f.Kept != nil && f.Kept.unfollowed {
		return "(ask bisect)"
	}
	if f.IsPast() && f.Kept.HasCase() {
		return "(in its case)"
	} else if f.IsPast() {
		return "(not kept)"
	}
	return render.Names(f.Keys)
}

// KindText gives a kind with its readings, or with the word that it is expected.
func (c Cause) KindText(kind report.Kind) string {
	if c.Expected {
		return "expected (" + string(kind) + ")"
	}
	return render.Kind(kind, c.Readings)
}

// BuildsText puts the build at fault first.
func (c Cause) BuildsText() string {
	others := render.Names(slices.DeleteFunc(slices.Clone(c.Builds), func(build string) bool { return build == c.Build }))
	if c.Build == "" {
		return cmp.Or(others, "-")
	} else if others == "" {
		return render.Name(c.Build)
	}
	return render.Name(c.Build) + " against " + others
}

// ShapeText gives the shape of the payload or, for a drift, those of the changed paths.
func (c Cause) ShapeText() string {
	return render.Line(cmp.Or(c.Payload, strings.Join(c.Paths, ", ")))
}

// SoundCheckText says where a drifted replica was last seen sound, if it was.
func (f *Finding) SoundCheckText() string { return render.SoundCheck(f.LastSoundCheck) }

// TagsText lists the tags that all the wrong replicas share, or is empty.
func (c Cause) TagsText() string {
	var tags []string
	for _, name := range slices.Sorted(maps.Keys(c.Tags)) {
		tags = append(tags, render.Name(name)+"="+render.Name(c.Tags[name]))
	}
	return strings.Join(tags, ", ")
}

// ServersText lists the servers with the most splits.
func (g Group) ServersText() string {
	const most = 3
	var cells []string
	for _, s := range g.Servers[:min(len(g.Servers), most)] {
		cells = append(cells, fmt.Sprintf("%s (%s)", render.Name(cmp.Or(s.Replica, "-")), humanize.Comma(int64(s.Splits))))
	}
	if len(g.Servers) > most {
		cells = append(cells, humanize.Comma(int64(len(g.Servers)-most))+" more")
	}
	return strings.Join(cells, ", ")
}

// CountRooms counts those that have a listed split.
func (summary Summary) CountRooms() int {
	rooms := map[string]bool{}
	for i := range summary.Splits {
		rooms[summary.Splits[i].Room] = true
	}
	return len(rooms)
}

// Caveats says, in sentences, how far the lists can't be trusted.
func (summary Summary) Caveats() (caveats []string) {
	if len(summary.Sweepers) == 0 {
		return []string{"No sweeper is at work, so rooms may have split unnoticed. Start one with 'splitpoint sweeper'."}
	}
	var all Status
	for _, s := range summary.Sweepers {
		all.Starting, all.Stalled = all.Starting || s.Starting, all.Stalled || s.Stalled
		all.Failing, all.Unposted = all.Failing+s.Failing, all.Unposted+s.Unposted
	}
	add := func(format string, args ...any) { caveats = append(caveats, fmt.Sprintf(format, args...)) }
	if unlisted := CountUnlisted(summary.Splits); unlisted > 0 {
		add("The list leaves out %s, since it has at most %d of a room.", render.Count(unlisted, "more split"), verdict.ListedSplits)
	}
	if all.Starting {
		add("The list may be incomplete: a sweeper has taken rooms over, and is still going through them.")
	}
	if summary.cutOff {
		add("The list may lack new splits: too few nodes answer for rooms to be saved and swept.")
	} else if summary.unswept > 0 {
		add("The list may lack new splits: some rooms can't be swept, since most of their nodes don't answer. 'splitpoint status' says which are down.")
	}
	if summary.PastIncomplete {
		add("The list may lack past incidents: too many nodes are down, or still catching up.")
	}
	if all.Stalled {
		add("The list is out of date: a sweeper is overloaded, or its reducer hangs.")
	}
	if failing := max(all.Failing, len(summary.Failing)); failing > 0 {
		add("The list may lack splits of %s that can't be swept: 'splitpoint bisect ROOM' says more.", render.Count(failing, "room"))
	}
	if len(summary.WrongReducer) > 0 {
		add("The sweepers have the wrong reducer for %s, and list only the splits that the records show there. See --reducer-cmd and --room-cmd.",
			render.Count(len(summary.WrongReducer), "room"))
	}
	if all.Unposted > 0 {
		add("The webhook has yet to take %s.", render.Count(all.Unposted, "split"))
	}
	return caveats
}
