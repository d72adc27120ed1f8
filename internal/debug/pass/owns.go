package pass

import (
	"slices"
	"sort"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
)

// countSkips adds some Skipped steps to the lane's own hashes, from the records that showed them on.
func (l *lane) countSkips(steps []*judge.Step, origins *history.Origins) {
	slices.SortFunc(steps, judge.CompareSteps)
	var sum judge.Events
	take := func(through uint64) {
		for ; len(steps) > 0 && steps[0].N <= through; steps = steps[1:] {
			id := origins.ID(steps[0].Dot)
			sum = sum.Add(judge.Events{Size: 1, Digest: digest(id, id.Seq)})
		}
	}
	for i := range l.Owns {
		take(l.Owns[i].N)
		l.Owns[i].Skipped = l.Owns[i].Skipped.Add(sum)
	}
	take(l.N)
	l.Skips = l.Skips.Add(sum)
}

// takeOwns gives each side its lane's own hashes. The lane keeps those that some lane may yet give another at the same cut.
func (p *Pass) takeOwns(sides []judge.Side) {
	if !slices.ContainsFunc(p.lanes, func(l *lane) bool { return len(l.Owns) > 0 }) {
		return
	}
	applied, passed, stated := ^uint64(0), ^uint64(0), ^uint64(0)
	for _, l := range p.lanes {
		applied, passed = min(applied, l.Size), min(passed, l.Size+l.Skips.Size)
		stated = min(stated, l.Size+l.Skips.Size+l.unlogged().Size)
		doubted := p.firstDoubt(l)
		if i := sort.Search(len(l.Owns), func(i int) bool { return l.Owns[i].N >= doubted }); i < len(l.Owns) {
			applied, passed = min(applied, l.Owns[i].Applied.Size), min(passed, l.Owns[i].Passed().Size)
			stated = min(stated, l.Owns[i].Stated().Size)
		}
	}
	for i, l := range p.lanes {
		due := sort.Search(len(l.Owns), func(i int) bool {
			own := &l.Owns[i]
			return own.Applied.Size >= applied || own.Passed().Size >= passed || own.Stated().Size >= stated
		})
		sides[i].Owns, sides[i].Undue, l.Owns = l.Owns, len(l.Owns)-due, slices.Clone(l.Owns[due:])
	}
}

// firstDoubt returns the N from which a lane may turn out to have skipped an event that another has applied.
func (p *Pass) firstDoubt(l *lane) uint64 {
	first := ^uint64(0)
	if len(l.Owns) == 0 || l.decided() {
		return first
	}
	for _, other := range p.lanes {
		for _, step := range other.Steps {
			if step.Kind == judge.Applied && l.undecided(step.Dot) {
				first = min(first, l.witness(step.Dot).N)
			}
		}
	}
	return first
}
