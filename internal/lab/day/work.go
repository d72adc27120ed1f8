package day

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"strings"
	"time"

	"github.com/google/pprof/profile"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster/launch"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/lab/bench"
)

// The kinds of work that figures are taken from.
const (
	openingWork = "openings"
	framesWork  = "frames between nodes"
	sweeperWork = "for the sweeper"
	runtimeWork = "Go's runtime"

	unprofiled = "unprofiled"
)

// kinds groups the labels by how they begin. A label that fits none is a kind of its own.
var kinds = []struct {
	name     string
	prefixes []string
}{
	{"packs", []string{"recorder/append", "recorder/wire"}},
	{openingWork, []string{"recorder/open", "recorder/declare", "recorder/riders", "recorder/compare", "node/put claims", "node/tails", "node/fetch"}},
	{"vouches", []string{"recorder/vouch", "node/hurry", "node/heard", "node/roll", "node/sightings", "node/silent logs", "in liveness"}},
	{framesWork, []string{"node/wire"}},
	{"repair", []string{"node/", "in repair"}},
	{sweeperWork, []string{"sweeper/"}},
	{"questions", []string{"reader/"}},
	{"blocks", []string{"in store"}},
	{"index", []string{"in pebble"}},
	{runtimeWork, []string{"in collector", "in runtime"}},
}

func kindOf(label string) string {
	for _, kind := range kinds {
		if slices.ContainsFunc(kind.prefixes, func(prefix string) bool { return strings.HasPrefix(label, prefix) }) {
			return kind.name
		}
	}
	return label
}

// places name a sample that has no label, by the first of these that any of its functions' names holds.
var places = []struct{ label, function string }{
	{"in collector", "runtime.gcBgMarkWorker"}, {"in collector", "runtime.bgsweep"},
	{"in repair", "/node/repair."}, {"in liveness", "/node/liveness."}, {"in wire", "/cluster/wire."},
	{"in store", "/capture/store"}, {"in pebble", "/pebble/"}, {"in node", "example.com/splitpoint"},
}

func labelOf(sample *profile.Sample) string {
	if labels := sample.Label[wire.ProfileLabel]; len(labels) > 0 {
		return labels[0]
	}
	for _, place := range places {
		for _, location := range sample.Location {
			if slices.ContainsFunc(location.Line, func(l profile.Line) bool { return strings.Contains(l.Function.Name, place.function) }) {
				return place.label
			}
		}
	}
	return "in runtime"
}

// sharesOf returns each label's share of a CPU profile.
func sharesOf(encoded []byte) map[string]float64 {
	parsed, err := profile.ParseData(encoded)
	if err != nil || len(parsed.Sample) == 0 {
		return map[string]float64{unprofiled: 1}
	}
	shares, total := map[string]float64{}, 0.0
	for _, sample := range parsed.Sample {
		shares[labelOf(sample)] += float64(sample.Value[0])
		total += float64(sample.Value[0])
	}
	for label := range shares {
		shares[label] /= total
	}
	return shares
}

func (p *Phase) addWork(shares map[string]float64, cores float64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for label, share := range shares {
		p.Work[label] += share * cores
	}
}

// watchNode adds the growth of a node's counters to the phase's, and returns the shares of its profile.
func (r *run) watchNode(node *launch.Process, p *Phase, number int, deadline time.Time) map[string]float64 {
	before, start := scrape(context.Background(), node), time.Now()
	encoded := r.profile(node, number, deadline)
	after, seconds := scrape(context.Background(), node), time.Since(start).Seconds()
	p.mu.Lock()
	defer p.mu.Unlock()
	for name, earlier := range before {
		if name, ours := strings.CutPrefix(name, "splitpoint_node_"); ours && strings.Contains(name, "_total") {
			if growth := after["splitpoint_node_"+name] - earlier; growth > 0 {
				p.Metrics[name] += growth / seconds
			}
		}
	}
	return sharesOf(encoded)
}

// profile takes a process's CPU profile, from when it answers until just before a deadline, after which it may be killed.
func (r *run) profile(p *launch.Process, phase int, deadline time.Time) []byte {
	const margin = 500 * time.Millisecond
	ctx, cancel := context.WithDeadline(context.Background(), deadline.Add(5*time.Second))
	defer cancel()
	for {
		seconds := (time.Until(deadline) - margin) / time.Second
		if seconds < 1 {
			return nil
		}
		encoded, err := bench.AskMonitor(ctx, p.Dir, fmt.Sprintf("/debug/pprof/profile?seconds=%d", seconds))
		if err == nil {
			if r.ProfilesTo != "" {
				r.figures.noteTrouble("keeping a profile", os.WriteFile(r.profilePath(p.Name, phase), encoded, 0o600))
			}
			return encoded
		}
		_ = wait.For(ctx, margin/5) // the deadline comes first
	}
}

func (r *run) profileSenders(ctx context.Context, phase int) {
	var encoded bytes.Buffer
	err := pprof.StartCPUProfile(&encoded)
	if err == nil {
		<-ctx.Done()
		pprof.StopCPUProfile()
		err = os.WriteFile(r.profilePath("senders", phase), encoded.Bytes(), 0o600)
	}
	r.figures.noteTrouble("keeping a profile", err)
}

func (r *run) profilePath(process string, phase int) string {
	return filepath.Join(r.ProfilesTo, fmt.Sprintf("%s.%d.pprof", process, phase))
}
