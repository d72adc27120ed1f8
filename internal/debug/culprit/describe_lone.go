package culprit

import (
	"cmp"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/proof"
	"example.com/splitpoint/internal/debug/report"
)

// DescribeLone names the keys that a record didn't find as its lineage had left them, and gives that as the judge would.
func DescribeLone(forest *lineage.Forest, at history.Place) (*report.Culprit, *proof.Claim, []*judge.Split, error) {
	e, err := forest.Entry(at)
	if err != nil {
		return nil, nil, nil, err
	}
	c := &report.Culprit{Kind: report.Drift, Replica: at.Replica, Keys: []string{}, Positions: map[string]history.Pos{at.Replica: at.Pos}, Witnessed: true, Time: facts.TimeOf(e)}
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
		found := facts.HashFound(e, change.Key)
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
