package verdict

import (
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/finding"
	"example.com/splitpoint/internal/debug/ruling"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/format/source"
)

// requireNeverCame refuses a split that rests on a hole, if the records past the range may hold the event, and are missing.
func (d *draft) requireNeverCame(found *finding.Finding) error {
	var missing []source.Missing
	var doubted facts.Lack
	sequel := scope.Sequel{Forest: d.Extent.Forest, Read: d.Read}
	for i := 0; i < len(found.Sightings); i++ {
		s := found.Sightings[i]
		lacks, err := d.Lacks(s.Split)
		if len(lacks) == 0 {
			return err
		}
		doubted = lacks[0]
		for _, e := range d.Extent.Ends {
			if !d.Holds(e, s.Incident, doubted.Side) {
				continue
			}
			lacking, err := d.PastExport(e, doubted)
			if len(lacking) == 0 && err == nil {
				lacking, err = d.PastSeal(e, doubted)
			}
			heirMayBeUnnamed := len(d.Replicas) > 0 && !d.StaysAt(e)
			mayGoOnOutside := d.EndsEarly() || heirMayBeUnnamed
			if len(lacking) == 0 && err == nil && mayGoOnOutside {
				lacking, err = sequel.MayHold(e.Life, doubted.Dot)
			}
			if len(lacking) == 0 {
				return err
			}
			missing = append(missing, lacking...)
		}
	}
	if len(missing) == 0 {
		return nil
	}
	r := ruling.ForMissing(scope.Sort(missing)).Adding(", and only those can say whether it skipped event %s or applied it late", d.Origins.ID(doubted.Dot))
	if len(d.States) == 0 {
		return r
	} else if suspect, err := d.Describer.Name(found); err == nil { // the refusal stands without one
		return r.WithSuspect(suspect)
	}
	return r
}
