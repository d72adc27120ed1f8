package verdict

import (
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
)

// holeGrace is how long a hole at a live end must last to be listed, since the event may only be late.
const holeGrace = 10 * time.Second

// hole says since when, by a sweeper's clock, a live log has shown the events that it seems to have skipped up to some place.
type hole struct {
	At    history.Place
	Since time.Time
}

// withoutYoungHoles notes the events that live replicas seem to have skipped, and leaves out those that may yet come.
func (r *sweptRoom) withoutYoungHoles(current []*finding) []*finding {
	l, now := &r.listed, time.Now()
	known := l.Holes
	l.Holes = nil
	live := func(s sighting) bool {
		log, err := r.extent.Log(s.incident.Sides[s.Side].Replica)
		return err == nil && !ended(log)
	}
	defer func() { l.Holes = mergeOld(l.Holes, now) }()
	return slices.DeleteFunc(current, func(found *finding) bool {
		if found.Kind != judge.Skip || !slices.ContainsFunc(found.sightings, live) {
			return false
		}
		at := found.Shown()
		covers := func(p history.Place) bool { return p.Replica == at.Replica && p.Pos >= at.Pos }
		h := hole{At: at, Since: now}
		if i := slices.IndexFunc(known, func(h hole) bool { return covers(h.At) && !h.Since.After(now) }); i >= 0 {
			h = known[i]
		} else if slices.ContainsFunc(l.lanes, covers) {
			h.Since = l.visited
		}
		if i := slices.IndexFunc(l.Holes, func(other hole) bool { return other.At.Replica == at.Replica && other.Since.Equal(h.Since) }); i < 0 {
			l.Holes = append(l.Holes, h)
		} else {
			l.Holes[i].At.Pos = max(l.Holes[i].At.Pos, h.At.Pos)
		}
		return now.Sub(h.Since) < holeGrace
	})
}

// mergeOld sorts holes by place, and keeps one for all of a log's that have outlasted the grace.
func mergeOld(holes []hole, now time.Time) (kept []hole) {
	slices.SortFunc(holes, func(x, y hole) int { return judge.ComparePlaces(x.At, y.At) })
	for _, h := range holes {
		if last := len(kept) - 1; last >= 0 && kept[last].At.Replica == h.At.Replica && now.Sub(h.Since) >= holeGrace {
			kept = kept[:last]
		}
		kept = append(kept, h)
	}
	return kept
}
