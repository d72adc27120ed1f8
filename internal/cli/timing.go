package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/format/source"
)

// stopwatch says where a question's time went, for --timing.
type stopwatch struct {
	asked    time.Time
	eachCall bool
	mu       sync.Mutex
	trips    []wire.Trip
}

// startStopwatch returns the context for the question.
func startStopwatch(ctx context.Context, eachCall bool) (context.Context, *stopwatch) {
	s := &stopwatch{asked: time.Now(), eachCall: eachCall}
	return wire.Traced(ctx, func(trip wire.Trip) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.trips = append(s.trips, trip)
	}), s
}

// describe has a line for each wait that took a hundredth of the time, one for each thing that the time was spent on, and one for the answer.
func (s *stopwatch) describe(waits []source.Wait) string {
	s.mu.Lock()
	trips := slices.SortedStableFunc(slices.Values(s.trips), func(a, b wire.Trip) int { return a.Began.Compare(b.Began) })
	s.mu.Unlock()
	var text strings.Builder
	took := time.Since(s.asked)
	for _, w := range waits {
		if w.Took >= took/100 {
			fmt.Fprintf(&text, "at %d ms: waited %d ms for %s\n", w.Began.Sub(s.asked).Milliseconds(), w.Took.Milliseconds(), w.For)
		}
	}
	for i := 0; s.eachCall && i < len(trips); i++ {
		t, ending := trips[i], "took"
		if t.Failed {
			ending = "was given up after"
		}
		fmt.Fprintf(&text, "at %.1f ms: %s to %s %s %.1f ms\n", inMilliseconds(t.Began.Sub(s.asked)), t.Name, t.Node, ending, inMilliseconds(t.Ended.Sub(t.Began)))
	}
	spent := shareOut(s.asked, took, waits, trips)
	for _, on := range slices.SortedFunc(maps.Keys(spent), func(a, b string) int { return cmp.Or(cmp.Compare(spent[b], spent[a]), cmp.Compare(a, b)) }) {
		fmt.Fprintf(&text, "spent %.1f ms on %s\n", inMilliseconds(spent[on]), on)
	}
	fmt.Fprintf(&text, "at %d ms: answered", took.Milliseconds())
	return text.String()
}

func inMilliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1e3 }

// shareOut gives each moment of a question to one thing: the oldest wait that was under way, or else the
// oldest call that was answered, or else any other call, or else the program's own work. Both lists have the oldest first.
func shareOut(asked time.Time, took time.Duration, waits []source.Wait, trips []wire.Trip) map[string]time.Duration {
	type stretch struct {
		from, to time.Duration
	}
	free, spent := []stretch{{to: took}}, map[string]time.Duration{}
	claim := func(on string, began time.Time, lasted time.Duration) {
		from := began.Sub(asked)
		var left []stretch
		for _, f := range free {
			first, last := max(f.from, from), min(f.to, from+lasted)
			if first >= last {
				left = append(left, f)
				continue
			}
			spent[on] += last - first
			left = append(left, stretch{from: f.from, to: first}, stretch{from: last, to: f.to})
		}
		free = slices.DeleteFunc(left, func(f stretch) bool { return f.from == f.to })
	}
	for _, w := range waits {
		claim("waiting for "+w.For, w.Began, w.Took)
	}
	for _, t := range trips {
		if !t.Failed {
			claim("calls: "+t.Name, t.Began, t.Ended.Sub(t.Began))
		}
	}
	for _, t := range trips {
		claim("calls that were given up", t.Began, t.Ended.Sub(t.Began))
	}
	claim("its own work", asked, took)
	return spent
}
