package inspect

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
)

// A page mostly comes soon after its drift, and then the last few records show what the running hash has missed. A hash
// that fits proves its place, whatever came earlier. So that is tried before a long log or a long lineage is searched.

// A run-up is the records before a stride that are read for the keys' last values. The long one is for a hash that no index finds.
const shortRunUp, longRunUp history.Pos = 2 * history.DefaultInterval, 32 * history.DefaultInterval

// stretch is some records of a log.
type stretch struct {
	log      *timeline.Log
	from, to history.Pos
}

// seekPastNearDrifts looks through the first strides again for the state hashes that they didn't have. It only ever finds one.
func (s *search) seekPastNearDrifts(runUp history.Pos) {
	unfound := s.stateHashes(false)
	for _, stride := range s.strides {
		sought := slices.DeleteFunc(slices.Clone(unfound), func(w *wanted) bool { return !w.mayBeOn(stride.log.Replica) })
		if len(sought) == 0 {
			continue
		}
		// A short lineage is as soon read whole.
		if progress, err := stride.log.ProgressAt(stride.to); err == nil && progress.Cut.Size() >= uint64(shortRunUp) {
			s.followDrifts(stride, runUp, sought)
		}
	}
}

// followDrifts leaves any error to seekPastDrifts.
func (s *search) followDrifts(stride stretch, runUp history.Pos, sought []*wanted) {
	path := leadingTo(stride.log, stride.to, stride.to-stride.from+runUp)
	h := &trueHash{terms: map[string]term{}}
	for i, part := range path {
		part.log.Expect(part.from, part.to)
		if i == 0 {
			before, err := positionBefore(part.log, part.from)
			if err != nil {
				return
			}
			h.running, h.blind = before.state, before.blind
		}
	}
	for _, part := range path {
		for e, err := range part.log.Scan(part.from, part.to) {
			if err != nil {
				return
			}
			h.take(e)
			for _, w := range sought {
				if part.log == stride.log && e.Pos >= stride.from && !h.blind && w.mayBeAt(e.Pos) && h.is(*w.ours) {
					w.note(s.sighting(w, e))
				}
			}
		}
	}
}

// leadingTo returns so many of the records that led to a position, in order.
// It takes each restore's word for its source, and stops at one with none, or at a gap.
func leadingTo(log *timeline.Log, to, records history.Pos) (path []stretch) {
	for log != nil && to > 0 && to <= log.End && len(log.Lacks(to, to)) == 0 {
		saved := log.Saved(to+1-min(records, to), to)
		if len(saved) == 0 {
			break
		}
		part, restores := stretch{log, saved[len(saved)-1].From, to}, log.Restores
		i, _ := slices.BinarySearch(restores, to+1)
		isRestored := i > 0 && restores[i-1] >= part.from
		if isRestored {
			part.from = restores[i-1]
		}
		path, records = slices.Insert(path, 0, part), records-(part.to+1-part.from)
		if records == 0 || !isRestored || len(path) > mostHops {
			break
		}
		restore, err := log.At(part.from)
		if err != nil || restore.Extra == nil {
			break
		}
		log, _ = log.Room.Log(restore.Extra.From.Replica) // nil if it names none
		to = restore.Extra.From.Pos
	}
	return path
}

// mostHops bounds the restores that are followed back, since each takes a round trip.
const mostHops = 8
