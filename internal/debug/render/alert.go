package render

import (
	"fmt"
	"slices"
	"time"

	"example.com/splitpoint/internal/debug/inspect"
	"example.com/splitpoint/internal/debug/report"
)

// tellAlert leads with what the two reported hashes differ by, where that is no split.
func (v *Verdict) tellAlert(s *story) {
	switch v.Alert.Meaning {
	case inspect.Behind:
		s.Headline = lacksEvents(v.Behind[0])
		s.Lead = []string{"That is all that the hashes differ by. It may only be late, but a lost message looks just the same."}
	case inspect.Same:
		s.Headline, s.Lead = "the two hashes stand for the same state", nil
	case inspect.NotFound:
		s.Lead = slices.Insert(s.Lead, 0, "A reported hash was not found, and may lie in what is missing.")
	case inspect.Diverged, inspect.Incomparable:
	}
	var places []string
	for _, seen := range v.Alert.Hashes {
		switch {
		case seen.Pos != 0:
			places = append(places, fmt.Sprintf("%s is %s at position %d, %s.", Name(seen.Hash), Name(seen.Replica), seen.Pos, moment(seen.Time)))
		case seen.Replica != "":
			places = append(places, fmt.Sprintf("%s is nowhere in the saved history of %s.", Name(seen.Hash), Name(seen.Replica)))
		default:
			places = append(places, Name(seen.Hash)+" is nowhere in the saved history.")
		}
	}
	s.add("The reported hashes", append(places, placesLeftOut(v.Alert)...)...)
	tellOtherPlaces(s, v.Alert.Others)
}

func lacksEvents(b report.Behind) string {
	text := fmt.Sprintf("replica %s lacks event %s", Name(b.Replica), eventName(&b.First))
	if b.Events > 1 {
		text += fmt.Sprintf(" and %s", Count(b.Events-1, "other"))
	}
	return text
}

// tellBehind sets the replicas that have failed an event apart from those that may only be late.
func tellBehind(s *story, all []report.Behind) {
	var failed, late []string
	for _, b := range all {
		line := Capital(lacksEvents(b)) + "."
		if b.Failed != nil {
			failed = append(failed, line+" "+failedAttempts(b.Failed))
			continue
		}
		if !b.Since.IsZero() {
			line += fmt.Sprintf(" Another applied %s at %s.", eventName(&b.First), moment(b.Since))
		}
		late = append(late, line)
	}
	s.add("Behind: failed an event, and has not got past it", fold(failed, "more replica")...)
	s.add("Behind: late, not logged yet, or a message was lost", fold(late, "more replica")...)
}

func failedAttempts(f *report.Failure) string {
	first, last := f.Positions[0], f.Positions[len(f.Positions)-1]
	if first == last {
		return fmt.Sprintf("It misapplied %s at position %d, and rolled back.", eventName(&f.ID), first)
	}
	return fmt.Sprintf("It misapplied %s in %d attempts, from position %d to %d, and rolled each back.", eventName(&f.ID), len(f.Positions), first, last)
}

func moment(t time.Time) string { return t.UTC().Format("2006-01-02T15:04:05.999Z") }
