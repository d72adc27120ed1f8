package gate

import (
	"bytes"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/finding"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/proof"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/ruling"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/canon"
)

// numbersAreTwo is the premise of a split whose records differ only in numbers that may be one double. Two printers
// leave the same records as two exact numbers, so only runs that say that they have exact decimals are convicted on them.
func (g *Gate) numbersAreTwo(found *finding.Finding) (*ruling.Doubt, error) {
	places := found.At
	if found.Kind == judge.Drift {
		places = [2]history.Place{found.Left, found.Shown()}
	} else if !slices.Contains([]judge.Kind{judge.Content, judge.Misapplied, judge.Disputed, judge.UnequalStart}, found.Kind) {
		return nil, nil
	}
	x, err := g.Retained(places[0])
	if x == nil {
		return nil, err
	}
	y, err := g.Retained(places[1])
	if y == nil || x.HasExactDecimals() && y.HasExactDecimals() {
		return nil, err
	}
	isOnlyAHash := func(e *timeline.Entry) bool { return e.Kind != history.Event && !e.Extra.Listed }
	if x.HasExactDecimals() != y.HasExactDecimals() && (isOnlyAHash(x) || isOnlyAHash(y)) {
		return ruling.Undecided("replicas %q and %q have unequal hashes, but only one has recorded exact decimals, so the other's may only be rounded", x.Log.Replica, y.Log.Replica), nil
	}
	differs := false
	for _, pair := range valuesApart(found, x, y) {
		if !canon.MayBeOneDouble(pair[0], pair[1]) {
			return nil, nil
		}
		differs = differs || !bytes.Equal(pair[0], pair[1])
	}
	if !differs {
		return nil, nil
	}
	return ruling.Undecided("the records differ only in numbers that may be one double, printed in two ways: use one printer, or record with exact decimals if these aren't doubles"), nil
}

// ordersDifferUnrounded is the premise of an order split among long numbers. Each step of a replay is rounded as its record was,
// so two additions of exact decimals may seem not to commute. Doubles that really don't still differ with no rounding.
func (g *Gate) ordersDifferUnrounded(found *finding.Finding) (*ruling.Doubt, error) {
	if found.Kind != judge.Order {
		return nil, nil
	}
	rounds, long := false, slices.ContainsFunc(found.From, func(given judge.Given) bool { return replay.MayBeRounded(given.Value) })
	for _, at := range slices.Concat(found.At[:], found.WithAt[:]) {
		e, err := g.Retained(at)
		if e == nil || e.Whole() {
			return nil, err
		}
		rounds = rounds || !e.HasExactDecimals()
		long = long || slices.ContainsFunc(e.Changes, func(c history.Change) bool { return replay.MayBeRounded(c.After) })
	}
	if !rounds || !long {
		return nil, nil
	}
	claim := finding.Repeatable(found.Split)
	claim.ID, claim.With, claim.Replayed = found.ID, found.With, found.Replayed
	checker, err := proof.NewChecker(g.Extent.Room, g.Replayer.Unrounded(), claim)
	if err != nil {
		return nil, err
	}
	if commute, err := checker.Commute(); !commute || err != nil {
		return nil, err
	}
	return ruling.Undecided("the two orders of events %s and %s differ only if long numbers are rounded as they were recorded: record with exact decimals on every replica if these aren't doubles", found.ID, found.With), nil
}

// valuesApart pairs the values by which two records show a split. It returns none if their keys differ.
func valuesApart(found *finding.Finding, x, y *timeline.Entry) (pairs [][2][]byte) {
	switch found.Kind {
	case judge.Content:
		return [][2][]byte{{x.Payload, y.Payload}}
	case judge.Drift:
		for _, key := range found.Keys {
			left, shown := x.Change(key), y.Change(key)
			if left == nil || shown == nil {
				return nil
			} else if y.Kind == history.Event {
				pairs = append(pairs, [2][]byte{left.After, shown.Before})
			} else {
				pairs = append(pairs, [2][]byte{left.After, shown.After})
			}
		}
		return pairs
	default:
		if !slices.EqualFunc(x.Changes, y.Changes, func(a, b history.Change) bool { return a.Key == b.Key }) {
			return nil
		}
		for i, c := range x.Changes {
			pairs = append(pairs, [2][]byte{c.Before, y.Changes[i].Before}, [2][]byte{c.After, y.Changes[i].After})
		}
		return append(pairs, [2][]byte{x.Payload, y.Payload})
	}
}
