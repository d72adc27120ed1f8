package verdict

import (
	"context"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/culprit"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/ruling"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// LoneDrift proves the drift that a record shows from that record's own lineage, for a peer's
// state whose lineage doesn't go on so far. If it does, and Bisect has agreed there, there is no culprit.
// A record that is no event is taken to show one: the caller has found that its hash is off.
func LoneDrift(ctx context.Context, src source.Source, q Query, at, peer history.Place, agreed bool) (*report.Report, error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	in := newInquiry(ctx, src, q)
	return in.conclude(func() (none ruling.Claim, _ error) {
		room, err := timeline.Open(ctx, src, q.Room)
		if err != nil {
			return none, err
		}
		forest, err := lineage.Trace(room)
		if err != nil {
			return none, err
		}
		reaches, err := reachesWhole(forest, peer, at)
		if err != nil {
			return none, err
		}
		if agreed && reaches && peer.Replica != at.Replica {
			return ruling.Claim{Agrees: true}, nil
		}
		c, claim, shown, err := culprit.DescribeLone(forest, at)
		if err != nil {
			return none, err
		}
		c.Evidence.Pair = [2]string{peer.Replica, at.Replica}
		if err := culprit.Prove(in.input(), room, claim, c); err != nil {
			return none, err
		}
		return in.admitLone(room, c, shown, peer)
	})
}

// admitLone claims a drift that no pass has found, if it passes the gate. Shown has a split for each of its keys.
func (in *inquiry) admitLone(room *timeline.Room, c *report.Culprit, shown []*judge.Split, peer history.Place) (none ruling.Claim, _ error) {
	at := shown[0].Shown()
	in.Since, in.Until, in.States = Bound{}, Bound{}, []history.Place{peer, at}
	if err := in.measure(room.Head()); err != nil {
		return none, err
	} else if len(in.extent.Missing) > 0 {
		return none, ruling.ForMissing(in.extent.Missing)
	}
	for _, e := range in.extent.Ends {
		if err := in.extent.ProbeStart(e.Life.Root()); err != nil {
			return none, err
		}
	}
	incident := &judge.Incident{Splits: shown, Sides: [2]history.Place{peer, at}, Damage: c.Keys}
	f, err := in.analyze(facts.PassResult{Closed: []*judge.Incident{incident}})
	if err != nil {
		return none, err
	}
	found := f.BySplit[shown[0]]
	if found == nil {
		return ruling.Claim{Agrees: true}, nil
	}
	if err := f.Gate.RefuseAcrossSeam(found); err != nil {
		return none, err
	}
	doubt, err := f.Gate.Doubt(found)
	if err != nil {
		return none, err
	} else if doubt != nil {
		return none, doubt.WithSuspect(c)
	}
	convicted, err := f.Blame.Convicts(found)
	if err != nil {
		return none, err
	} else if !convicted {
		c.Replica = ""
	}
	f.Describer.NoteTags(c)
	return ruling.Claim{Culprit: c}, nil
}

// reachesWhole reports whether a state's replica goes on from it, with no gap, to all the events of some place.
func reachesWhole(forest *lineage.Forest, state, at history.Place) (bool, error) {
	own, err := forest.Log(at.Replica)
	if err != nil {
		return false, err
	}
	there, err := own.ProgressAt(at.Pos)
	life := forest.At(state)
	if err != nil || life == nil || len(life.Log.Missing) > 0 {
		return false, err
	}
	for life.Restart() != nil {
		life = life.Restart()
	}
	last, err := life.Last()
	return err == nil && last.Cut.Contains(there.Cut), err
}
