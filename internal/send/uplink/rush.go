package uplink

import "time"

const (
	// A rush begins when a run has taken rushFrom to save, and lingers once none takes rushWhile.
	rushFrom, rushWhile = 1500 * time.Millisecond, 300 * time.Millisecond
	// One that is needed again within rushRelapse lingers ten times as long: the load is too
	// much without it, and each rush leaves a hole in every log's last copy.
	leastLinger, mostLinger, rushRelapse = 3 * time.Second, 5 * time.Minute, 30 * time.Second
	// overloadFrom is longer than it takes to work off the backlog of a short outage.
	overloadFrom = 15 * time.Second
)

// rush is a spell in which runs go only to as many homes as it takes to save
// them. The nodes then take half as many again, and repair makes the last copies
// afterwards from finished blocks, which costs far less. If it falls behind, it pushes back.
type rush struct {
	slow    bool      // no run has been quick since one wasn't
	quickAt time.Time // when that last ended
	lingers time.Duration
	spell   time.Time // since when it has been slow, with only short breaks
}

// note takes in how long a run took to save.
func (r *rush) note(took time.Duration, now time.Time) {
	if !r.within(leastLinger, now) {
		r.spell = now
	}
	switch {
	case !r.on(now) && took > rushFrom:
		if !r.within(r.lingers+rushRelapse, now) {
			r.lingers = 0
		}
		r.slow, r.lingers = true, min(max(10*r.lingers, leastLinger), mostLinger)
	case r.on(now) && took > rushWhile:
		r.slow = true
	case r.slow:
		r.slow, r.quickAt = false, now
	}
}

// within reports whether saving is slow, or was so lately.
func (r *rush) within(lately time.Duration, now time.Time) bool {
	return r.slow || now.Sub(r.quickAt) < lately
}

func (r *rush) on(now time.Time) bool { return r.within(r.lingers, now) }

// Overloaded reports whether saving has been slow for so long that it is not catching up by itself.
func (l *Link) Overloaded(now time.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.rush.within(leastLinger, now) && now.Sub(l.rush.spell) > overloadFrom
}
