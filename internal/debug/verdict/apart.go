package verdict

import (
	"cmp"
	"slices"

	"example.com/splitpoint/history"
)

// apart returns the last states of two replicas in use that a split still has apart, or nil.
// They needn't be the two that showed it, since a wrong state may live on only in a copy.
func (f *findings) apart() ([]history.Place, error) {
	c := cmp.Or(f.report.Lasting, f.report.Culprit)
	if c == nil || c.Healed {
		return nil, nil
	}
	repeat, err := f.repeatsCut(c)
	if err != nil {
		return nil, err
	}
	var best []history.Place
	merit := -1
	for _, incident := range f.incidents {
		if incident.Healed() {
			continue
		}
		var sides []history.Place
		own := 0
		for side := range incident.Sides {
			for _, replica := range []string{c.Evidence.Pair[0], c.Evidence.Pair[1], ""} {
				i := slices.IndexFunc(f.inUse, func(e *end) bool {
					return (replica == "" || e.life.Begins.Replica == replica) && f.holds(e, incident, side) && (repeat == nil || e.cut.Filled().Contains(repeat))
				})
				if i >= 0 {
					sides, own = append(sides, f.inUse[i].place()), own+count(replica != "")
					break
				}
			}
		}
		if slices.ContainsFunc(incident.Damage, func(key string) bool { _, named := slices.BinarySearch(c.Keys, key); return named }) {
			own += 3
		}
		if len(sides) == 2 && sides[0].Replica != sides[1].Replica && own > merit {
			best, merit = sides, own
		}
	}
	if len(best) == 2 && (best[0].Replica == c.Evidence.Pair[1] || best[1].Replica == c.Evidence.Pair[0]) {
		slices.Reverse(best)
	}
	return best, nil
}

// repeatsCut returns the events that a replica had when it applied one again, or nil for any other split.
// A repeat lies where its cut does, so it shows only beside a replica that has those too.
func (f *findings) repeatsCut(c *Culprit) (*history.Cut, error) {
	if c.Kind != Duplicate {
		return nil, nil
	}
	if err := each(f.inUse, func(e *end) error { _, err := f.cutOf(e); return err }); err != nil {
		return nil, err
	}
	return f.extent.cutAt(c.Replica, c.Positions[c.Replica])
}
