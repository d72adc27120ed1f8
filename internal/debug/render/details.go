package render

import (
	"fmt"
	"maps"
	"slices"

	"example.com/splitpoint/internal/debug/jsondiff"
	"example.com/splitpoint/internal/debug/report"
)

// Difference says what two values have at one place. Each side is named as in "on a".
func Difference(d jsondiff.Difference, expected, actual string, width int) string {
	path := Line(d.Path)
	x, y := Contrast(d.Expected, d.Actual, width/2)
	show := func(value []byte, e Excerpt) string {
		if string(value) == "null" { // inside a value, that isn't the same as absent
			return "null"
		}
		return e.String()
	}
	switch {
	case d.MovedFrom != nil:
		return fmt.Sprintf("%s has moved: %s is there %s, and at index %d %s", path, show(d.Actual, y), actual, *d.MovedFrom, expected)
	case d.Expected == nil:
		return fmt.Sprintf("%s is %s %s, and missing %s", path, show(d.Actual, y), actual, expected)
	case d.Actual == nil:
		return fmt.Sprintf("%s is missing %s, and %s %s", path, actual, show(d.Expected, x), expected)
	}
	return fmt.Sprintf("%s is %s %s, and %s %s", path, show(d.Actual, y), actual, show(d.Expected, x), expected)
}

// differences says where inside its values a split lies.
func (s *split) differences(c *report.Culprit, width int) (facts []fact) {
	expected, actual := s.Expected.Word, s.Actual.Word
	if expected == "expected" {
		expected, actual = "in the expected value", "on "+Name(c.Evidence.Pair[1])
	}
	for _, d := range c.Evidence.Differences {
		facts = append(facts, fact{Name: "difference", Text: Difference(jsondiff.Difference(d), expected, actual, width)})
	}
	if c.Evidence.MoreDifferences {
		facts = append(facts, fact{Name: "difference", Text: "and there are more"})
	}
	return facts
}

// otherKeysRead lists what else an event went by.
func otherKeysRead(c *report.Culprit, width int) (facts []fact) {
	for _, key := range slices.Sorted(maps.Keys(c.Evidence.Read)) {
		facts = append(facts, fact{Name: "also read", Text: Name(key) + " is " + Value(c.Evidence.Read[key], width/2)})
	}
	return facts
}

// parting says at which event own hashes came apart.
func parting(c *report.Culprit) string {
	switch p := c.Evidence.Parting; {
	case p == nil:
		return ""
	case c.Between != nil && c.Between[0] > 0 && c.Between[0]+1 == c.Between[1]:
		return " They part at event " + eventName(&p.ID) + "."
	default:
		return " They are first seen to differ after event " + eventName(&p.ID) + "."
	}
}

// camps names the replicas that were as each of a split's pair.
func camps(c *report.Culprit) (names [2]string) {
	for side, replica := range c.Evidence.Pair {
		if names[side] = Name(replica); len(c.Camps) == len(names) {
			names[side] = Names(c.Camps[side])
		}
	}
	return names
}

// campsApart leads with the fewer.
func campsApart(c *report.Culprit) string {
	few, many := c.Camps[1], c.Camps[0]
	if len(few) > len(many) {
		few, many = many, few
	}
	noun := "replicas"
	if len(few) == 1 {
		noun = "replica"
	}
	return fmt.Sprintf("%s %s drifted apart from %s", noun, Names(few), Names(many))
}
