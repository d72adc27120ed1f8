package render

import (
	"fmt"
	"maps"
	"slices"

	"example.com/splitpoint/internal/debug/inspect"
)

// tellOtherPlaces has the first lines say that a page's hashes may stand for other states too.
func tellOtherPlaces(s *story, others []inspect.OtherPlace) {
	if len(others) == 0 {
		return
	}
	s.Headline += ", at the likeliest of the hashes' places"
	var lines []string
	for _, other := range others {
		x, y := other.Hashes[0], other.Hashes[1]
		lines = append(lines, fmt.Sprintf("The page may instead mean %s at position %d and %s at %d, where %s.", Name(x.Replica), x.Pos, Name(y.Replica), y.Pos, behindOther(other)))
	}
	s.Lead = append(lines, s.Lead...)
}

func behindOther(other inspect.OtherPlace) string {
	switch {
	case other.Split != nil:
		return Headline(other.Split)
	case other.Lacks != nil:
		return lacksEvents(*other.Lacks)
	case other.Meaning == inspect.Same:
		return "they stand for the same state"
	}
	return fmt.Sprintf("there is no verdict (%s)", other.Reason)
}

// placesLeftOut says which places of the hashes the answer doesn't speak for.
func placesLeftOut(a *inspect.Alert) (lines []string) {
	if a.Unjudged > 0 {
		lines = append(lines, fmt.Sprintf("Not compared: %s of their places. Naming each hash's replica, or --around, narrows them.", Count(a.Unjudged, "other pair")))
	}
	if len(a.SoughtFrom) > 0 {
		start := func(replica string) string { return fmt.Sprintf("%s:%d", Name(replica), a.SoughtFrom[replica]) }
		lines = append(lines, fmt.Sprintf("They weren't sought before %s. For an older page, give --around.", someOf(slices.Sorted(maps.Keys(a.SoughtFrom)), start)))
	}
	return lines
}
