package verdict

import (
	"fmt"

	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/format/source"
)

// requireNeverCame refuses a split that rests on a hole, if the records past the range may hold the event, and are missing.
func (d *decision) requireNeverCame(found *finding) error {
	var missing []source.Missing
	var doubted lack
	sequel := scope.Sequel{Forest: d.extent.Forest, Read: d.read}
	for i := 0; i < len(found.sightings); i++ {
		s := found.sightings[i]
		lacks, err := d.lacks(s.Split)
		if len(lacks) == 0 {
			return err
		}
		doubted = lacks[0]
		for _, e := range d.extent.ends {
			if !d.holds(e, s.incident, doubted.side) {
				continue
			}
			lacking, err := d.pastExport(e, doubted)
			if len(lacking) == 0 && err == nil {
				lacking, err = d.pastSeal(e, doubted)
			}
			heirMayBeUnnamed := len(d.Replicas) > 0 && !d.staysAt(e)
			mayGoOnOutside := d.endsEarly() || heirMayBeUnnamed
			if len(lacking) == 0 && err == nil && mayGoOnOutside {
				lacking, err = sequel.MayHold(e.life, doubted.dot)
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
	r := refuse(scope.Sort(missing))
	r.detail += fmt.Sprintf(", and only those can say whether it skipped event %s or applied it late", d.origins.ID(doubted.dot))
	if len(d.States) == 0 {
		return r
	} else if suspect, err := d.describer.name(found); err == nil { // the refusal stands without one
		r.suspect = suspect
	}
	return r
}
