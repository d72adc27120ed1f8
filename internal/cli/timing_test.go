package cli

import (
	"maps"
	"testing"
	"time"

	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/format/source"
)

func TestEachMomentOfAQuestionIsCountedOnce(t *testing.T) {
	asked := time.Now()
	at := func(d time.Duration) time.Time { return asked.Add(d) }
	waits := []source.Wait{{For: "a skip", Began: at(30), Took: 40}, {For: "a flush", Began: at(35), Took: 10}}
	trips := []wire.Trip{
		{Name: "head", Began: at(0), Ended: at(90), Failed: true},
		{Name: "head", Began: at(0), Ended: at(10)},
		{Name: "mark", Began: at(5), Ended: at(15)},
		{Name: "read", Began: at(20), Ended: at(80)},
	}
	want := map[string]time.Duration{"waiting for a skip": 40, "calls: head": 10, "calls: mark": 5, "calls: read": 20, "calls that were given up": 15, "its own work": 10}
	if got := shareOut(asked, 100, waits, trips); !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
