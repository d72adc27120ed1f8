package bench

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster/launch"
)

// stage is a stretch of a load: something done to a node, and then a wait.
type stage struct {
	name string
	do   func(context.Context) error
}

// Failures kills, pauses and empties a node under load. It prints the waits for
// acknowledgements in each stage and how fast the node comes back, and reads everything back.
func Failures(ctx context.Context, out Output, traffic Traffic, cluster *Cluster) error {
	node := cluster.Nodes[0]
	l, err := startLoad(ctx, traffic, cluster, out.Narration)
	if err != nil {
		return err
	}
	out.heading("Failures of %s under %.0f records/s; acknowledgement p50 / p99 / max", node.Name, traffic.Rate)
	err = runStages(out, l, cluster.Meter(), traffic.Duration, []stage{
		{"healthy", func(context.Context) error { return nil }},
		{"killed", func(context.Context) error { node.Kill(); return nil }},
		{"restarting", func(ctx context.Context) error { return timeRestart(ctx, out, node, "restart and catch up") }},
		{"paused", func(context.Context) error { node.Pause(); return nil }},
		{"resumed", func(context.Context) error { node.Resume(); return nil }},
		{"refilling", func(ctx context.Context) error { return timeRefill(ctx, out, node, "refill under load") }},
	})
	if err := cmp.Or(l.stop(), err); err != nil {
		return err
	}
	out.figure("largest node", "%s MB", megabytes(cluster.Meter().Read().Nodes.PeakMemory))
	if err := timeRestart(ctx, out, node, "restart when idle"); err != nil {
		return err
	}
	if err := timeRefill(ctx, out, node, "refill when idle"); err != nil {
		return err
	}
	_, err = l.check(ctx, out)
	return err
}

func runStages(out Output, l *load, meter Meter, hold time.Duration, stages []stage) error {
	if err := wait.For(l.ctx, l.WarmUp); err != nil {
		return err
	}
	for _, s := range stages {
		c, err := l.measure(meter, func(ctx context.Context) error {
			if err := s.do(ctx); err != nil {
				return err
			}
			return wait.For(ctx, hold)
		})
		if err != nil {
			return fmt.Errorf("%s: %w", s.name, err)
		}
		out.figure(s.name, "%s, %.0f records/s", formatTimes(c.Waits), float64(c.Records)/c.Elapsed.Seconds())
	}
	return nil
}

// timeRestart times a node from SIGKILL until it says that it has caught up.
func timeRestart(ctx context.Context, out Output, node *launch.Process, label string) error {
	node.Kill()
	start := time.Now()
	if err := node.Restart(ctx); err != nil {
		return err
	}
	out.figure(label, "%.2f s", time.Since(start).Seconds())
	return nil
}

// timeRefill is timeRestart for a node that has lost its disk.
func timeRefill(ctx context.Context, out Output, node *launch.Process, label string) error {
	node.Kill()
	data := filepath.Join(node.Dir, "data")
	if err := os.RemoveAll(data); err != nil {
		return err
	}
	start := time.Now()
	if err := node.Restart(ctx); err != nil {
		return err
	}
	elapsed := time.Since(start)
	size, err := sizeOf(data)
	out.figure(label, "%.2f s for %s MB, %.0f MB/s", elapsed.Seconds(), megabytes(size), float64(size)/1e6/elapsed.Seconds())
	return err
}
