package gate

import (
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/finding"
	"example.com/splitpoint/internal/debug/ruling"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/format/source"
)

// DoubtMissingTails doubts a split that rests on a hole, if the records past the range may hold the event, and are missing.
// It is no premise, since a sweeper has no range, and waits for its holes itself.
func (g *Gate) DoubtMissingTails(found *finding.Finding) (*ruling.Doubt, error) {
	var missing []source.Missing
	var doubted facts.Lack
	sequel := scope.Sequel{Forest: g.Extent.Forest, Read: g.Read}
	for i := 0; i < len(found.Sightings); i++ {
		s := found.Sightings[i]
		lacks, err := g.Lacks(s.Split)
		if len(lacks) == 0 {
			return nil, err
		}
		doubted = lacks[0]
		for _, e := range g.Extent.Ends {
			if !g.Holds(e, s.Incident, doubted.Side) {
				continue
			}
			lacking, err := g.PastExport(e, doubted)
			if len(lacking) == 0 && err == nil {
				lacking, err = g.PastSeal(e, doubted)
			}
			heirMayBeUnnamed := len(g.Replicas) > 0 && !g.StaysAt(e)
			mayGoOnOutside := g.EndsEarly() || heirMayBeUnnamed
			if len(lacking) == 0 && err == nil && mayGoOnOutside {
				lacking, err = sequel.MayHold(e.Life, doubted.Dot)
			}
			if len(lacking) == 0 {
				return nil, err
			}
			missing = append(missing, lacking...)
		}
	}
	if len(missing) == 0 {
		return nil, nil
	}
	return ruling.ForMissing(scope.Sort(missing)).Adding(", and only those can say whether it skipped event %s or applied it late", g.Origins.ID(doubted.Dot)), nil
}
