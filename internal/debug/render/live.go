package render

import (
	"fmt"
	"slices"

	"example.com/splitpoint/internal/debug/report"
)

// tellLive says which replicas were found running, and whether the verdict is on those.
func (v *Verdict) tellLive(s *story) {
	switch {
	case v.Live.Compared:
	case len(v.Live.States) < 2:
		s.Lead = append(s.Lead, "Fewer than two replicas are running, so this is the room's own verdict.")
	default:
		s.Lead = append(s.Lead, "No two running replicas are known to have diverged, so this is the room's own verdict.")
	}
	isRunning := func(b report.Behind) bool {
		return slices.ContainsFunc(v.Live.States, func(state report.RunningState) bool { return state.Replica == b.Replica })
	}
	if i := slices.IndexFunc(v.Behind, isRunning); i >= 0 && v.Outcome == report.Agree {
		s.Headline = lacksEvents(v.Behind[i])
		s.Lead = slices.Insert(s.Lead, 0, "The records read hold no split. The event may only be late, but a lost message looks just the same.")
	}
	var states []string
	for _, state := range v.Live.States {
		line := fmt.Sprintf("%s at position %d, %s", Name(state.Replica), state.Pos, moment(state.Time))
		if state.SameAs != "" {
			line += fmt.Sprintf(": left out, since %s has the same state", Name(state.SameAs))
		}
		states = append(states, line+".")
	}
	s.add("The running replicas", fold(states, "more replica")...)
}
