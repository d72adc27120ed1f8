package gate

import (
	"bytes"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/finding"
	"example.com/splitpoint/internal/debug/judge"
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
