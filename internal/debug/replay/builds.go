package replay

import (
	"example.com/splitpoint/history"
	"example.com/splitpoint/reducer"
)

// IsOwn reports whether a reducer is known to be that of a build: it has the build's name, or was given for it.
func IsOwn(r reducer.Reducer, markedBuild string) bool {
	build := history.UnmarkedBuild(markedBuild)
	if each, is := r.(reducer.ByBuild); is {
		return each.Builds[build] != nil || each.Default.Name() == build
	}
	return r.Name() == build
}

// HasStoodIn reports whether the replayer or a fork has replayed a record with a reducer that isn't known to be its build's.
func (r *Replayer) HasStoodIn() bool { return r.stoodIn.Load() }

// ForSamples returns a fork whose replays only try the reducer, and so don't count for HasStoodIn.
func (r *Replayer) ForSamples() *Replayer { return &Replayer{memory: r.memory, samples: true} }

func (r *Replayer) noteBuild(markedBuild string) {
	if !r.samples && !r.stoodIn.Load() && !IsOwn(r.reducer, markedBuild) {
		r.stoodIn.Store(true)
	}
}
