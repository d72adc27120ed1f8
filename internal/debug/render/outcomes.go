package render

import (
	"fmt"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/verdict"
)

// outcomes lists who recorded what from the same inputs.
func outcomes(c *verdict.Culprit, width int) (facts []fact) {
	for _, result := range c.Outcomes[:min(len(c.Outcomes), mostItems)] {
		who := Names(result.Replicas)
		if slices.ContainsFunc(result.Builds, func(build string) bool { return build != history.DefaultBuild }) {
			who += ", running " + Names(result.Builds)
		}
		var values []string
		for _, key := range c.Keys[:min(len(c.Keys), 3)] {
			if slices.Contains(result.Replicas, c.Replica) && slices.Contains(assumed(c), key) {
				values = append(values, Name(key)+" is not listed")
			} else if value, listed := result.After[key]; listed {
				values = append(values, Name(key)+" is "+Value(value, width/2))
			} else {
				values = append(values, Name(key)+" is untouched")
			}
		}
		if len(values) > 0 {
			who += ": " + list(values)
		}
		facts = append(facts, fact{Name: "outcome", Text: "on " + who})
	}
	if more := len(c.Outcomes) - len(facts); more > 0 {
		facts = append(facts, fact{Name: "outcome", Text: "and " + Count(more, "other") + ", which --json lists"})
	}
	return facts
}

// assumed returns the keys whose values the culprit's record doesn't give.
func assumed(c *verdict.Culprit) (keys []string) {
	for _, value := range c.Evidence.Values {
		if value.Assumed {
			keys = append(keys, value.Key)
		}
	}
	return keys
}

// minority warns where most replicas are against the reducer, since it may be the reducer that has the bug.
func minority(c *verdict.Culprit) string {
	var with, against []string
	for _, result := range c.Outcomes {
		if isExpected(result, c) {
			with = append(with, result.Replicas...)
		} else {
			against = append(against, result.Replicas...)
		}
	}
	switch {
	case c.Kind != verdict.Misapplied || len(against) <= max(len(with), 1):
		return ""
	case len(with) == 0:
		return "No replica recorded what the reducer gives. Check that it is the build that you trust."
	default:
		return fmt.Sprintf("The reducer sides with a minority: %s, against %s. Check that it is the build that you trust.", Names(with), Names(against))
	}
}

func isExpected(result verdict.Result, c *verdict.Culprit) bool {
	for _, value := range c.Evidence.Values {
		after, listed := result.After[value.Key]
		if !listed {
			after = value.Before
		}
		if orAbsent(after) != orAbsent(value.Expected) {
			return false
		}
	}
	return len(c.Evidence.Values) > 0 || !slices.Contains(result.Replicas, c.Replica)
}
