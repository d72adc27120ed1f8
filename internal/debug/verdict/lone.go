package verdict

import (
	"context"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// LoneDrift proves the drift that a record shows from that record's own lineage, for a peer's
// state whose lineage doesn't go on so far. If it does, and Bisect has agreed there, there is no culprit.
// A record that is no event is taken to show one: the caller has found that its hash is off.
func LoneDrift(ctx context.Context, src source.Source, q Query, at, peer history.Place, agreed bool) (*Report, error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	in := newInquiry(ctx, src, q)
	return in.conclude(func() error {
		room, err := timeline.Open(ctx, src, q.Room)
		if err != nil {
			return err
		}
		in.report.Outcome = Agree
		forest, err := lineage.Trace(room)
		if err != nil {
			return err
		}
		if reaches, err := reachesWhole(forest, peer, at); err != nil || agreed && reaches && peer.Replica != at.Replica {
			return err
		}
		c, claim, err := describeLone(forest, at)
		if err != nil {
			return err
		}
		c.Evidence.Pair = [2]string{peer.Replica, at.Replica}
		in.report.Outcome, in.report.Culprit = Split, c
		return in.prove(room, claim, c)
	})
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

// describeLone names the keys that a record didn't find as its lineage had left them.
func describeLone(forest *lineage.Forest, at history.Place) (*Culprit, *claim, error) {
	e, err := forest.Entry(at)
	if err != nil {
		return nil, nil, err
	}
	c := &Culprit{Kind: Drift, Replica: at.Replica, Keys: []string{}, Positions: map[string]history.Pos{at.Replica: at.Pos}, Witnessed: true, Time: timeOf(e)}
	claim := &claim{Version: proofVersion, Kind: Drift, At: [2]history.Place{1: at}}
	var base history.Pos
	if life := forest.At(at); life != nil {
		base = min(life.Base, at.Pos-1)
	}
	var since []history.Pos
	for _, change := range e.Changes {
		left, err := forest.Recall(change.Key, at)
		if err != nil {
			return nil, nil, err
		} else if !left.Known || left.Hash == lineage.Hash(change.Key, valueIn(e, change.Key, e.Kind == history.Event)) {
			continue
		}
		w := witness{Key: change.Key}
		if left.At.Pos > 0 {
			last, err := forest.Entry(left.At)
			if err != nil {
				return nil, nil, err
			}
			w.Value = lineage.After(last, w.Key)
		}
		if since = append(since, base); left.At.Replica == at.Replica {
			since[len(since)-1] = left.At.Pos
		}
		c.Keys, claim.From, claim.Left = append(c.Keys, w.Key), append(claim.From, w), append(claim.Left, left.At)
	}
	slices.Sort(c.Keys)
	slices.Sort(since)
	c.Between = &[2]history.Pos{append(since, base)[0], at.Pos}
	return c, claim, nil
}
