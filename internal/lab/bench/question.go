package bench

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/lab/sim"
)

// question is a query whose answer is known.
type question struct {
	args  []string // of `splitpoint bisect`
	want  sim.Expected
	until *sim.Point
}

// The groups that questions are reported in.
const (
	groupSplit     = "split"
	groupAgreeOpen = "agree, to the end"
	groupAgree     = "agree, with --until"
	groupEarlier   = "refused as earlier"
)

// groupShares is how many of twenty questions each group gets, where a room allows.
var groupShares = map[string]int{groupSplit: 15, groupAgreeOpen: 2, groupAgree: 2, groupEarlier: 1}

func (q *question) group() string {
	switch {
	case len(q.want.Earliest) > 0:
		return groupSplit
	case q.want.Earlier:
		return groupEarlier
	case q.until == nil:
		return groupAgreeOpen
	default:
		return groupAgree
	}
}

func (q *question) wanted() string {
	if len(q.want.Earliest) == 0 {
		return q.group()
	}
	s := q.want.Earliest[0]
	return fmt.Sprintf("%s %v on %q at %v", s.Kind, s.ID, s.Replica, s.Positions)
}

// judge returns nil for a right report, and otherwise what is wrong with it.
func (q *question) judge(report *verdict.Report) error {
	want := map[string]verdict.Outcome{groupSplit: verdict.Split, groupEarlier: verdict.Refused}[q.group()]
	if want = cmp.Or(want, verdict.Agree); report.Outcome != want || want == verdict.Refused && report.Reason != source.Earlier {
		return fmt.Errorf("want %s, got %s %s %s%s", q.wanted(), report.Outcome, report.Reason, report.Detail, describe(report.Culprit))
	}
	if want != verdict.Split {
		return nil
	}
	at := slices.IndexFunc(q.want.Earliest, func(s *sim.Split) bool { return matches(report.Culprit, s) })
	if at < 0 {
		return fmt.Errorf("want %s, got %s", q.wanted(), describe(report.Culprit))
	}
	healed := !slices.Contains(q.want.Lasting, q.want.Earliest[at])
	if report.Culprit.Healed != verdict.HealedIf(healed) {
		return fmt.Errorf("want healed %v for %s", healed, describe(report.Culprit))
	}
	if report.Lasting == nil && healed && len(q.want.FirstLasting) > 0 {
		return fmt.Errorf("want a lasting split beside %s", describe(report.Culprit))
	}
	if report.Lasting != nil && !slices.ContainsFunc(q.want.FirstLasting, func(s *sim.Split) bool { return matches(report.Lasting, s) }) {
		return fmt.Errorf("%s is not the earliest lasting split", describe(report.Lasting))
	}
	return nil
}

func matches(c *verdict.Culprit, s *sim.Split) bool {
	switch {
	case c == nil || string(c.Kind) != string(s.Kind):
		return false
	case s.Kind == sim.Drift:
		return c.Replica == s.Replica && c.Between != nil && *c.Between == *s.Between
	case c.ID == nil:
		return false
	case s.Kind == sim.Order:
		return c.With != nil && (*c.ID == *s.ID && *c.With == *s.With || *c.ID == *s.With && *c.With == *s.ID)
	default:
		return *c.ID == *s.ID && (s.Kind == sim.Content || c.Replica == s.Replica)
	}
}

func describe(c *verdict.Culprit) string {
	if c == nil {
		return ""
	}
	return fmt.Sprintf("%s %v on %q at %v", c.Kind, c.ID, c.Replica, c.Positions)
}
