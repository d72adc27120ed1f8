package day

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime/pprof"
	"strings"
	"time"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster/launch"
	"example.com/splitpoint/internal/lab/bench"
	"example.com/splitpoint/internal/lab/sampler"
)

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
	return sampler.SharesOf(encoded)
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
