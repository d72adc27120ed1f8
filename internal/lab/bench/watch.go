package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/prometheus/procfs"

	"example.com/splitpoint/internal/base/wait"
)

// Watched is what the nodes and sweepers of one machine used while others offered the load.
type Watched struct {
	Began   time.Time
	Elapsed time.Duration
	Used    Reading
	// MachineCPU is that of all processes and the kernel, so it includes the network and a sweeper's reducers.
	MachineCPU  time.Duration
	Stored      int64
	TakenIn     float64 // copies of records
	Connections float64 // of the nodes, at the end
	SweeperLag  Spread[time.Duration]
}

// Watch measures the processes of a cluster's folder for a while.
func Watch(ctx context.Context, meter Meter, duration time.Duration) (*Watched, error) {
	before, err := totalsOf(ctx, meter)
	if err != nil {
		return nil, err
	}
	start := time.Now()
	seen, stop := observe(ctx, meter)
	err = wait.For(ctx, duration)
	stop()
	if err != nil {
		return nil, err
	}
	w, err := totalsOf(ctx, meter)
	if err != nil {
		return nil, err
	}
	w.Began, w.Elapsed = start, time.Since(start)
	w.Used, w.SweeperLag = w.Used.Since(before.Used), SpreadOf(seen.lags)
	w.MachineCPU -= before.MachineCPU
	w.TakenIn -= before.TakenIn
	w.Stored, err = meter.Stored()
	return w, err
}

// totalsOf returns the running totals. It reads CPU last, since a busy node may be slow to give its metrics.
func totalsOf(ctx context.Context, meter Meter) (*Watched, error) {
	w := new(Watched)
	for _, folder := range meter.folders("node") {
		if usageOf(pidsIn([]string{folder})).Processes == 0 {
			continue
		}
		values, err := Scrape(ctx, folder)
		if err != nil {
			return nil, err
		}
		w.TakenIn += values["splitpoint_node_records_total"]
		w.Connections += values["splitpoint_node_connections"]
	}
	var err error
	w.Used = meter.Read()
	w.MachineCPU, err = machineCPU()
	if w.Used.Nodes.Processes+w.Used.Sweepers.Processes == 0 {
		return nil, errors.Join(fmt.Errorf("no node or sweeper of %s runs on this machine", meter.Dir), err)
	}
	return w, err
}

func machineCPU() (time.Duration, error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	stat, err := proc.Stat()
	cpu := stat.CPUTotal
	return time.Duration((cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ) * float64(time.Second)), err
}

// Print writes the figures as text.
func (w *Watched) Print(out Output) {
	c := Capture{Elapsed: w.Elapsed}
	w.Used.Nodes.print(out, "nodes", c)
	w.Used.Sweepers.print(out, "sweepers", c)
	out.figure("the whole machine", "%.2f cores", w.MachineCPU.Seconds()/w.Elapsed.Seconds())
	if w.SweeperLag.Count > 0 {
		out.figure("sweepers' lag p50 / p99 / max", "%s", formatTimes(w.SweeperLag))
	}
	out.figure("stored", "%s MB", megabytes(w.Stored))
}
