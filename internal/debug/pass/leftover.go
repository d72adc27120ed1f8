package pass

import (
	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
)

// The screen sees only the events that all lanes have. The others are left over when a lane ends, as all are that follow
// a handover. The judge then takes them pair by pair, and neither counts them nor replays those that were recorded alike.

// countLeftovers counts as examined the waiting events that two lanes have.
func (p *Pass) countLeftovers() {
	lanes := map[history.Dot]int{}
	for _, l := range p.lanes {
		for _, step := range l.Steps {
			if step.Kind != judge.Applied {
				continue
			}
			if lanes[step.Dot]++; lanes[step.Dot] == 2 {
				p.Examined++
			}
		}
	}
}

// replayLeftovers replays each distinct record that waits on some lanes, if the options ask for every one.
func (p *Pass) replayLeftovers(lanes ...*lane) error {
	if !p.opt.ReplayTwins || p.opt.Oracle {
		return nil
	}
	type record struct {
		dot    history.Dot
		digest uint64
	}
	var steps []*judge.Step
	seen := map[record]bool{}
	for _, l := range lanes {
		for _, step := range l.Steps {
			r := record{step.Dot, step.Payload}
			for _, use := range step.Uses {
				r.digest = mix(mix(r.digest, use.Before), use.After)
			}
			if step.Kind == judge.Applied && !seen[r] && !step.Sound && !step.Wrong {
				seen[r], steps = true, append(steps, step)
			}
		}
	}
	return p.verify(steps, nil)
}
