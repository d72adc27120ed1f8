package inspect

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/format/source"
)

// A hash may recur, as after a resync. A pair of places on two replicas is preferred, and `REPLICA:POS=HASH`
// means only that place. With `--around` the nearest is taken, by the records' own times. Without it the
// order is:
//
//   - Two places with the same events, since those are what a product compares.
//   - A state that the replica computed, before one that it loaded.
//   - The newest, which also stands if the preferred pair has no split.
//
// If another pair leads to another event, the first lines say so, and `others` has it with its `command`. At
// most six pairs are judged, and `unjudged` counts the rest. The search ends at least 1,024 records before
// the older of the two hashes' newest places, and `sought_from` says where. Give `--around` for a page from
// before that.

// mostChoices is how many of its likeliest pairs a page is judged at, apart from its newest. The report counts the rest.
const mostChoices = 6

// OtherPlace is another pair of places that a page's hashes have, and what lies behind it.
type OtherPlace struct {
	Meaning Meaning         `json:"meaning"`
	Hashes  [2]Sighting     `json:"hashes"`
	Split   *report.Culprit `json:"split,omitempty"`   // if Diverged
	Lacks   *report.Behind  `json:"lacks,omitempty"`   // if Behind
	Reason  source.Reason   `json:"reason,omitempty"`  // if Incomparable
	Command string          `json:"command,omitempty"` // that asks about it; left to the command line
}

// Argument spells the sighting as a hash of AlertQuery that means only this place.
func (s Sighting) Argument() string { return fmt.Sprintf("%s:%d=%s", s.Replica, s.Pos, s.Hash) }

// choose judges the pairs that a page may mean, given the answer on its newest
// places. It answers for the likeliest, and lists the others that lead elsewhere.
func (p *page) choose(v *scope.View, newest Answer) (Answer, error) {
	var answers []Answer
	replayed := newest.Report.Replayed
	for i, alert := range newest.Alert.choices {
		if alert.SamePlaces(newest.Alert) {
			answers = append(answers, newest)
			continue
		}
		if i >= mostChoices || i > 0 && newest.hasOtherPeerIn(alert) {
			continue
		}
		answer, err := p.judge(v, alert, false)
		if errors.Is(err, errNoSplitYet) {
			continue
		} else if err != nil || answer.Alert == nil {
			return answer, err
		}
		answers, replayed = append(answers, answer), replayed+answer.Report.Replayed
	}
	chosen := newest // since an older place with no split doesn't clear a later one
	if len(answers) > 0 && (answers[0].Alert.Meaning == Diverged || answers[0].Alert.Meaning == Incomparable) {
		chosen = answers[0]
	}
	a := chosen.Alert
	a.SoughtFrom, a.Unjudged = newest.Alert.SoughtFrom, len(newest.Alert.choices)-len(answers)
	chosen.Report.Replayed = replayed
	told := []string{chosen.asOther().cause()}
	for _, answer := range answers {
		if other := answer.asOther(); !slices.Contains(told, other.cause()) {
			told, a.Others = append(told, other.cause()), append(a.Others, other)
		}
	}
	return chosen, nil
}

// hasOtherPeerIn reports whether a pair keeps the state that the answer blames or misses, and only takes its peer from
// another replica. A hash that names no replica lies on every sound one, and each verdict would repeat the scan and the waits.
func (a Answer) hasOtherPeerIn(pair *Alert) bool {
	var atFault string
	if c := cmp.Or(a.asOther().Split, a.Report.Suspect); c != nil {
		atFault = c.Replica
	} else if len(a.Report.Missing) > 0 {
		atFault = a.Report.Missing[0].Replica
	}
	ours, theirs := a.Alert.States(), pair.States()
	for i, state := range ours {
		if state.Replica == atFault && theirs[i] == state && theirs[1-i].Replica != ours[1-i].Replica {
			return true
		}
	}
	return false
}

func (a Answer) asOther() OtherPlace {
	other := OtherPlace{Meaning: a.Alert.Meaning, Hashes: a.Alert.Hashes, Reason: a.Report.Reason}
	switch other.Meaning {
	case Diverged:
		other.Split = cmp.Or(a.Report.Lasting, a.Report.Culprit)
	case Behind:
		other.Lacks = &a.Report.Behind[0]
	case Same, NotFound, Incomparable:
	}
	return other
}

// cause is equal for two pairs that lead to the same events.
func (o OtherPlace) cause() string {
	switch c := o.Split; {
	case o.Lacks != nil:
		return fmt.Sprintln(o.Meaning, o.Lacks.First)
	case c == nil:
		return string(o.Meaning)
	case c.ID == nil:
		return fmt.Sprintf("%s %q %q", c.Kind, c.Replica, c.Keys)
	case c.With != nil:
		return fmt.Sprintf("%q %q", min(c.ID.String(), c.With.String()), max(c.ID.String(), c.With.String()))
	default:
		return fmt.Sprintf("%q", c.ID)
	}
}

// positionsOf returns the last of some places on each replica.
func positionsOf(places []history.Place) map[string]history.Pos {
	positions := map[string]history.Pos{}
	for _, at := range places {
		positions[at.Replica] = max(positions[at.Replica], at.Pos)
	}
	return positions
}
