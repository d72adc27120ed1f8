package pass

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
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
		steps := len(l.Steps)
		for found := -1; found < len(l.Steps); {
			found = len(l.Steps)
			for _, other := range p.lanes {
				// Backwards, since a skipped event shows that its own ancestors are.
				for i := len(other.Steps) - 1; i >= 0 && other != l; i-- {
					if step := other.Steps[i]; step.Kind == judge.Applied && l.Cut.Reaches(step.Dot) && !l.Cut.Has(step.Dot) && !l.skipped.Has(step.Dot) {
						if err := p.decide(l, step, ended(l)); err != nil {
							return err
						}
					}
				}
			}
		}
		if len(l.Steps) > steps {
			l.sort()
		}
		for origin, mentions := range l.heard {
			if l.heard[origin] = slices.DeleteFunc(mentions[max(len(mentions)-keptMentions, 0):], func(m mention) bool { return l.accounts(origin, m) }); len(l.heard[origin]) == 0 {
				delete(l.heard, origin)
			}
		}
	}
	return nil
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

// decide looks at one hole, whose event another lane's step has.
func (p *Pass) decide(l *lane, applied *judge.Step, ended bool) error {
	dot, witness := applied.Dot, mention{At: l.Root.At}
	for _, m := range l.heard[dot.Origin] {
		if m.Through >= dot.Seq && (witness.Through == 0 || m.N < witness.N) {
			witness = m
		}
	}
	if l.Lost != nil && l.Lost.Reaches(dot) {
		witness = mention{At: l.Root.At}
	}
	if !ended {
		if l.life == nil || p.Hints.Late[dot] || p.Growing && !l.life.Replaced && p.Reach() < l.Size+p.Patience && l.N < witness.N+p.Patience {
			return nil
		}
		late, err := l.life.Ahead(l.At.Pos+1, func(first, last *history.Cut) bool { return last.Has(dot) && !first.Has(dot) })
		if late || err != nil {
			return err
		}
	}
	e, err := p.Judge.Entry(applied)
	if err != nil {
		return err
	}
	follows := false // one of the lane's own records
	for _, parent := range append(slices.Clip(e.ParentDots), history.Dot{Origin: dot.Origin, Seq: dot.Seq - 1}) {
		follows = follows || parent.Seq > 0 && l.Cut.Has(parent)
		if parent.Seq > 0 {
			if err := p.mention(l, parent, witness.N, witness.At); err != nil {
				return err
			}
		}
	}
	step := l.push(judge.Step{Kind: judge.Skipped, Dot: dot}, 0)
	if step.N, step.At = witness.N, witness.At; l.Root.Sight == judge.Gapped || l.Root.Sight == judge.Attached && !follows {
		step.Kind = judge.Lost
	}
	l.skipped.Add(dot)
	return nil
}
