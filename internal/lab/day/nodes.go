package day

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"example.com/splitpoint/internal/cluster/clusterdir"
	"example.com/splitpoint/internal/cluster/launch"
	"example.com/splitpoint/internal/lab/bench"
)

// Return is what it took the killed node to be ready again.
type Return struct {
	Ready      bool    `json:"ready"` // within the day, and the wait after it
	Seconds    float64 `json:"seconds"`
	CPUSeconds float64 `json:"cpu_seconds"`
}

func (r *run) killNode() {
	r.down = r.cluster.Nodes[r.Seed%uint64(len(r.cluster.Nodes))]
	r.down.Kill()
	r.say("%s is killed", r.down.Name)
}

func (r *run) returnNode() {
	node, started := r.down, time.Now()
	r.down = nil
	r.restart(node)
	r.measuring.Go(func() {
		ctx, cancel := context.WithTimeout(context.Background(), r.Duration/4+r.Patience)
		defer cancel()
		err := node.WaitReady(ctx)
		r.figures.Return = Return{Ready: err == nil, Seconds: time.Since(started).Seconds(), CPUSeconds: bench.UsageIn(node.Dir).CPU.Seconds()}
	})
}

// restart first removes the address of the last life's metrics, whose port is no longer ours.
func (r *run) restart(p *launch.Process) {
	if err := os.Remove(filepath.Join(p.Dir, clusterdir.MetricsFile)); !errors.Is(err, fs.ErrNotExist) {
		r.figures.noteTrouble("starting "+p.Name, err)
	}
	r.figures.noteTrouble("starting "+p.Name, p.Start())
	r.say("%s starts again", p.Name)
}

// supervise starts the processes that have ended by themselves, as a service manager would.
func (r *run) supervise() {
	for _, p := range slices.Concat(r.cluster.Nodes, r.cluster.Sweepers) {
		if p != r.down && p.Pid() == 0 {
			r.figures.noteTrouble("a crash", p.Wait())
			r.restart(p)
		}
	}
}

// weigh stops the nodes, since a running one's write-ahead log would outweigh so short a day, and notes what they store.
func (r *run) weigh(ctx context.Context) {
	var blocks, index float64
	var stopping sync.WaitGroup
	for _, node := range r.cluster.Nodes {
		metrics := scrape(ctx, node)
		blocks, index = blocks+metrics["splitpoint_node_stored_bytes{blocks}"], index+metrics["splitpoint_node_stored_bytes{index}"]
		stopping.Go(node.Stop)
	}
	stopping.Wait()
	stored, err := r.cluster.Meter().Stored()
	r.figures.noteTrouble("weighing the nodes' folders", err)
	if read := r.figures.ReadBack; read.Unread == 0 {
		r.figures.Bytes.AtRest = ratio(float64(stored), float64(read.Records)*float64(r.cluster.Copies()))
	}
	r.figures.Bytes.IndexShare = ratio(index, blocks)
}

// shedNote says how many of the rooms each node sheds, if any does.
func (r *run) shedNote(ctx context.Context) string {
	if r.Surge == 1 {
		return ""
	}
	var percents []float64
	for _, node := range r.cluster.Nodes {
		percents = append(percents, 100*scrape(ctx, node)["splitpoint_node_shed_ratio"])
	}
	if sum(percents) == 0 {
		return ""
	}
	return fmt.Sprintf(", the nodes shed %.0f%%", percents)
}

// scrape returns nil for a process that doesn't answer soon.
func scrape(ctx context.Context, p *launch.Process) map[string]float64 {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	metrics, err := bench.Scrape(ctx, p.Dir)
	if err != nil {
		return nil
	}
	return metrics
}
