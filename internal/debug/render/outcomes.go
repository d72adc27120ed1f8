package render

import (
	"bytes"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/report"
)

// againstAnother cuts an outcome's value down to where it departs from another outcome's.
func againstAnother(c *report.Culprit, key string, value []byte, width int) string {
	for _, result := range c.Outcomes {
		if other, isListed := result.After[key]; isListed && !bytes.Equal(other, value) {
			shown, _ := Contrast(value, other, width)
			return shown.String()
		}
	}
	return Value(value, width)
}

// outcomes lists who recorded what from the same inputs.
func outcomes(c *report.Culprit, width int) (facts []fact) {
	for _, result := range c.Outcomes[:min(len(c.Outcomes), mostItems)] {
		who := Names(result.Replicas)
		if slices.ContainsFunc(result.Builds, func(build string) bool { return build != history.DefaultBuild }) {
			who += ", running " + Names(result.Builds)
		}
		var values []string
		for _, key := range c.Keys[:min(len(c.Keys), 3)] {
			if slices.Contains(result.Replicas, c.Replica) && slices.Contains(c.AssumedKeys(), key) {
				values = append(values, Name(key)+" is not listed")
			} else if value, listed := result.After[key]; listed {
				values = append(values, Name(key)+" is "+againstAnother(c, key, value, width/2))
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
