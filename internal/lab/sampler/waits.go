package sampler

import (
	"context"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/google/pprof/profile"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/lab/bench"
)

// Where begins the name of a node's rate that is the mean number of a reader's calls at one place, as in
// "where/reader/head: lock in liveness.(*Roll).Live". A profile of the CPU doesn't show what they wait for.
const Where = "where/"

// emptyCall stands among the places for the wait of any call: until the node looks at its socket, and has a core for it.
const emptyCall = "(ms for a call that does nothing)"

// lookAtCalls lists a node's goroutines twice a second until the context ends, and returns the means.
func lookAtCalls(ctx context.Context, folder string) map[string]float64 {
	places, looks := map[string]float64{}, 0.0
	for wait.For(ctx, time.Second/2) == nil {
		asked := time.Now()
		_, _ = bench.AskMonitor(ctx, folder, "/nothing")
		took := time.Since(asked)
		encoded, _ := bench.AskMonitor(ctx, folder, "/debug/pprof/goroutine") // a failure leaves nothing to parse
		parsed, err := profile.ParseData(encoded)
		if err != nil {
			continue
		}
		looks++
		places[emptyCall] += took.Seconds() * 1e3
		for _, sample := range parsed.Sample {
			if place := placeOf(sample); place != "" {
				places[place] += float64(sample.Value[0])
			}
		}
	}
	for place := range places {
		places[place] /= looks
	}
	return places
}

// placeOf names a reader's call, what it does, and the innermost of our functions. For any other goroutine it is empty.
func placeOf(sample *profile.Sample) string {
	var functions []string // the innermost first
	for _, location := range sample.Location {
		for _, line := range location.Line {
			functions = append(functions, line.Function.Name)
		}
	}
	find := func(part string) int {
		return slices.IndexFunc(functions, func(name string) bool { return strings.Contains(name, part) })
	}
	label, ours := labelOf(sample), find("example.com/splitpoint")
	if !strings.HasPrefix(label, "reader/") || find("receiveRequest.func") < 0 {
		return ""
	}
	doing := "work" // or a wait for a core
	switch {
	case find("runtime.gcAssist") >= 0:
		doing = "collector"
	case find("Mutex") >= 0:
		doing = "lock"
	case find("runtime.gopark") == 0:
		doing = "wait"
	}
	return label + ": " + doing + " in " + path.Base(functions[ours])
}
