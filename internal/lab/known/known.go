// Package known holds docs/known-issues.md to the tests that are expected to fail, and runs the scripts of the bugs that have no such test.
package known

// scripts has, by an open bug's name in journal/bugs, the folder of a script that shows it.
var scripts = map[string]string{
	"reopening-a-log-often-lags-for-minutes":  "stalls/each-load-costs-the-nodes-by-all-earlier-ones",
	"acks-lag-after-an-outage":                "known/acks-lag-after-an-outage",
	"nodes-cannot-be-added-in-an-overload":    "edge/nodes-cannot-be-added-in-an-overload",
	"room-that-opens-slowly-is-never-swept":   "stalls/room-that-opens-slowly-is-never-swept",
	"reads-of-one-room-starve-capture":        "stalls/reads-of-one-room-starve-capture",
	"until-inside-a-partition-replays-it-all": "known/until-inside-a-partition-replays-it-all",
}

// measured has the open bugs that are costs at full size. Each one's page has its benchmark, or how it was measured.
var measured = []string{
	"an-unswept-room-takes-a-full-scan",
	"capture-falls-behind-past-its-capacity",
	"many-changed-loads-take-minutes",
	"opening-many-logs-at-once-lags",
	"some-rooms-cost-seconds-or-gigabytes",
	"some-splits-are-listed-late",
}
