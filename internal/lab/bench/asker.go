package bench

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"time"

	"example.com/splitpoint/internal/lab/sim"
)

// asker draws questions about a room, and never the same one twice.
type asker struct {
	truth  *sim.Truth
	random *rand.Rand
	points map[string][]sim.Point // by replica, in order
	asked  map[string]bool
}

func newAsker(truth *sim.Truth, seed uint64) *asker {
	a := &asker{truth: truth, random: rand.New(rand.NewPCG(seed, 1)), points: map[string][]sim.Point{}, asked: map[string]bool{}}
	twoPart := slices.DeleteFunc(slices.Clone(truth.Splits), func(s *sim.Split) bool { return s.Kind != sim.Order && s.Kind != sim.Duplicate })
	for _, p := range truth.Points {
		if !slices.ContainsFunc(twoPart, func(s *sim.Split) bool { return straddles(s, p) }) {
			a.points[p.Replica] = append(a.points[p.Replica], p)
		}
	}
	return a
}

// straddles reports whether a point lies between an order split's two events, or
// a duplicate's original and its repeat. A bound there has no one right answer.
func straddles(s *sim.Split, p sim.Point) bool {
	begun := p.Cut.Covers(s.Clock) || s.Kind == sim.Order && p.Cut.Covers(s.WithClock)
	over := p.Before.Covers(s.Clock) && p.Before.Covers(s.WithClock) && p.Before.Covers(s.RepeatCut)
	return begun && !over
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
		case a.asked[text] || q.want.Unsure:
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
		stage := func(cut sim.Clock) [4]bool {
			return [4]bool{cut.Covers(s.Clock), cut.Covers(s.WithClock), cut.Covers(s.RepeatCut), s.HealedAt(cut)}
		}
		return slices.ContainsFunc(cuts, func(cut sim.Clock) bool { return stage(cut) != stage(cuts[0]) })
	})
}
