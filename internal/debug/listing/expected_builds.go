package listing

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/finding"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/timeline"
)

// A restore may name a build that applies no event, as a mend's label does. That covers the load, and nothing after it.

// buildsBehind returns those that may have made a drift, given the record that shows it.
func (r *lister) buildsBehind(drift *finding.Finding, shown *timeline.Entry) []string {
	if shown.Kind == history.Restore { // it may have loaded what a build left
		builds := []string{r.Describer.BuildAt(drift.Shown())}
		for _, at := range append(drift.At[:], drift.Left) {
			if at.Replica != "" {
				builds = append(builds, r.Describer.BuildAt(at))
			}
		}
		return builds
	}
	builds := []string{r.Describer.RunningBuildAt(drift.Shown())}
	if life := r.Extent.At(drift.Shown()); life != nil && life.Start == timeline.Restored && r.Extent.At(drift.Left) != life { // the load gave only a hash
		builds = append(builds, r.Describer.BuildAt(life.Begins))
	}
	return builds
}

// began reports whether an incident's first split is one that is expected of a running build. Replicas of any build then carry its mark.
func (r *lister) began(incident *judge.Incident, build string) bool {
	first := r.BySplit[incident.Splits[0]]
	if first == nil || r.ruleFor(first) == nil || r.ruleFor(first).Build != build {
		return false
	}
	ranIt := func(at history.Place) bool { return at.Replica != "" && r.Describer.RunningBuildAt(at) == build }
	return first.Kind != judge.Drift && first.Kind != judge.UnequalStart || slices.ContainsFunc(append(first.At[:], first.Left), ranIt)
}
