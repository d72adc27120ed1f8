package sweep

import (
	"slices"
	"time"

	"example.com/splitpoint/internal/debug/report"
)

const (
	// Sightings are sightEvery apart at least, so the newest maxSightings reach back well past behindAfter.
	sightEvery   = 10 * time.Second
	maxSightings = 32
)

// lag follows a replica for as long as each visit finds it behind. It goes by the
// sweeper's clock alone, since no record's can say for how long an event has been lacked.
type lag struct {
	Laggard
	sightings []sighting // the oldest first
}

// sighting has, by origin, the newest event that was lacked in a room at a visit.
type sighting struct {
	at     time.Time
	newest map[string]uint64
}

// advance takes in a visit. Since becomes the time of the first one that knew of the event which the replica now waits for.
func (l *lag) advance(b report.Behind, now sighting) {
	since := now.at
	if i := slices.IndexFunc(l.sightings, func(s sighting) bool { return b.First.Seq <= s.newest[b.First.Origin] }); i >= 0 {
		since = l.sightings[i].at
		l.sightings = slices.Delete(l.sightings, 0, i)
	} else {
		l.sightings = nil
	}
	if first := b.First.String(); first != l.First || l.Since.IsZero() {
		l.First, l.Since = first, since
	}
	l.Events = b.Events
	if n := len(l.sightings); n == 0 || now.at.Sub(l.sightings[n-1].at) >= sightEvery {
		l.sightings = append(l.sightings, now)
	}
	if len(l.sightings) > maxSightings {
		l.sightings = slices.Delete(l.sightings, 1, 2)
	}
}
