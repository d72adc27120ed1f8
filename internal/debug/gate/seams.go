package gate

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/finding"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/ruling"
	"example.com/splitpoint/internal/format/source"
)

// That a run with automatic positions and no restore goes on just where another ended is a guess. A run between
// them may be unheard or lost, and the two may have overlapped or lie in the wrong order. Only their values prove it.
// So a value that differs across such a seam is no drift. It tears the seam, which then counts as a gap.

// RefuseAcrossSeam returns the refusal that stands for a finding which rests on such a guess, or nil.
func (g *Gate) RefuseAcrossSeam(found *finding.Finding) error {
	at, err := g.SeamUnder(found)
	if err != nil || at.Pos == 0 {
		return err
	}
	return &ruling.Doubt{
		AtUnprovedSeam: len(g.Extent.At(at).Log.Unproved) > 0,
		Reason:         source.Gap, Missing: []source.Missing{{Range: source.Range{Replica: at.Replica, From: at.Pos}, Reason: source.Gap}},
		Detail: fmt.Sprintf("replica %q was opened again at position %d, and nothing shows that no record is missing there. If none is, this is a split of the kind %q on keys %q",
			at.Replica, at.Pos, finding.Kinds[found.Kind], found.Keys[:min(len(found.Keys), 3)]),
	}
}

// SeamUnder returns the first record of a run on whose start a finding rests, or the zero Place.
func (g *Gate) SeamUnder(found *finding.Finding) (history.Place, error) {
	if found.Kind == judge.Misapplied { // its own record shows it
		return history.Place{}, nil
	}
	for i, at := range slices.Concat(found.At[:], found.WithAt[:]) {
		life := g.Extent.At(at)
		if life == nil || clears(found.Split, i%2) {
			continue
		}
		if seam := g.tornSeams()[life]; seam > 0 && (max(at.Pos, 1) >= seam || found.Kind == judge.Skip) {
			return life.Place(seam), nil
		} else if found.Kind == judge.Skip {
			return g.seamUnderSkip(found, life)
		}
	}
	return history.Place{}, nil
}

// tornSeams has each life's first seam that a drift spans.
func (g *Gate) tornSeams() map[*lineage.Life]history.Pos {
	if g.torn != nil {
		return g.torn
	}
	g.torn = map[*lineage.Life]history.Pos{}
	for _, found := range g.All {
		for _, s := range found.Sightings {
			for side, at := range s.At {
				life := g.Extent.At(at)
				if life == nil || finding.Kinds[s.Kind] != report.Drift || clears(s.Split, side) {
					continue
				}
				if seam := seamTornBy(life, s.Since[side], at.Pos); seam > 0 {
					g.torn[life] = min(seam, cmp.Or(g.torn[life], seam))
				}
			}
		}
	}
	return g.torn
}

// clears reports whether a split blames the other side than the given one.
func clears(s *judge.Split, side int) bool { return s.Side != judge.Neither && s.Side != side }

// seamTornBy returns the first seam that may explain why a value changed between two positions of a life, or zero.
func seamTornBy(life *lineage.Life, since, shown history.Pos) history.Pos {
	seams := life.Log.Seams
	since = max(since, life.Base)
	i, _ := slices.BinarySearch(seams, since+1)
	switch {
	case i == len(seams):
		return 0
	case since == 0 && seams[i] <= life.End: // that the log's first run came first is a guess too
		return 1
	case seams[i] <= shown:
		return seams[i]
	default:
		return 0
	}
}

// seamUnderSkip returns the first seam at which a lost run may have applied the event.
func (g *Gate) seamUnderSkip(found *finding.Finding, life *lineage.Life) (history.Place, error) {
	for _, key := range found.Keys {
		joined := life.Base
		for _, seam := range life.Log.Seams {
			if seam <= joined || seam > life.End {
				continue
			}
			var err error
			joined, err = g.joinOn(key, life, seam)
			if joined == 0 {
				return life.Place(seam), err
			}
		}
	}
	return history.Place{}, nil
}

// joinOn returns the first record of a key from a seam on, if that finds what the log had left in it. Otherwise it returns zero.
// The pass can't be relied on to report such a change, since it looks for drifts only where the replicas' records differ.
func (g *Gate) joinOn(key string, life *lineage.Life, seam history.Pos) (history.Pos, error) {
	left, err := g.Extent.Recall(key, life.Place(seam))
	if err != nil {
		return 0, err
	}
	for e, err := range life.Log.Scan(seam, life.Stop) {
		if err != nil {
			return 0, err
		}
		change := e.Change(key)
		if change == nil {
			continue
		}
		held := change.Before
		if e.Kind == history.Check {
			held = change.After
		}
		if !left.Known || lineage.Hash(key, held) != left.Hash {
			break
		}
		return e.Pos, nil
	}
	return 0, nil
}
