package sampler

import (
	"slices"
	"strings"

	"github.com/google/pprof/profile"

	"example.com/splitpoint/internal/cluster/wire"
)

// The kinds of work that figures are taken from.
const (
	OpeningWork = "openings"
	FramesWork  = "frames between nodes"
	SweeperWork = "for the sweeper"
	RuntimeWork = "Go's runtime"

	unprofiled = "unprofiled"
)

// kinds groups the labels by how they begin. A label that fits none is a kind of its own.
var kinds = []struct {
	name     string
	prefixes []string
}{
	{"packs", []string{"recorder/append", "recorder/wire"}},
	{OpeningWork, []string{"recorder/open", "recorder/declare", "recorder/riders", "recorder/compare", "node/put claims", "node/tails", "node/fetch"}},
	{"vouches", []string{"recorder/vouch", "node/hurry", "node/heard", "node/roll", "node/sightings", "node/silent logs", "in liveness"}},
	{FramesWork, []string{"node/wire"}},
	{"repair", []string{"node/", "in repair"}},
	{SweeperWork, []string{"sweeper/"}},
	{"questions", []string{"reader/"}},
	{"blocks", []string{"in store"}},
	{"index", []string{"in pebble"}},
	{RuntimeWork, []string{"in collector", "in runtime"}},
}

// KindOf returns the kind of work that a label of SharesOf stands for.
func KindOf(label string) string {
	for _, kind := range kinds {
		if slices.ContainsFunc(kind.prefixes, func(prefix string) bool { return strings.HasPrefix(label, prefix) }) {
			return kind.name
		}
	}
	return label
}

// places name a sample that has no label, by the first of these that any of its functions' names holds.
var places = []struct{ label, function string }{
	{"in collector", "runtime.gcBgMarkWorker"}, {"in collector", "runtime.bgsweep"},
	{"in repair", "/node/repair."}, {"in liveness", "/node/liveness."}, {"in wire", "/cluster/wire."},
	{"in store", "/capture/store"}, {"in pebble", "/pebble/"}, {"in node", "example.com/splitpoint"},
}

func labelOf(sample *profile.Sample) string {
	if labels := sample.Label[wire.ProfileLabel]; len(labels) > 0 {
		return labels[0]
	}
	for _, place := range places {
		for _, location := range sample.Location {
			if slices.ContainsFunc(location.Line, func(l profile.Line) bool { return strings.Contains(l.Function.Name, place.function) }) {
				return place.label
			}
		}
	}
	return "in runtime"
}

// SharesOf returns each label's share of a node's CPU profile.
func SharesOf(encoded []byte) map[string]float64 {
	parsed, err := profile.ParseData(encoded)
	if err != nil || len(parsed.Sample) == 0 {
		return map[string]float64{unprofiled: 1}
	}
	shares, total := map[string]float64{}, 0.0
	for _, sample := range parsed.Sample {
		shares[labelOf(sample)] += float64(sample.Value[0])
		total += float64(sample.Value[0])
	}
	for label := range shares {
		shares[label] /= total
	}
	return shares
}
