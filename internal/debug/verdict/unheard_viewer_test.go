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
