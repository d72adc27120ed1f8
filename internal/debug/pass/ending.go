package pass

import "example.com/splitpoint/internal/debug/judge"

// A range that ends inside a partition leaves all of that waiting, and each pair's last match goes through it.
// Once no lane reads on, those don't bear on each other, so a query judges them side by side.
// They share what they learn of a record's own replay. So the count of replays, and nothing else, depends on which is first.

// Pairs end side by side if a lane has at least leastEnding steps waiting, and only as many as have mostEnding between them.
const leastEnding, mostEnding = 1 << 10, 1 << 21

// ending is the last match of two lanes.
type ending struct {
	pair      *pairing
	lanes     [2]*lane // in the pair's order
	incidents []*judge.Incident
}

// endingOf returns that of the lanes at two indexes, yet to be judged, or nil if they have nothing to compare.
func (p *Pass) endingOf(i, j int) *ending {
	x, y := p.lanes[i], p.lanes[j]
	pair := p.pairs[pairOf(x, y)]
	if x == y || pair == nil && x.settled() && y.settled() {
		return nil
	} else if pair == nil {
		pair = p.newPair(i, j)
	}
	return &ending{pair: pair, lanes: pair.arrange(x, y)}
}

func (p *Pass) judgeEnding(w *worker, end *ending) (err error) {
	if err := p.interrupted(); err != nil {
		return err
	}
	end.incidents, err = w.judge.End(&end.pair.Pair, p.trimmed(&end.pair.Pair, [2]judge.Side{end.lanes[0].Side, end.lanes[1].Side}))
	return err
}

// judgeEndingsAhead judges the endings of all pairs at once, or of none where that doesn't pay.
func (p *Pass) judgeEndingsAhead() (map[[2]uint32]*ending, error) {
	longest := 0
	for _, l := range p.lanes {
		longest = max(longest, len(l.Steps))
	}
	// A sweeper stores its count of replays, and an oracle's lanes hold all that it can afford.
	isForAQuery := p.forest != nil && !p.opt.Growing && p.opt.Evidence == nil && !p.opt.Oracle
	if !isForAQuery || longest < leastEnding || len(p.lanes) > untrimmedLanes {
		return nil, nil
	}
	var endings []*ending
	ahead := map[[2]uint32]*ending{}
	for i := range p.lanes {
		for j := i + 1; j < len(p.lanes); j++ {
			if end := p.endingOf(i, j); end != nil {
				endings, ahead[end.pair.id()] = append(endings, end), end
			}
		}
	}
	width := p.replayWidth(min(parallelPairs, mostEnding/(2*longest)))
	return ahead, p.each(len(endings), width, (*Pass).judgeWorker, func(w *worker, i int) error { return p.judgeEnding(w, endings[i]) })
}
