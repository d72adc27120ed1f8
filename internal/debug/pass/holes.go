package pass

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/timeline"
)

// keptMentions bounds what a lane remembers of one origin's holes, which no log may ever fill.
const keptMentions = 4096

// decideHoles gives a lane a step for each event that another has applied, and
// that it has heard of and won't apply. An ended lane won't apply any.
func (p *Pass) decideHoles(ended func(*lane) bool) error {
	for _, l := range p.lanes {
		if !l.Cut.HasHoles() {
			clear(l.heard)
			continue
		}
		if !l.decided() {
			if err := p.decideSkips(l, ended(l)); err != nil {
				return err
			}
		}
		for origin, mentions := range l.heard {
			if l.heard[origin] = slices.DeleteFunc(mentions[max(len(mentions)-keptMentions, 0):], func(m mention) bool { return l.accounts(origin, m) }); len(l.heard[origin]) == 0 {
				delete(l.heard, origin)
			}
		}
	}
	return nil
}

// decided reports whether all the lane's holes are known to be skipped events.
func (l *lane) decided() bool {
	for first, last := range l.Cut.Holes() {
		if !l.skipped.Has(first) || last > first.Seq && !l.accounts(first.Origin, mention{From: first.Seq, Through: last}) {
			return false
		}
	}
	return true
}

// accounts reports whether the lane has applied or skipped all that a mention showed.
func (l *lane) accounts(origin uint32, m mention) bool {
	for dot := (history.Dot{Origin: origin, Seq: m.Through}); dot.Seq >= m.From; dot.Seq-- {
		if !l.Cut.Has(dot) && !l.skipped.Has(dot) {
			return false
		}
	}
	return true
}

// witness returns the first record by which the lane had heard of an event.
func (l *lane) witness(dot history.Dot) mention {
	witness := mention{At: l.Root.At}
	for _, m := range l.heard[dot.Origin] {
		if m.Through >= dot.Seq && (witness.Through == 0 || m.N < witness.N) && (l.Lost == nil || !l.Lost.Reaches(dot)) {
			witness = m
		}
	}
	return witness
}

// decideSkips puts each skipped event before its first descendant. That may be one only through
// other skipped events, so it waits until the other lanes have read those that came to light sooner.
func (p *Pass) decideSkips(l *lane, ended bool) error {
	var skips []*timeline.Entry
	seen, until := map[history.Dot]uint64{}, ^uint64(0)
	for again := true; again; {
		again = false
		for _, other := range p.lanes {
			if other == l {
				continue
			}
			// Backwards, since a skipped event shows that its own ancestors are.
			for _, step := range slices.Backward(other.Steps) {
				if step.Kind != judge.Applied || !l.Cut.Reaches(step.Dot) || l.Cut.Has(step.Dot) || l.skipped.Has(step.Dot) {
					continue
				}
				witness := l.witness(step.Dot)
				n, known := seen[step.Dot]
				if seen[step.Dot] = witness.N; known && n == witness.N {
					continue
				}
				if skipped, sure, err := p.skips(l, step.Dot, witness, ended); err != nil {
					return err
				} else if !skipped {
					if !sure {
						until = min(until, witness.N)
					}
					continue
				}
				e, err := p.Judge.Entry(step)
				if again = true; err != nil {
					return err
				}
				for _, parent := range parents(e) {
					if err := p.mention(l, parent, witness.N, witness.At); err != nil {
						return err
					}
				}
				if !known {
					skips = append(skips, e)
				}
			}
		}
	}
	if len(skips) > 0 && !ended {
		until = min(until, p.firstUnread(l, seen))
	}
	for _, e := range skips {
		if witness := l.witness(e.Dot); witness.N <= until {
			step := l.push(judge.Step{Kind: judge.Skipped, Dot: e.Dot}, 0)
			// In a log that began late, what follows none of its own records came before them.
			if step.N, step.At = witness.N, witness.At; l.Root.Sight == judge.Gapped || l.Root.Sight == judge.Attached && !slices.ContainsFunc(parents(e), l.Cut.Has) {
				step.Kind = judge.Lost
			}
			l.skipped.Add(e.Dot)
		}
	}
	if len(skips) > 0 {
		l.sort()
	}
	return nil
}

func parents(e *timeline.Entry) []history.Dot {
	if e.Dot.Seq == 1 {
		return e.ParentDots
	}
	return append(slices.Clip(e.ParentDots), history.Dot{Origin: e.Dot.Origin, Seq: e.Dot.Seq - 1})
}

// skips reports whether a lane won't fill a hole, and whether that can be told yet.
func (p *Pass) skips(l *lane, dot history.Dot, witness mention, ended bool) (skipped, sure bool, err error) {
	if ended {
		return true, true, nil
	}
	if l.life == nil || p.Hints.Late[dot] || p.Growing && !l.life.Replaced && p.Reach() < l.Size+p.Patience && l.N < witness.N+p.Patience {
		return false, p.Hints.Late[dot], nil
	}
	late, err := l.life.Ahead(l.At.Pos+1, applies(dot))
	return !late, true, err
}

func applies(dot history.Dot) func(first, last *history.Cut) bool {
	return func(first, last *history.Cut) bool { return last.Has(dot) && !first.Has(dot) }
}

// firstUnread returns the N at which a lane first heard of an event that another lane has yet to read.
func (p *Pass) firstUnread(l *lane, read map[history.Dot]uint64) uint64 {
	first := ^uint64(0)
	for origin, mentions := range l.heard {
		for _, m := range mentions {
			dot := history.Dot{Origin: origin, Seq: m.Through}
			if _, known := read[dot]; known || m.N >= first || l.Cut.Has(dot) || l.skipped.Has(dot) {
				continue
			}
			if slices.ContainsFunc(p.lanes, func(other *lane) bool {
				coming, err := other.life.Ahead(other.At.Pos+1, applies(dot))
				return other != l && (coming || err != nil) // whoever reads on meets the error again
			}) {
				first = m.N
			}
		}
	}
	return first
}

// mayYetApply reports whether a lane lacks one of some events, and may yet apply it or hear of it.
func (p *Pass) mayYetApply(l *lane, events *history.Cut) bool {
	lacking := events.Without(l.Cut.Union(l.skipped))
	if lacking.Size() == 0 || l.life == nil || p.Growing && !l.life.Replaced && p.Reach() < events.Size()+p.Patience {
		return lacking.Size() > 0
	}
	unheard := lacking.Without(l.Cut.Filled())
	coming, err := l.life.Ahead(l.At.Pos+1, func(_, last *history.Cut) bool {
		return last.Intersect(lacking).Size()+last.Filled().Intersect(unheard).Size() > 0
	})
	return coming || err != nil // whoever reads on meets the error again
}
