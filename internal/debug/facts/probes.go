package facts

import (
	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/report"
)

// AllEvents is more than any lineage has, so a probe there is at the ends.
const AllEvents = ^uint64(0) >> 2

// Probe is two lineages' state hashes at a cut that neither need have passed through.
type Probe struct {
	Cut   *history.Cut
	Lives [2]*lineage.Life
	At    [2]replay.AtCut
}

// Sure reports whether both hashes are known.
func (p Probe) Sure() bool { return p.At[0].Sure && p.At[1].Sure }

// Equal reports whether both hashes are known, and the same.
func (p Probe) Equal() bool { return p.Sure() && p.At[0].Hash == p.At[1].Hash }

// Near returns the life of a lineage that had about some number of events, and the position at which it did.
func (e *End) Near(events uint64) (*lineage.Life, history.Pos) {
	life, through := e.Life, e.Pos
	for life.Source != nil && life.Size > events {
		life, through = life.Source, life.From.Pos
	}
	return life, min(life.Base+history.Pos(events-min(events, life.Size)), through)
}

// Construct gives two lineages' states when each had about some number of events. Its cut is the one that choose makes of those that both had.
func (in *Input) Construct(pair [2]*End, events uint64, choose func(*history.Cut) *history.Cut) (p Probe, err error) {
	var cuts [2]*history.Cut
	var hints [2]history.Pos
	err = wait.Each([]int{0, 1}, func(side int) error {
		p.Lives[side], hints[side] = pair[side].Near(events)
		progress, err := p.Lives[side].Log.ProgressAt(hints[side])
		if err == nil {
			cuts[side] = progress.Cut
		}
		return err
	})
	if err != nil {
		return p, err
	}
	p.Cut = choose(cuts[0].Intersect(cuts[1]))
	if in.Extent.Until != nil {
		p.Cut = p.Cut.Intersect(in.Extent.Until)
	}
	err = wait.Each([]int{0, 1}, func(side int) (err error) {
		if !p.Lives[side].Root().FollowsGap() && !p.Lives[side].Root().Attached {
			if p.At[side], err = in.Replayer.HashAt(p.Lives[side].Life, p.Cut, hints[side]); err == nil {
				err = p.At[side].Rebase(p.Lives[side].Life)
			}
		}
		return err
	})
	return p, err
}

// ProbeAt constructs two lineages' states at the events that both had when each had about some number.
// Left out, a skipped event would hide its split, and have the other side read everything after it.
func (in *Input) ProbeAt(pair [2]*End, events uint64) (Probe, error) {
	return in.Construct(pair, events, (*history.Cut).Filled)
}

// Reported gives a sure probe in a report's form.
func (p Probe) Reported() report.Probe {
	return report.Probe{
		Replicas: [2]string{p.Lives[0].Begins.Replica, p.Lives[1].Begins.Replica}, Events: p.Cut.Size(), Hashes: [2]history.StateHash{p.At[0].Hash, p.At[1].Hash},
	}
}
