package lineage_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/script"
)

// anySteps has three replicas apply one origin's events in turn, check their states, and load each other's.
func anySteps(random *rand.Rand, count int) (steps []string) {
	type moment struct {
		replica     string
		pos, events int
	}
	var past []moment
	now := []moment{{replica: "a"}, {replica: "b"}, {replica: "c"}}
	for range count {
		m, step := &now[random.IntN(len(now))], "checksum"
		switch kind := random.IntN(6); {
		case kind < 3 && len(past) > 0:
			source := past[random.IntN(len(past))]
			verb, spoiled := []string{"restore", "copy", "copy"}[kind], []string{" as y=1", "", ""}[random.IntN(3)]
			m.events, step = source.events, fmt.Sprintf("%s %s:%d%s", verb, source.replica, source.pos, spoiled)
		case kind > 3:
			m.events++
			step = fmt.Sprintf("p:%d x+1", m.events)
		}
		m.pos++
		past, steps = append(past, *m), append(steps, m.replica+": "+step)
	}
	return steps
}

func TestStoredLinksGiveTheForestThatTheRecordsDo(t *testing.T) {
	for seed := range uint64(200) {
		steps := anySteps(rand.New(rand.NewPCG(seed, 0)), 14)
		room := script.NewRoom("")
		var links []lineage.Link
		for i, step := range steps {
			room.Play(step)
			if seed%2 == 0 {
				room.Source().SetTail("r", step[:1], source.Live)
			}
			grown := expect.Must(lineage.Grow(expect.Must(timeline.Open(t.Context(), room.Source(), "r")), links, uint64(i+1)))
			links = grown.Links()
			if got, want := lives(grown), lives(room.Forest(t.Context())); got != want {
				t.Fatalf("seed %d, after\n%s\nthe stored links give\n%sand the records\n%s", seed, strings.Join(steps[:i+1], "\n"), got, want)
			}
		}
	}
}
