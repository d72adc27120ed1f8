package script

import (
	"fmt"
	"slices"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
)

// Places spells some places as REPLICA:POS, and leaves out those that are zero.
func Places(places ...history.Place) string {
	var words []string
	for _, at := range places {
		if at.Replica != "" {
			words = append(words, fmt.Sprint(at.Replica, ":", at.Pos))
		}
	}
	return strings.Join(words, " ")
}

// Incidents spells a line for each split, sorted.
func Incidents(incidents []*judge.Incident) string {
	var lines []string
	for _, incident := range incidents {
		if incident.Unpaired { // it is no split yet
			continue
		}
		outcome := "healed"
		if !incident.Healed() {
			outcome = "lasts on " + keys(incident.Damage)
		}
		for _, s := range incident.Splits {
			lines = append(lines, split(s)+": "+outcome+"\n")
		}
	}
	if len(lines) == 0 {
		return "no split\n"
	}
	slices.Sort(lines)
	return strings.Join(lines, "")
}

// keys marks with a # those that stand for a hash.
func keys(names []string) string { return strings.ToValidUTF8(fmt.Sprint(names), "#") }

var kinds = map[judge.Kind]string{
	judge.Earlier: "earlier", judge.UnequalStart: "unequal start", judge.Skip: "skipped", judge.Drift: "drift",
	judge.Content: "content", judge.Misapplied: "misapplied", judge.Disputed: "disputed", judge.Duplicate: "duplicate",
	judge.Order: "order", judge.OwnDrift: "own drift", judge.Unexplained: "unexplained", judge.Rounding: "rounding",
}

func split(s *judge.Split) string {
	text := kinds[s.Kind]
	if s.ID.Seq != 0 {
		text += fmt.Sprint(" ", s.ID)
	}
	if s.With.Seq != 0 {
		text += fmt.Sprint(" with ", s.With)
	}
	if s.Side != judge.Neither {
		text += " by " + s.At[s.Side].Replica
	}
	text += " on " + keys(s.Keys) + " at " + Places(slices.SortedFunc(slices.Values(s.At[:]), judge.ComparePlaces)...)
	if s.Shared {
		text += ", shared"
	}
	if !s.Witnessed {
		text += ", unwitnessed"
	}
	if s.Aside {
		text += ", set aside"
	}
	return text
}
