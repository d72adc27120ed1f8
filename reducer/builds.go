package reducer

import (
	"fmt"
	"maps"
	"slices"

	"example.com/splitpoint/history"
)

// ByBuild replays each event with the reducer of the build that applied it,
// for rooms whose replicas ran different builds.
type ByBuild struct {
	Builds  map[string]Reducer
	Default Reducer // for any other build
}

// Name implements Reducer.
func (b ByBuild) Name() string {
	name := b.Default.Name()
	for _, build := range slices.Sorted(maps.Keys(b.Builds)) {
		name += fmt.Sprintf(", %q for build %q", b.Builds[build].Name(), build)
	}
	return name
}

// Apply implements Reducer.
func (b ByBuild) Apply(event Event, keys []history.Change) error {
	return b.of(event.Build).Apply(event, keys)
}

// Load implements Holder.
func (b ByBuild) Load(build string, state []byte) (Held, error) {
	return Load(b.of(build), build, state)
}

func (b ByBuild) of(build string) Reducer {
	if r, ok := b.Builds[history.UnmarkedBuild(build)]; ok {
		return r
	}
	return b.Default
}
