package render

import (
	"fmt"
	"time"

	"example.com/splitpoint/internal/debug/inspect"
)

// explainAlert says what two reported hashes mean, the conclusion first.
func explainAlert(alert *inspect.Alert) []string {
	x, y := alert.Hashes[0], alert.Hashes[1]
	if x.Ahead > y.Ahead {
		x, y = y, x
	}
	var lines []string
	switch {
	case alert.Meaning == inspect.Behind && x.Ahead == 0:
		lines = append(lines, fmt.Sprintf("They differ only because %s was %s behind %s. With the same events, the two match.",
			Name(x.Replica), Count(y.Ahead, "event"), Name(y.Replica)))
	case alert.Meaning == inspect.Behind:
		lines = append(lines, fmt.Sprintf("They differ only because each was behind the other: %s lacked %s, and %s lacked %d. With the same events, the two match.",
			Name(x.Replica), Count(y.Ahead, "event"), Name(y.Replica), x.Ahead))
	case alert.Meaning == inspect.Diverged && y.Ahead == 0:
		lines = append(lines, "The difference is real: neither replica was behind.")
	case alert.Meaning == inspect.Diverged:
		lines = append(lines, "The difference is real: the replicas held different events, but they differ with the same ones too.")
	case alert.Meaning == inspect.Same:
		lines = append(lines, "They stand for the same state.")
	case alert.Meaning == inspect.Incomparable:
		lines = append(lines, "They can't be compared, since the history between them is not whole or doesn't replay.")
	default:
		lines = append(lines, "They were not found on two different replicas.")
	}
	for _, s := range alert.Hashes {
		switch {
		case s.Pos != 0:
			lines = append(lines, fmt.Sprintf("%s is %s at position %d, %s.", Name(s.Hash), Name(s.Replica), s.Pos, s.Time.Format(time.RFC3339)))
		case s.Replica != "":
			lines = append(lines, fmt.Sprintf("%s is nowhere in the saved history of %s.", Name(s.Hash), Name(s.Replica)))
		default:
			lines = append(lines, Name(s.Hash)+" is nowhere in the saved history.")
		}
	}
	return lines
}
