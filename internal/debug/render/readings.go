package render

import (
	"fmt"
	"strings"

	"example.com/splitpoint/internal/debug/report"
)

// Kind names a kind of split together with its other readings, for a list or an alert.
func Kind(kind report.Kind, readings []report.Reading) string {
	words := []string{string(kind)}
	for _, other := range otherReadings(readings) {
		switch other {
		case report.OrReducer:
			words = append(words, "wrong reducer")
		case report.OrLateParent:
			words = append(words, "late parent")
		case report.OrLateStart:
			words = append(words, "late start")
		case report.OrUnheardRun:
			words = append(words, "missing records")
		case report.OrSharedFault:
			words = append(words, "others' fault")
		default:
			words = append(words, string(other))
		}
	}
	return Line(strings.Join(words, " or "))
}

func otherReadings(all []report.Reading) []report.Reading { return all[min(len(all), 1):] }

// addReadings puts a culprit's other readings in its headline, and explains each.
func (s *split) addReadings(c *report.Culprit) {
	for _, other := range otherReadings(c.Readings) {
		switch other {
		case report.OrDrift:
			s.Headline += ", or had drifted before it"
			s.Actual.Means += ", or is assumed to have held"
			s.Doubts = append(s.Doubts, fmt.Sprintf("The record of %s doesn't list %s, so the value that was last recorded there is assumed. "+
				"A drift that took a key out of the event's reach leaves the same records, and then the event is innocent. A check that lists the state soon after the event decides it.", Name(c.Replica), Names(c.AssumedKeys())))
			s.Meaning = fmt.Sprintf("If it held what its records had left, %s got another outcome than the reducer gives.", Name(c.Replica))
		case report.OrReducer:
			s.Headline += ", or the reducer is wrong on it"
			s.Doubts = append(s.Doubts, minority(c))
		case report.OrLateParent:
			if c.Kind == report.Skipped {
				s.Headline += ", or applied it only after that hash"
			} else {
				s.Headline += ", or a parent only came late"
			}
			s.Doubts = append(s.Doubts, "Records after that hash are missing. If they hold the parent, it only came late. Either way its lack is why the two hashes differ.")
		case report.OrLateStart:
			s.Headline += ", or a log began late"
			s.Doubts = append(s.Doubts, "A log with no opening restore is taken to have begun empty. A state from before it began leaves the same records, "+
				"and then nothing went wrong here. An opening restore decides it.")
		case report.OrUnheardRun:
			s.Headline += ", or records before it are missing"
			s.Doubts = append(s.Doubts, "With this restore a server loaded the room, under automatic positions. It doesn't say what it loaded. "+
				"A fault on a server that has never reached a node leaves the same records. A provenance or a `from` on the restore decides it.")
		case report.OrDisputed:
			s.Headline += ", or a replica got it wrong"
			s.Doubts = append(s.Doubts, "The replicas took this event from one hash to two. Replay can't say whether its payloads are why: a snapshot before it decides that.")
		case report.OrSharedFault:
			s.Headline += ", or the others share a fault"
			s.Meaning = "No recorded event is to blame. If the others are right, " + driftCause(c)
			s.Doubts = append(s.Doubts, fmt.Sprintf("Replica %s is named because all the others agree against it. "+
				"If they share a wrong snapshot, migration or build, the records are the same, and it is the sound one.", Name(c.Replica)))
		}
	}
}

func minority(c *report.Culprit) string {
	const advice = "Check that it is the build that you trust."
	with, against := c.Sides()
	if len(with) == 0 {
		return "No replica recorded what the reducer gives. " + advice
	}
	return fmt.Sprintf("The reducer sides with a minority: %s, against %s. If it shares their bug, the fault is on %[1]s. %[3]s", Names(with), Names(against), advice)
}
