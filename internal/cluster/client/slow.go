package client

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/splitpoint/internal/cluster/protocol"
)

// A node is slow if it takes so many times as long as the others, and long enough to matter.
const (
	slowFactor = 10
	leastSlow  = 50 * time.Millisecond
)

// slowNodes says of each slow node how it is so. Its peers' word counts, also if it hasn't answered the caller.
func slowNodes(statuses map[string]*protocol.NodeStatus) map[string]string {
	seen, packs := map[string][]time.Duration{}, map[string]time.Duration{}
	for name, status := range statuses {
		if status.PackTime > 0 {
			packs[name] = status.PackTime
		}
		for peer, delay := range status.Delays {
			if status.Silences[peer] <= protocol.MaxLag+2*delay { // otherwise it is down
				seen[peer] = append(seen[peer], delay)
			}
		}
	}
	answers := map[string]time.Duration{}
	for name, delays := range seen {
		answers[name] = lowMedian(delays)
	}
	slow := outliers(packs, "saves a pack")
	maps.Copy(slow, outliers(answers, "answers its peers"))
	return slow
}

func outliers(times map[string]time.Duration, does string) map[string]string {
	found := map[string]string{}
	for name, took := range times {
		if took < leastSlow {
			continue
		}
		if usual := lowMedian(slices.Collect(maps.Values(times))); took >= slowFactor*usual {
			found[name] = fmt.Sprintf("%s in %v, where others take %v", does, took.Round(time.Millisecond), usual.Round(10*time.Microsecond))
		}
	}
	return found
}

// lowMedian takes the lower of two, since to a slow node all others seem slow.
func lowMedian(times []time.Duration) time.Duration {
	slices.Sort(times)
	return times[(len(times)-1)/2]
}
