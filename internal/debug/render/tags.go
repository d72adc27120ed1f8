package render

import (
	"maps"
	"slices"
	"strings"

	"example.com/splitpoint/internal/debug/report"
)

// tagFacts says, for each tag that differs, which replicas had which value. The rarest comes first.
func tagFacts(c *report.Culprit) (facts []fact) {
	for _, name := range slices.Sorted(maps.Keys(c.Tags)) {
		having := map[string][]string{}
		for _, replica := range slices.Sorted(maps.Keys(c.Tags[name])) {
			value := c.Tags[name][replica]
			having[value] = append(having[value], replica)
		}
		values := slices.Sorted(maps.Keys(having))
		slices.SortStableFunc(values, func(x, y string) int { return len(having[x]) - len(having[y]) })
		var parts []string
		for _, value := range values[:min(len(values), mostItems)] {
			parts = append(parts, Name(value)+" on "+Names(having[value]))
		}
		if more := len(values) - len(parts); more > 0 {
			parts = append(parts, Count(more, "other value"))
		}
		facts = append(facts, fact{Name: "tag " + Name(name), Text: strings.Join(parts, "; ")})
	}
	return facts
}
