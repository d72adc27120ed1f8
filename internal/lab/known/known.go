// Package known lists the open bugs. Its test runs each one's script as an expected failure.
package known

// An issue is one line of the README's known issues.
type issue struct {
	line   string   // the words in bold that begin it
	finds  []string // a folder for each of its bugs that has a script
	tested []string // the name in journal/bugs of each that has a test marked with expect.OpenBug
}

var open = []issue{
	{"Loss after a rollback or a restore", nil, []string{
		"memory-that-missed-a-life-proves-a-rolled-back-disk",
		"peer-that-missed-a-life-proves-a-rolled-back-disk",
		"first-folders-begin-anew-within-a-day",
	}},
	{"Loss in a drain", nil, []string{
		"long-read-errors-in-a-drain-lose-records",
	}},
	{"A false `agree` over missing records", nil, []string{
		"agree-while-the-split-waits-in-the-writers-buffer",
		"lists-that-are-all-stale-drop-two-members",
		"agree-over-a-cut-off-move-with-no-close",
	}},
	{"A false `agree` over a split", []string{
		"limits/decimals-that-no-printer-gives-are-rounded",
	}, []string{
		"resync-under-a-new-name-hides-a-duplicate",
	}},
	{"A wrong culprit", nil, []string{
		"unlisted-newcomer-hides-an-earlier-split",
		"numbered-late-log-convicts-a-healthy-replica",
	}},
	{"Other wrong answers", nil, []string{
		"read-misses-a-fork-that-a-verdict-found",
		"rare-wrong-answers-in-small-rooms",
		"resent-record-changes-its-captured-time",
		"late-rejection-blames-the-reducer",
		"held-rejections-make-a-false-order-split",
	}},
	{"Needless refusals", nil, []string{
		"seal-refuses-a-log-that-came-whole",
		"clock-step-refuses-a-parent-that-follows-a-rollback",
		"overlapping-imports-refuse-a-whole-room",
		"unused-date-refuses-an-order-split",
		"export-lacks-the-times-of-its-runs",
		"lagging-peer-refuses-an-old-skip",
		"longer-retention-revives-an-expired-seal",
		"concurrent-write-blames-the-right-reducer",
		"handover-with-no-list-is-refused",
		"closed-room-that-had-shrunk-is-refused",
		"resync-after-a-bad-payload-refuses-the-room",
	}},
	{"Alerts", nil, []string{
		"skips-are-listed-late-through-deploys",
		"reload-takes-an-expired-drift-off-every-list",
		"tenants-sweeper-that-goes-back-pages-again",
		"alerts-are-lost-if-both-sides-restart-in-an-outage",
	}},
	{"Content past retention", nil, []string{
		"marks-outlive-their-records",
		"repeat-keeps-expired-payloads-on-disk",
	}},
	{"Repairs that stall", nil, []string{
		"lost-zone-cannot-be-replaced-after-a-power-cut",
		"drained-node-that-is-off-holds-up-a-refill",
	}},
	{"Runaway work", []string{
		"stalls/each-load-costs-the-nodes-by-all-earlier-ones",
		"known/acks-lag-after-an-outage",
		"stalls/reads-of-one-room-starve-capture",
		"known/until-inside-a-partition-replays-it-all",
	}, []string{
		"opening-copies-an-unclosed-run-while-a-home-is-down",
		"spied-list-makes-replay-quadratic",
	}},
}
