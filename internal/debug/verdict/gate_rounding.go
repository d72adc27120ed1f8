package verdict

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/timeline"
)

// startsWereRoundedAlike is the premise of two snapshots that start unequal. Recorders of two releases
// may store one decimal differently, and then give one state two hashes.
func (g *gate) startsWereRoundedAlike(found *finding) (*refusal, error) {
	if found.Kind != judge.UnequalStart {
		return nil, nil
	}
	for _, s := range found.sightings {
		x, err := g.retained(s.At[0])
		if x == nil {
			return nil, err
		}
		y, err := g.retained(s.At[1])
		if y == nil || !mayDifferByRounding(x, y) {
			return nil, err
		}
	}
	return earlier("replicas %q and %q were recorded by different releases, and their snapshots may differ only in decimals that one of those rounded",
		found.At[0].Replica, found.At[1].Replica), nil
}

func mayDifferByRounding(exact, rounded *timeline.Entry) bool {
	if exact.Rounding > rounded.Rounding {
		exact, rounded = rounded, exact
	}
	rule := rounded.Rounding
	switch {
	case exact.Rounding == rule || exact.Kind != history.Restore || rounded.Kind != history.Restore:
		return false
	case exact.Extra.Listed && rounded.Extra.Listed:
		return slices.EqualFunc(exact.Changes, rounded.Changes, func(x, y history.Change) bool { return x.Key == y.Key && rule.MayRoundTo(x.After, y.After) })
	case exact.Extra.Listed:
		return slices.ContainsFunc(exact.Changes, func(c history.Change) bool { return !slices.Equal(rule.Round(c.After), c.After) })
	}
	return true // no record has the digits
}
