package verdict

import (
	"context"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

// LoneDrift proves the drift that a record shows from that record's own lineage, for a peer
// whose log doesn't reach so far. If that log does, Bisect is the judge, and there is no culprit.
// A record that is no event is taken to show one: the caller has found that its hash is off.
func LoneDrift(ctx context.Context, src source.Source, q Query, at history.Place, peer string) (*Report, error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	in := newInquiry(ctx, src, q)
	return in.conclude(func() error {
		room, err := timeline.Open(ctx, src, q.Room)
		if err != nil {
			return err
		}
		in.report.Outcome = Agree
		if reaches, err := reachesWhole(room, peer, at); err != nil || reaches && peer != at.Replica {
			return err
		}
		c, claim, err := describeLone(room, at)
		if err != nil {
			return err
		}
		c.Evidence.Pair = [2]string{peer, at.Replica}
		in.report.Outcome, in.report.Culprit = Split, c
		return in.prove(room, claim, c)
	})
}

// reachesWhole reports whether a replica's log has no gap, and all the events of some place.
func reachesWhole(room *timeline.Room, replica string, at history.Place) (bool, error) {
	own, err := room.Log(at.Replica)
	if err != nil {
		return false, err
	}
	there, err := own.ProgressAt(at.Pos)
	if err != nil {
		return false, err
	}
	log, err := room.Log(replica)
	if err != nil || len(log.Missing) > 0 {
		return false, err
	}
	last, err := log.ProgressAt(log.End)
	return err == nil && last.Cut.Contains(there.Cut), err
}

// describeLone names the keys that a record didn't find as its lineage had left them.
func describeLone(room *timeline.Room, at history.Place) (*Culprit, *claim, error) {
	forest, err := lineage.Trace(room)
	if err != nil {
		return nil, nil, err
	}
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
