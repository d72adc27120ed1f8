package agree

import (
	"bytes"
	"cmp"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/ruling"
	"example.com/splitpoint/internal/format/source"
)

// requireCrossedEndsReplayed refuses to agree on two whole states whose last events cross, unless replay brings both to the same events.
// No two records compare those, so an unknown replay there would hide any fault.
func (a *Agreement) requireCrossedEndsReplayed(pair [2]*facts.End) error {
	had := func(e *facts.End) *history.Cut {
		if e.Life.Root().Attached { // its holes may lie before its log
			return e.Cut.Filled()
		}
		return e.Cut
	}
	common := had(pair[0]).Intersect(had(pair[1]))
	if a.Extent.Until != nil {
		common = common.Intersect(a.Extent.Until)
	}
	for side, e := range pair {
		if whole, err := e.Life.Whole(); err != nil {
			return err
		} else if !whole {
			continue
		}
		at, err := hashAt(e, a.Replayer, common)
		if err != nil {
			return err
		} else if state := at.Keys[history.WholeKey]; state != nil && state.Status == replay.Unsure {
			if known, err := a.followsCrossing(e.Life, at.Pos, common); err != nil {
				return err
			} else if known { // as past an event that the replica rejected
				continue
			}
			if equal, err := a.equalByPeers(pair, common); err != nil || equal {
				return err
			}
			return ruling.Undecided("the last events of replicas %q and %q cross, and replay can't follow %q up to position %d: no kept snapshot precedes that, "+
				"or the reducer doesn't give its hashes, as when they go by the order of fields. It is settled once both have the same events",
				pair[0].Life.Begins.Replica, pair[1].Life.Begins.Replica, e.Life.Begins.Replica, at.Pos)
		} else if at.Sure {
			if err := a.requireLikeExpired(e, at, pair[1-side], common); err != nil {
				return err
			}
		}
	}
	return nil
}

// hashAt constructs a lineage's hash at some of its last events.
func hashAt(e *facts.End, replayer *replay.Replayer, events *history.Cut) (replay.AtCut, error) {
	at, err := replayer.HashAt(e.Life.Life, events, e.Pos)
	err = cmp.Or(err, at.Rebase(e.Life.Life))
	return at, err
}

// equalByPeers reports whether two whole states have one hash at some events, if those with no snapshot borrow a peer's.
func (a *Agreement) equalByPeers(pair [2]*facts.End, events *history.Cut) (_ bool, err error) {
	var at [2]replay.AtCut
	for side, e := range pair {
		at[side], err = hashAt(e, a.Replayer, events)
		for i := 0; i < len(a.InUse) && err == nil && !at[side].Sure; i++ {
			if peer := a.InUse[i]; peer != e {
				at[side], err = a.borrowedHashAt(e, peer, events)
			}
		}
		if err != nil || !at[side].Sure {
			return false, err
		}
	}
	return at[0].Hash == at[1].Hash, nil
}

// borrowedHashAt is hashAt from a peer's state, where the two last had one hash before the lineage went beyond the events.
func (a *Agreement) borrowedHashAt(e, peer *facts.End, events *history.Cut) (none replay.AtCut, _ error) {
	within, err := e.Life.Seek(e.Pos, func(c *history.Cut) bool { return !events.Contains(c) })
	if err != nil {
		return none, err
	}
	beyond := e.Pos
	for record, err := range e.Life.Log.Scan(within.Pos+1, e.Pos) {
		if err != nil {
			return none, err
		} else if record.Kind == history.Event && !events.Has(record.Dot) {
			beyond = record.Pos
			break
		}
	}
	apart, err := a.gate.SinceEqualHashes([2]history.Place{e.Life.Place(beyond), peer.Place()})
	if len(apart[0]) == 0 || len(apart[1]) == 0 || !bytes.Equal(apart[0][0].Changes[0].Before, apart[1][0].Changes[0].Before) {
		return none, err
	}
	state, known, err := a.Replayer.State(replay.BeforeKey(apart[1][0], 0))
	if !known {
		return none, err
	}
	borrower := a.Replayer.Borrowing(apart[0][0], state)
	defer borrower.Close()
	at, err := hashAt(e, borrower, events)
	a.Replayer.Count(borrower.Calls())
	return at, err
}

// followsCrossing reports whether replay says right or wrong of each of a life's events, from its first outside a cut through a position.
func (a *Agreement) followsCrossing(life *lineage.Life, through history.Pos, cut *history.Cut) (bool, error) {
	then, err := life.Log.ProgressAt(through)
	if err != nil {
		return false, err
	}
	outside := then.Cut.CountOutside(cut)
	for e, err := range life.Log.Backward(life.FirstRecord(), through) {
		if err != nil {
			return false, err
		} else if e.Kind != history.Event {
			continue
		}
		if replayed, err := a.Replayer.Verify(e); err != nil || replayed == replay.Unknown {
			return false, err
		} else if !cut.Has(e.Dot) {
			outside--
		}
		if outside == 0 {
			return true, nil
		}
	}
	return false, nil
}

// requireLikeExpired holds a whole state at some events against the last hash of a live log with those, if no record of that is left.
// The marks keep that hash. Without them it is known only if the log had a check or a restore.
func (a *Agreement) requireLikeExpired(e *facts.End, at replay.AtCut, other *facts.End, events *history.Cut) error {
	log := other.Life.Log
	if log.End == 0 || log.Expired < log.End || log.Tail != source.Live || !events.Contains(other.Cut) {
		return nil
	}
	if hash, swept := a.LastHashes[other.Place()]; swept && at.Rebased {
		if hash == at.Hash.Lo {
			return nil
		}
	} else if last, err := log.ProgressAt(log.End); err != nil || last.State == at.Hash || !events.Contains(e.Cut) {
		return err
	}
	return a.BlameRetention(ruling.Earlier("replica %q has no record left, and isn't known to have the hash of %q: a check on it settles that", log.Replica, at.Replica))
}
