package verdict_test

import (
	"testing"
	"time"
)

// The viewer holds an event that a made after its log's end.
func TestAViewersClockHidesNoMissingRun(t *testing.T) {
	for _, skew := range []time.Duration{0, time.Hour} {
		p, a, viewer := newPlay()
		openEmpty(a, viewer)
		viewer.apply(a.make("n+1"), a.make("n+1"), a.make("n+1"))
		a.records = a.records[:3]
		p.spaceOut(time.Second)
		for _, line := range viewer.records {
			line["time"] = line["time"].(time.Time).Add(skew)
		}
		p.want(t, "unflushed")
	}
}

func TestAViewerOfAPeersSnapshotHidesNoMissingRun(t *testing.T) {
	p, a, b := newPlay()
	viewer := p.cast("viewer")
	openEmpty(a, b)
	a.apply(b.make("n+1"))
	b.apply(a.make("n+1"))
	viewer.restores(b, "", "state", true)
	unsaved := a.make("n+1")
	b.apply(unsaved)
	viewer.apply(unsaved)
	a.records = a.records[:3]
	p.want(t, "unflushed")
}

// In one past a goes on as b, from an older snapshot, and keeps its origin. In the other b is a viewer, and a run of a is missing.
//
// Limit: A replica that takes a new name from an older snapshot, and keeps its old name's origin, has a viewer's records. Its room
// is refused as `unflushed`. What to do: give it a new origin, or load its last state.
func TestAMoveFromAnOlderSnapshotHasTheRecordsOfAViewer(t *testing.T) {
	for _, named := range []bool{false, true} {
		past := func(moves bool) *play {
			p, a, b := newPlay()
			openEmpty(a)
			a.make("n+1")
			b.restores(a, "", "state", named)
			if b.apply(a.make("n+1")); moves {
				b.makeAs("a", "n+1")
			} else {
				b.apply(a.make("n+1"))
				a.records = a.records[:3]
			}
			p.want(t, "unflushed")
			return p
		}
		sameRecords(t, past(true), past(false))
	}
}
