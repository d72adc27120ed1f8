package bench

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"time"

	"example.com/splitpoint/internal/sim"
	"example.com/splitpoint/internal/source"
	"example.com/splitpoint/internal/verdict"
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

// judge returns nil for a right report, and otherwise what is wrong with it.
func (q *question) judge(report *verdict.Report) error {
	want := map[string]verdict.Outcome{groupSplit: verdict.Split, groupEarlier: verdict.Refused}[q.group()]
	if want = cmp.Or(want, verdict.Agree); report.Outcome != want || want == verdict.Refused && report.Reason != source.Earlier {
		return fmt.Errorf("want %s, got %s %s %s%s", q.group(), report.Outcome, report.Reason, report.Detail, describe(report.Culprit))
	}
	if want != verdict.Split {
		return nil
	}
	at := slices.IndexFunc(q.want.Earliest, func(s *sim.Split) bool { return matches(report.Culprit, s) })
	if at < 0 {
		s := q.want.Earliest[0]
		return fmt.Errorf("want %s %v on %q at %v, got %s", s.Kind, s.ID, s.Replica, s.Positions, describe(report.Culprit))
	}
	healed := !slices.Contains(q.want.Lasting, q.want.Earliest[at])
	if report.Culprit.Healed != healed {
		return fmt.Errorf("want healed %v for %s", healed, describe(report.Culprit))
	}
	if report.Lasting == nil && healed && len(q.want.Lasting) > 0 {
		return fmt.Errorf("want a lasting split beside %s", describe(report.Culprit))
	}
	if report.Lasting != nil && !q.want.Earlier && !slices.ContainsFunc(q.want.Lasting, func(s *sim.Split) bool { return matches(report.Lasting, s) }) {
		return fmt.Errorf("%s is not a lasting split", describe(report.Lasting))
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

// asker draws questions about a room, and never the same one twice.
type asker struct {
	truth  *sim.Truth
	random *rand.Rand
	points map[string][]sim.Point // by replica, in order
	asked  map[string]bool
}

func newAsker(truth *sim.Truth, seed uint64) *asker {
	a := &asker{truth: truth, random: rand.New(rand.NewPCG(seed, 1)), points: map[string][]sim.Point{}, asked: map[string]bool{}}
	for _, p := range truth.Points {
		// A bound between an order split's two events has no one right answer.
		r := slices.Index(truth.Replicas, p.Replica)
		if !slices.ContainsFunc(truth.Splits[:min(len(truth.Splits), roomFaults)], func(s *sim.Split) bool {
			return s.Kind == sim.Order && (s.Positions[r] == p.Pos || s.WithPositions[r] == p.Pos)
		}) {
			a.points[p.Replica] = append(a.points[p.Replica], p)
		}
	}
	return a
}

// ask returns up to count questions, starting with the whole room if that is still new.
func (a *asker) ask(count int) []question {
	const tries = 30 // for each question
	var questions, surplus []question
	taken := map[string]int{}
	for try := 0; len(questions) < count && try < tries*count; try++ {
		r := sim.Range{}
		if try > 0 {
			r = a.drawRange()
		}
		q := a.phrase(r)
		switch text := strings.Join(q.args, " "); {
		case a.asked[text]:
		case taken[q.group()]*20 < groupShares[q.group()]*count:
			a.asked[text], questions = true, append(questions, q)
			taken[q.group()]++
		case len(surplus) < count:
			a.asked[text], surplus = true, append(surplus, q)
		case len(a.truth.Splits) > roomFaults && try > 3*count:
			try = tries * count // each try goes through all the splits, which is too slow to be choosy
		}
	}
	return append(questions, surplus[:min(len(surplus), count-len(questions))]...)
}

func (a *asker) drawRange() (r sim.Range) {
	replicas := slices.Clone(a.truth.Replicas)
	if a.random.IntN(2) == 0 {
		a.random.Shuffle(len(replicas), func(i, j int) { replicas[i], replicas[j] = replicas[j], replicas[i] })
		replicas = replicas[:2+a.random.IntN(len(replicas)-1)]
		r.Replicas = replicas
	}
	points := a.points[replicas[a.random.IntN(len(replicas))]]
	if len(points) < 2 {
		return r
	}
	from := a.random.IntN(len(points) - 1)
	if a.random.IntN(10) == 0 {
		from = -1
	} else {
		r.Since = &points[from]
	}
	if left := len(points) - from - 1; a.random.IntN(2) == 0 {
		r.Until = &points[from+1+a.random.IntN(1+a.random.IntN(left))] // short ranges more often
	}
	return r
}

func (a *asker) phrase(r sim.Range) question {
	q := question{args: append([]string{a.truth.Room}, r.Replicas...), want: a.truth.Expect(r), until: r.Until}
	for _, bound := range []struct {
		flag  string
		point *sim.Point
	}{{"--since", r.Since}, {"--until", r.Until}} {
		switch p := bound.point; {
		case p == nil:
		case a.random.IntN(3) == 0 && a.quietAround(p.Time):
			q.args = append(q.args, bound.flag, p.Time.Format(time.RFC3339Nano))
		default:
			q.args = append(q.args, bound.flag, fmt.Sprintf("%s:%d", p.Replica, p.Pos))
		}
	}
	return q
}

// quietAround reports whether no split begins or heals near a time. A time
// stands for another cut on each replica, and the truth knows only some of them.
func (a *asker) quietAround(t time.Time) bool {
	var cuts []sim.Clock
	for _, points := range a.points {
		after := sort.Search(len(points), func(i int) bool { return points[i].Time.After(t) })
		before := sort.Search(len(points), func(i int) bool { return !points[i].Time.Before(t) }) - 1
		if before < 0 || after == len(points) {
			return false
		}
		cuts = append(cuts, points[before].Before, points[after].Cut)
	}
	return !slices.ContainsFunc(a.truth.Splits, func(s *sim.Split) bool {
		return slices.ContainsFunc(cuts, func(cut sim.Clock) bool {
			return cut.Covers(s.Clock) != cuts[0].Covers(s.Clock) || cut.Covers(s.WithClock) != cuts[0].Covers(s.WithClock) || s.HealedAt(cut) != s.HealedAt(cuts[0])
		})
	})
}
