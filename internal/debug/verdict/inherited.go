package verdict

import (
	"cmp"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/examine"
	"example.com/splitpoint/internal/debug/timeline"
)

// inherited reports whether a lead is a restore that only shows damage done
// earlier, to the restored replica or to the one that it is compared with.
func (in *inquiry) inherited(l *lead, lasting, lastResort bool) (bool, error) {
	if l.Kind != examine.Opening {
		if l.Kind == examine.Duplicate && l.thread.from.Adrift {
			// Nothing compares the sides, so a snapshot that holds the event may hold the repeat.
			other := l.thread.Lives[1-l.Side]
			if base, err := other.First(); err != nil || other.Start == timeline.Restored && l.precedes(base.Cut) {
				return err == nil, err
			}
		}
		return in.onlyTrace(l)
	}
	if lasting {
		l = l.unhealedPart()
	}
	if drifted, err := in.driftedSince(l); drifted || err != nil {
		return drifted, err
	}
	if copied, err := in.copied(l); copied || err != nil {
		return copied, err
	}
	if lastResort {
		return false, nil // whatever might account for it has healed, or is no split
	}
	other := l.thread.logs[1-l.Side]
	start, _, _, err := l.thread.Bounds()
	if err != nil {
		return false, err
	}
	for _, t := range in.threads {
		if t == l.thread || !slices.Contains(t.logs[:], other) {
			continue
		}
		found, err := t.find(filter{
			page: anyPage,
			finding: func(t *thread, f *examine.Finding) bool {
				blamed := t.logs == l.thread.logs || t.logs[f.Side] == other || f.Kind == examine.Order || f.Kind == examine.Content
				// Two restores of one replica would each excuse the other.
				later := f.Kind == examine.Opening && t.logs[f.Side] == l.thread.logs[l.Side] && t.turns[f.Side] > l.thread.turns[l.Side]
				return f.Standing == examine.Firm && blamed && !later && (shareKey(f, l.Finding) || !f.Healed() && l.mayOweUnnamed(f)) && t.Lives[f.Side] != l.life()
			},
		}, 0)
		if err != nil {
			return false, err
		}
		if len(found) > 0 {
			// A replica that lags may meet an event of the snapshot long after the restore.
			held := func(id history.ID) bool { return id.Seq > 0 && start.Has(start.Origins().Dot(id)) }
			if found[0].After.Seq == 0 && (held(found[0].ID) || held(found[0].With)) {
				return true, nil
			}
			if side := found[0].Side; t.logs[side] == l.thread.logs[l.Side] && t.turns[side] < l.thread.turns[l.Side] {
				return true, nil
			}
			if order, err := in.compare(&lead{found[0], t}, l); order < 0 || err != nil {
				return err == nil, err
			}
		}
	}
	return false, nil
}

// mayOweUnnamed reports whether an opening may come of a finding that names none of its keys.
func (l *lead) mayOweUnnamed(f *examine.Finding) bool {
	spread := slices.ContainsFunc(f.Damage, func(d examine.Damage) bool { return slices.Contains(l.Keys, d.Key) })
	return spread || len(l.Keys) == 0 || l.Residue() != history.StateHash{} || f.Residue() != history.StateHash{}
}

// echoes reports whether an opening is the very change that a drift or a repeat
// made. No event places those in a cut, so a snapshot can hold one that shows only later.
func (l *lead) echoes(cause *lead) bool {
	change := l.changeBy(cause)
	return change != history.StateHash{} && change == l.OwnSkew()
}

// mirrors reports whether an opening is no more than a change that the other side made.
func (l *lead) mirrors(cause *lead) bool {
	if cause.Kind != examine.Drift || cause.life().Log != l.thread.Lives[1-l.Side].Log {
		return false
	}
	change := l.changeBy(cause)
	return change != history.StateHash{} && change.Add(l.OwnSkew()) == history.StateHash{}
}

// sameChange reports whether two differences of hashes are one change, seen from either side.
func sameChange(x, y history.StateHash) bool { return x == y || x.Add(y) == history.StateHash{} }

// changeBy is what a finding did to its replica's hash, if it may be behind an opening.
func (l *lead) changeBy(cause *lead) (change history.StateHash) {
	switch {
	case cause.Kind == examine.Drift && len(cause.Witness) == 2 && cause.ID.Seq > 0:
		change = cause.Share()
	case cause.Kind == examine.Drift:
		change = cause.Skew
	case cause.Kind == examine.Opening:
		// Of two restores with the same change, it began at one that could have come from its replica's own past.
		if cause.withinOwnPast() && !l.withinOwnPast() {
			change = cause.OwnSkew()
		}
	case cause.Kind == examine.Duplicate && cause.thread == l.thread:
		start, _, _, err := l.thread.Bounds()
		if err == nil && start.Has(start.Origins().Dot(cause.After)) {
			var e *timeline.Entry
			if e, err = cause.life().Log.At(cause.At[cause.Side]); err == nil {
				change = change.After(e.Record)
			}
		}
		l.thread.failure = cmp.Or(l.thread.failure, err)
	}
	return change
}

// withinOwnPast reports whether a restore is to a cut that the replica had reached before.
func (l *lead) withinOwnPast() (within bool) {
	life := l.life()
	first, err := life.First()
	if err == nil && life.Previous != nil {
		within, err = life.Previous.Spans(first.Cut)
	}
	l.thread.failure = cmp.Or(l.thread.failure, err)
	return within
}

// takenOver reports whether the other side began with a lead's change, so that the two are wrong alike.
func (l *lead) takenOver() (bool, error) {
	if l.thread.Lives[1-l.Side].Start != timeline.Restored || l.Kind != examine.Drift && l.Kind != examine.Duplicate {
		return false, nil
	}
	openings, err := l.thread.openings()
	return len(openings) > 0 && openings[0].Side != l.Side && (&lead{openings[0], l.thread}).echoes(l), err
}

// partsOthers reports whether a change that one replica took over from another has parted some other two lives.
func (in *inquiry) partsOthers(l *lead) (bool, error) {
	return in.anyFinding(func(t *thread, f *examine.Finding) bool {
		if f.Kind != examine.Opening || f.Standing != examine.Firm || t == l.thread {
			return false
		}
		if (&lead{f, t}).echoes(l) {
			return t.logs[1-f.Side] != l.thread.logs[l.Side] || t.turns[1-f.Side] > l.thread.turns[l.Side]
		}
		start, _, _, err := t.Bounds()
		t.failure = cmp.Or(t.failure, err)
		return err == nil && t.Lives[1-f.Side] == l.life() && shareKey(f, l.Finding) && l.precedes(start)
	})
}

// copied reports whether a restore took its difference from a life in which that is judged:
// one whose check shows the same change, or that had the restore's very hash while it was compared.
func (in *inquiry) copied(l *lead) (bool, error) {
	life, other := l.life(), l.thread.Lives[1-l.Side]
	echoed, err := in.anyFinding(func(t *thread, f *examine.Finding) bool {
		return f.Standing == examine.Firm && t.Lives[f.Side].Log != life.Log && (l.echoes(&lead{f, t}) || l.mirrors(&lead{f, t}))
	})
	if echoed || err != nil || !l.Healed() {
		return echoed, err
	}
	if keys, err := l.ownKeys(); len(keys) == 0 && len(l.Keys) > 0 || err != nil {
		return err == nil, err
	}
	first, err := life.First()
	if err != nil {
		return false, err
	}
	for _, t := range in.compared(other) {
		source := t.opposite(other)
		same, err := t.covers(first.Cut)
		if same {
			same, err = in.replayer.Had(source, first)
		}
		if same || err != nil {
			return same, err
		}
	}
	return false, nil
}

// onlyTrace reports whether a lead is a check that saw no more than what a known
// drift left in the running hash, which goes by the values that events found.
func (in *inquiry) onlyTrace(l *lead) (bool, error) {
	if l.Kind != examine.Drift || l.Skew == (history.StateHash{}) || len(l.Damage) > 0 {
		return false, nil
	}
	return in.anyFinding(func(t *thread, f *examine.Finding) bool {
		return f.Kind == examine.Drift && f.Standing == examine.Firm && t.Lives[f.Side] == l.life() && f.At[f.Side] < l.At[l.Side] &&
			f.Skew == (history.StateHash{}) && f.Share() == l.Skew
	})
}

// driftedSince reports whether a difference that was put down to a restore for
// want of an earlier touch is a drift that another pair of lives could place.
func (in *inquiry) driftedSince(l *lead) (bool, error) {
	if l.Skew != (history.StateHash{}) {
		return false, nil
	}
	return in.anyFinding(func(t *thread, f *examine.Finding) bool {
		return f.Kind == examine.Drift && f.Standing == examine.Firm && slices.Contains(l.thread.Lives[:], t.Lives[f.Side]) && shareKey(f, l.Finding)
	})
}
