package verdict

import (
	"fmt"

	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/format/source"
)

// endsEarly reports whether the logs may go on past the range.
func (q *Query) endsEarly() bool { return !q.Until.IsZero() || len(q.States) > 0 }

// checkNeverCame refuses a split that rests on a hole, if the records past the range may hold the event, and are missing.
// Later records can't refuse a page, whose state does lack the event, so its report says what it assumes.
func (f *findings) checkNeverCame(found *finding, report *Report) error {
	var missing []source.Missing
	var doubted lack
	sequel := scope.Sequel{Forest: f.extent.Forest, Read: f.read}
	for i := 0; i < len(found.sightings); i++ {
		s := found.sightings[i]
		lacks, err := f.lacks(s.Split)
		if len(lacks) == 0 {
			return err
		}
		doubted = lacks[0]
		for _, e := range f.extent.ends {
			if !f.holds(e, s.incident, doubted.side) {
				continue
			}
			lacking, err := f.cutOff(e, doubted)
			if len(lacking) == 0 && err == nil {
				lacking, err = f.pastSeal(e, doubted)
			}
			if len(lacking) == 0 && err == nil && (f.endsEarly() || len(f.Replicas) > 0 && !f.staysAt(e)) {
				lacking, err = sequel.MayHold(e.life, doubted.dot)
			}
			if missing = append(missing, lacking...); len(lacking) == 0 {
				return err
			}
		}
	}
	if len(missing) == 0 {
		return nil
	}
	r := refuse(scope.Sort(missing))
	r.detail += fmt.Sprintf(", and only those can say whether it skipped event %s or applied it late", f.origins.ID(doubted.dot))
	if len(f.States) == 0 {
		return r
	}
	f.mayHaveComeLate = append(f.mayHaveComeLate, found)
	report.Notes = append(report.Notes, r.detail+". It is assumed to have skipped it")
	return nil
}
