package bench

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/splitpoint/internal/debug/report"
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
func (q *question) judge(r *report.Report) error {
	want := map[string]report.Outcome{groupSplit: report.Split, groupEarlier: report.Refused}[q.group()]
	if want = cmp.Or(want, report.Agree); r.Outcome != want || want == report.Refused && r.Reason != source.Earlier {
		return fmt.Errorf("want %s, got %s %s %s%s", q.wanted(), r.Outcome, r.Reason, r.Detail, describe(r.Culprit))
	}
	if want != report.Split {
		return nil
	}
	at := slices.IndexFunc(q.want.Earliest, func(s *sim.Split) bool { return matches(r.Culprit, s) })
	if at < 0 {
		return fmt.Errorf("want %s, got %s", q.wanted(), describe(r.Culprit))
	}
	healed := !slices.Contains(q.want.Lasting, q.want.Earliest[at])
	if r.Culprit.Healed != report.HealedIf(healed) {
		return fmt.Errorf("want healed %v for %s", healed, describe(r.Culprit))
	}
	if r.Lasting == nil && healed && len(q.want.FirstLasting) > 0 {
		return fmt.Errorf("want a lasting split beside %s", describe(r.Culprit))
	}
	if r.Lasting != nil && !slices.ContainsFunc(q.want.FirstLasting, func(s *sim.Split) bool { return matches(r.Lasting, s) }) {
		return fmt.Errorf("%s is not the earliest lasting split", describe(r.Lasting))
	}
	return nil
}

func matches(c *report.Culprit, s *sim.Split) bool {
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

func describe(c *report.Culprit) string {
	if c == nil {
		return ""
	}
	return fmt.Sprintf("%s %v on %q at %v", c.Kind, c.ID, c.Replica, c.Positions)
}
