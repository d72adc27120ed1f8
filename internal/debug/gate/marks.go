package gate

import (
	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/finding"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/ruling"
)

// replayHadItsMarks is the premise of a misapplied event that only the reducer shows. A record of v0.6 lacks the mark of
// a padded id, and no record says which release made it. Beside a peer's that has one, it then misses alone.
func (g *Gate) replayHadItsMarks(found *finding.Finding) (*ruling.Doubt, error) {
	if found.Kind != judge.Misapplied || !needsAReplay(found) {
		return nil, nil
	}
	e, err := g.Retained(found.Shown())
	if e == nil {
		return nil, err
	}
	var marked string
	for _, s := range found.Sightings {
		if s.Side == judge.Neither {
			continue
		}
		witness, err := g.Retained(s.At[1-s.Side])
		if err != nil {
			return nil, err
		} else if witness != nil && witness.Kind == history.Event && witness.ID == e.ID && isPadded(witness.Record) && !isPadded(e.Record) {
			marked = witness.Log.Replica
		}
	}
	if marked == "" {
		return nil, nil
	}
	return ruling.Undecided("only a replay shows that replica %q misapplied event %s, and its record lacks a mark that replica %q's has, as one of v0.6 would: record both with this release",
		e.Log.Replica, e.ID, marked), nil
}

func isPadded(r *history.Record) bool {
	build, _ := history.ParseNumberMarks(r.MarkedBuild())
	_, digits := history.CutPadding(build)
	return digits > 0
}
