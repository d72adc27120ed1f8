package render

import (
	"fmt"

	"example.com/splitpoint/internal/debug/report"
)

// tellCoverage says where an answer's knowledge ends.
func (v *Verdict) tellCoverage(s *story) {
	if v.Silence {
		s.Lead = append(s.Lead, "This covers only what has reached the nodes. A recorder is silent, and "+mayHide(v.Outcome))
	}
	s.add("Sealed: the end of the log is unknown", sealed(v.Logs)...)
	s.add("Unheard: a recorder is silent, and this answer doesn't cover what it may hold", unheard(v.Unheard)...)
	s.add("Where the range begins", beginnings(v.Begins)...)
	s.add("Last checks of the whole state", lastChecks(v.LastChecks)...)
}

// mayHide says what a run that no node knows could change.
func mayHide(outcome report.Outcome) string {
	if outcome == report.Agree {
		return "a split there would not show."
	}
	return "an earlier split there would not show."
}

func sealed(logs []report.Log) (lines []string) {
	for _, log := range logs {
		for _, pos := range log.SealedAfter {
			lines = append(lines, fmt.Sprintf("Replica %s was sealed after position %d. What it applied before it went on elsewhere was never captured.", Name(log.Replica), pos))
		}
		if log.Sealed {
			lines = append(lines, fmt.Sprintf("Replica %s has left. What it applied after position %d was never captured.", Name(log.Replica), log.To))
		}
	}
	return fold(lines, "more seal")
}

func unheard(places []report.Missing) (lines []string) {
	for _, m := range places {
		line := fmt.Sprintf("Replica %s may have records there that belong at position %d.", Name(m.Replica), m.From)
		if len(m.Recorders) > 0 {
			line += fmt.Sprintf(" Silent: %s.", Names(m.Recorders))
		}
		lines = append(lines, line)
	}
	return fold(lines, "more replica")
}

func beginnings(all []report.Beginning) []string {
	if len(all) == 0 {
		return nil
	}
	place := func(b report.Beginning) string {
		if b.Pos == nil {
			return Name(b.Replica) + " not within the range"
		}
		return fmt.Sprintf("%s by position %d", Name(b.Replica), *b.Pos)
	}
	return []string{
		"Older records have expired. The replicas have all the events that any has lost: " + someOf(all, place) + ".",
		"The range begins at the first match from there on. A split that had healed by then may not show.",
	}
}

func lastChecks(all []report.LastCheck) (lines []string) {
	someUnchecked := false
	for _, last := range all {
		name := Name(last.Replica)
		switch {
		case last.Pos == nil:
			lines = append(lines, fmt.Sprintf("Replica %s has none in positions %d-%d.", name, last.Unchecked[0], last.Unchecked[1]))
		case last.Unchecked == nil:
			lines = append(lines, fmt.Sprintf("Replica %s at position %d, where its range ends.", name, *last.Pos))
		default:
			lines = append(lines, fmt.Sprintf("Replica %s at position %d, of %d.", name, *last.Pos, last.Unchecked[1]))
		}
		someUnchecked = someUnchecked || last.Unchecked != nil
	}
	lines = fold(lines, "more replica")
	if someUnchecked {
		lines = append(lines, "A drift that no check follows shows only once a record gives its key.")
	}
	return lines
}
