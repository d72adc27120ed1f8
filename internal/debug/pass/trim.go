package pass

import (
	"slices"

	"example.com/splitpoint/internal/debug/judge"
)

// Steps wait until every lane has their events. So where many lanes have ended in turn, two of them hold a long
// run of equal steps, and the further one a long tail. Judging all that for each pair would cost the cube of their number.

// untrimmedLanes is how many have too few pairs for that to matter.
const untrimmedLanes = 8

// trimmed returns two lanes' sides for their last match, without the steps that can't bear on it.
func (p *Pass) trimmed(pair *judge.Pair, sides [2]judge.Side) [2]judge.Side {
	exhaustive := p.opt.ReplayTwins || p.opt.Oracle && !p.opt.Bounded
	if len(p.lanes) <= untrimmedLanes || exhaustive || p.opt.Limit != nil {
		return sides
	} else if !pair.Empty() || !isPlain(sides[0]) || !isPlain(sides[1]) {
		return sides
	}
	sides = withoutTwins(sides)
	for i, side := range sides {
		if !slices.ContainsFunc(side.Steps, func(s *judge.Step) bool { return !s.Floats() }) {
			sides[1-i].Steps = firstUses(sides[1-i].Steps)
		}
	}
	return sides
}

// isPlain reports whether a side is judged by its keys alone, and by no hash.
func isPlain(s judge.Side) bool {
	return s.Root.Sight == judge.Plain && s.Lost == nil && !s.Whole && !s.Owned && len(s.Hidden) == 0
}

// withoutTwins drops the equal steps with which both sides begin, as a match of just those two would.
func withoutTwins(sides [2]judge.Side) [2]judge.Side {
	var floats [2][]*judge.Step
	rest, matched := [2][]*judge.Step{sides[0].Steps, sides[1].Steps}, [2]uint64{}
	odd := map[string]bool{}
	for _, side := range sides {
		for key := range side.Held {
			odd[key] = true
		}
	}
	sameUse := func(x, y judge.Use) bool {
		return x.Before == y.Before && x.After == y.After && x.Key == y.Key && !x.Unlisted && !y.Unlisted && !odd[x.Key]
	}
	isWhole := func(s *judge.Step) bool { return s.Kind == judge.Applied && s.Thinned == nil }
	for {
		for i := range rest {
			for ; len(rest[i]) > 0 && rest[i][0].Floats(); rest[i] = rest[i][1:] {
				floats[i], odd[rest[i][0].Uses[0].Key] = append(floats[i], rest[i][0]), true
			}
		}
		if len(rest[0]) == 0 || len(rest[1]) == 0 {
			break
		}
		x, y := rest[0][0], rest[1][0]
		if !isWhole(x) || !isWhole(y) || x.Dot != y.Dot || x.Payload != y.Payload || !slices.EqualFunc(x.Uses, y.Uses, sameUse) {
			break
		}
		rest, matched = [2][]*judge.Step{rest[0][1:], rest[1][1:]}, [2]uint64{x.N, y.N}
	}
	for i := range sides {
		lineage := *sides[i].Lineage
		lineage.Matched = max(lineage.Matched, matched[i])
		sides[i].Lineage, sides[i].Steps = &lineage, append(floats[i], rest[i]...)
	}
	return sides
}

// firstUses keeps, of steps that all lie past the range, those that show what a key held at its end.
func firstUses(steps []*judge.Step) []*judge.Step {
	if slices.ContainsFunc(steps, func(s *judge.Step) bool {
		return s.Kind == judge.Skipped || s.Kind == judge.Repeated || s.Thinned != nil
	}) {
		return steps
	}
	used := map[string]bool{}
	return slices.DeleteFunc(steps, func(s *judge.Step) bool {
		known := len(used)
		for _, use := range s.Uses {
			if !use.Unlisted && !s.Floats() {
				used[use.Key] = true
			}
		}
		return !s.Floats() && known > 0 && len(used) == known
	})
}
