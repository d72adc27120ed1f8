package pass

import (
	"cmp"
	"slices"

	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/timeline"
)

// After a long partition many keys are thinned at once, and each one's records lie all along it. That is more than the
// room's cache holds, so key by key each would decode the whole partition again. Their records are gathered in one reading.

// gatheredBytes bounds the records that are gathered at a time.
const gatheredBytes = 128 << 20

// gather has entry answer from memory for as many of some keys' strands as fit, from the first on. It returns how many those are.
func (p *Pass) gather(keys []string, strands map[string][]strand) (count int, err error) {
	p.gathered = nil
	var absent []*judge.Step
	most := 0
	for _, key := range keys {
		more := absent
		for _, s := range strands[key] {
			for _, step := range s.steps {
				if step.Entry == nil && step.Kind == judge.Applied && !settled(step) {
					more = append(more, step)
				}
			}
		}
		if most == 0 && len(more) > 0 {
			sample, err := p.entry(more[0])
			if err != nil {
				return 0, err
			}
			most = gatheredBytes/max(int(sample.Weight), 1) + 1
		}
		if len(more) > most {
			break
		}
		absent, count = more, count+1
	}
	if count <= 1 { // one key's records are read in order anyway
		return 1, nil
	}
	slices.SortFunc(absent, comparePositions)
	gathered, weight := make(map[*judge.Step]*timeline.Entry, len(absent)), 0
	for _, step := range absent {
		e, err := p.entry(step)
		if err != nil {
			return 0, err
		}
		if weight += int(e.Weight); weight > 2*gatheredBytes { // the sample was light
			break
		}
		if !e.Whole() {
			gathered[step] = detach(e)
		}
	}
	p.gathered = gathered
	return count, nil
}

// comparePositions orders steps as blocks hold their records: one mostly has the same positions of all logs.
func comparePositions(x, y *judge.Step) int { return cmp.Compare(x.At.Pos, y.At.Pos) }

// detach copies a record, so that it holds on to nothing else that was read.
func detach(e *timeline.Entry) *timeline.Entry {
	return &timeline.Entry{Record: e.Clone(), Rounding: e.Rounding, Dot: e.Dot, ParentDots: slices.Clone(e.ParentDots)}
}
