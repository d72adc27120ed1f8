package verdict

import (
	"cmp"
	"context"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/proof"
	"example.com/splitpoint/internal/debug/report"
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
	return in.conclude(func() error {
		room, err := timeline.Open(ctx, src, q.Room)
		if err != nil {
			return err
		}
		in.report.Outcome = report.Agree
		forest, err := lineage.Trace(room)
		if err != nil {
			return err
		}
		reaches, err := reachesWhole(forest, peer, at)
		if err != nil {
			return err
		}
		if agreed && reaches && peer.Replica != at.Replica {
			return nil
		}
		c, claim, shown, err := describeLone(forest, at)
		if err != nil {
			return err
		}
		c.Evidence.Pair = [2]string{peer.Replica, at.Replica}
		if err := in.prove(room, claim, c); err != nil {
			return err
		}
		return in.admitLone(room, c, shown, peer)
	})
}

// admitLone reports a drift that no pass has found, if it passes the gate. Shown has a split for each of its keys.
func (in *inquiry) admitLone(room *timeline.Room, c *report.Culprit, shown []*judge.Split, peer history.Place) error {
	at := shown[0].Shown()
	in.Since, in.Until, in.States = Bound{}, Bound{}, []history.Place{peer, at}
	if err := in.measure(room.Head()); err != nil {
		return err
	} else if len(in.extent.missing) > 0 {
		return refuse(in.extent.missing)
	}
	for _, e := range in.extent.ends {
		if err := in.extent.ProbeStart(e.life.Root()); err != nil {
			return err
		}
	}
	incident := &judge.Incident{Splits: shown, Sides: [2]history.Place{peer, at}, Damage: c.Keys}
	f, err := in.analyze(passResult{closed: []*judge.Incident{incident}})
	if err != nil {
		return err
	}
	found := f.bySplit[shown[0]]
	if found == nil {
		in.report.Outcome = report.Agree
		return nil
	}
	if err := f.gate.refuseAcrossSeam(found); err != nil {
		return err
	}
	doubt, err := f.gate.doubt(found)
	if err != nil {
		return err
	} else if doubt != nil {
		doubt.suspect = c
		return doubt
	}
	convicted, err := f.blame.convicts(found)
	if err != nil {
		return err
	} else if !convicted {
		c.Replica = ""
	}
	f.describer.noteTags(c)
	in.report.Outcome, in.report.Culprit = report.Split, c
	return nil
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

// describeLone names the keys that a record didn't find as its lineage had left them, and gives that as the judge would.
func describeLone(forest *lineage.Forest, at history.Place) (*report.Culprit, *proof.Claim, []*judge.Split, error) {
	e, err := forest.Entry(at)
	if err != nil {
		return nil, nil, nil, err
	}
	c := &report.Culprit{Kind: report.Drift, Replica: at.Replica, Keys: []string{}, Positions: map[string]history.Pos{at.Replica: at.Pos}, Witnessed: true, Time: timeOf(e)}
	claim := &proof.Claim{Version: proof.Version, Kind: report.Drift, At: [2]history.Place{1: at}}
	var base history.Pos
	if life := forest.At(at); life != nil {
		base = min(life.Base, at.Pos-1)
	}
	keyless := judge.Split{Kind: judge.Drift, Side: 1, ID: e.ID, At: claim.At, Since: [2]history.Pos{1: base}, Witnessed: true}
	var shown []*judge.Split
	for _, change := range e.Changes {
		left, err := forest.Recall(change.Key, at)
		if err != nil {
			return nil, nil, nil, err
		}
		found := hashFound(e, change.Key)
		if !left.Known || left.Hash == found {
			continue
		}
		w := proof.Witness{Key: change.Key}
		if left.At.Pos > 0 {
			last, err := forest.Entry(left.At)
			if err != nil {
				return nil, nil, nil, err
			}
			w.Value = lineage.After(last, w.Key)
		}
		split := keyless
		split.Keys, split.Left, split.Change = []string{w.Key}, left.At, found-left.Hash
		if left.At.Replica == at.Replica {
			split.Since[1] = left.At.Pos
		}
		shown = append(shown, &split)
		c.Keys, claim.From, claim.Left = append(c.Keys, w.Key), append(claim.From, w), append(claim.Left, left.At)
	}
	slices.Sort(c.Keys)
	if len(shown) == 0 { // only a hash shows it
		shown = append(shown, &keyless)
	}
	oldest := slices.MinFunc(shown, func(x, y *judge.Split) int { return cmp.Compare(x.Since[1], y.Since[1]) })
	c.Between = &[2]history.Pos{oldest.Since[1], at.Pos}
	return c, claim, shown, nil
}
