package verdict_test

import (
	"fmt"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/lab/script"
)

func TestADriftAndASkipHaveTheirCircumstances(t *testing.T) {
	const peer = "a: p:1 x=1 build v1, p:2 y=1 build v1, p:3 x=2 build v1\nb: "
	for name, c := range map[string]struct{ script, want string }{
		"an event finds it": {
			"p:1 x=1 build v3, checksum, p:2 y=1 build v3, secretly x=9, p:3 x=2 build v3", "map[a:[v1] b:[v3]] [x] 2",
		},
		"a listing finds it": {
			"p:1 x=1 build v3, check, secretly x=9, check, p:2 y=1 build v3, p:3 x=2 build v3", "map[a:[v1] b:[v3]] [x] 2",
		},
		"a hash finds it, and the next finds nothing new": {
			"p:1 x=1 build v3, checksum, secretly x=9, checksum, p:2 y=1 build v3, checksum, p:3 x=2 build v3", "map[a:[v1] b:[v3]] [x] 2",
		},
		"two builds ran, and no check": {
			"p:1 x=1 build v1, secretly x=9, p:2 y=1 build v3, p:3 x=2 build v3", "map[a:[v1] b:[v1 v3]] [x] 0",
		},
		"a canary ran, and was rolled back": {
			"p:1 x=1 build v1, p:2 y=1 build v3, secretly x=9, p:3 x=2 build v1", "map[a:[v1] b:[v1 v3]] [x] 0",
		},
		"a sound check clears the older build": {
			"p:1 x=1 build v1, p:2 y=1 build v3, checksum, secretly x=9, p:3 x=2 build v3", "map[a:[v1] b:[v3]] [x] 3",
		},
		"a skip": {"checksum, p:1 x=1 build v1, p:3 x=2 build v3", "map[a:[v1] b:[v3]] [] 0"},
	} {
		w := &world{Source: script.NewRoom(peer + c.script).Source()}
		for _, split := range []*report.Culprit{ask(t, w, verdict.Query{}).Culprit, sweep(t, w.sweeper(w)).Splits[0]} {
			var sound history.Pos
			if split.LastSoundCheck != nil {
				sound = split.LastSoundCheck.Pos
			}
			Equal(t, name, fmt.Sprint(split.BuildsByReplica(), split.PathShapes, sound), c.want)
		}
	}
}
