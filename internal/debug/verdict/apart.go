package verdict

import (
	"cmp"
	"slices"

	"example.com/splitpoint/history"
)

// apart returns the last states of two replicas in use that a split still has apart, or nil.
// They needn't be the two that showed it, since a wrong state may live on only in a copy.
func (f *findings) apart() []history.Place {
	c := cmp.Or(f.report.Lasting, f.report.Culprit)
	if c == nil || c.Healed {
		return nil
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
					return (replica == "" || e.life.Begins.Replica == replica) && f.holds(e, incident, side)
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
	return best
}
