package pass

import "example.com/splitpoint/internal/debug/judge"

// parallelPairs is the most pairs that are judged at once. Five replicas make ten.
const parallelPairs = 16

// trial is what the judge gets of one pair of lanes, in the pair's order.
type trial struct {
	pair  *pairing
	sides [2]judge.Side
}

// judgePairs hands each pair of lanes' marked steps to the judge, with the own hashes that all lanes have passed.
func (p *Pass) judgePairs(sides []judge.Side) error {
	p.takeOwns(sides)
	trials := p.trials(sides)
	if len(trials) == 0 {
		return nil
	}
	width := p.replayWidth(parallelPairs)
	// With no forest at hand, a judge may have to open the room.
	if len(sides[0].Steps) < replaysEach || len(trials) > parallelPairs || p.forest == nil {
		width = inTurn
	}
	err := p.each(len(trials), width, (*Pass).judgeWorker, func(w *worker, i int) (err error) {
		if err := p.interrupted(); err != nil {
			return err
		}
		w.incidents, err = w.judge.Match(&trials[i].pair.Pair, trials[i].sides)
		return err
	})
	for _, t := range trials {
		if t.pair.Empty() {
			delete(p.pairs, t.pair.id())
		} else {
			p.pairs[t.pair.id()] = t.pair
		}
	}
	return err
}

// trials lists the pairs in which the judge may find something.
func (p *Pass) trials(sides []judge.Side) (trials []trial) {
	busy := false
	ownsDue := func(i int) int { return len(sides[i].Owns) - sides[i].Undue }
	signatures := make([]uint64, len(sides))
	for i, side := range sides {
		busy = busy || ownsDue(i)+len(side.Steps) > 0
		signatures[i] = signature(side)
	}
	for i := 0; i < len(sides) && busy; i++ {
		for j := i + 1; j < len(sides); j++ {
			id := pairOf(p.lanes[i], p.lanes[j])
			alike := signatures[i] == signatures[j] && ownsDue(i)+ownsDue(j) == 0
			if alike && (len(p.pairs) == 0 || p.pairs[id] == nil) {
				continue
			}
			pair, both := p.pairs[id], [2]judge.Side{sides[i], sides[j]}
			if pair == nil {
				pair = p.newPair(i, j)
			}
			if pair.Lanes[0] != p.lanes[i].ID {
				both = [2]judge.Side{sides[j], sides[i]}
			}
			trials = append(trials, trial{pair, both})
		}
	}
	return trials
}

// signature is equal for two sides that took the same steps from the same values.
func signature(side judge.Side) (sum uint64) {
	for _, step := range side.Steps {
		sum = mix(mix(mix(mix(sum, uint64(step.Kind)), uint64(step.Dot.Origin)), step.Dot.Seq), step.Payload)
		if step.Kind == judge.Seen { // one may be the source of the other
			sum = mix(mix(sum, nameOf(step.At.Replica)[0]), uint64(step.At.Pos))
		}
		for _, use := range step.Uses {
			sum = mix(mix(mix(sum, use.Before), use.After), side.Held[use.Key].Hash)
		}
	}
	return sum
}
