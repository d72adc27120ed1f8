package main

import (
	"fmt"
	"io"
	"regexp"
	"text/tabwriter"
	"time"

	"example.com/splitpoint/internal/lab/bench"
	"example.com/splitpoint/internal/lab/fleet"
)

// examples matches the lines in which `bench verdicts` shows its dearest questions.
var examples = regexp.MustCompile(`(?m)^  (slowest|most replays|most bytes):.*\n`)

func (r *results) print(w *tabwriter.Writer) {
	rate := r.printTraffic(w)
	if r.err() != nil {
		rate = 0 // a shard may be missing from it
	}
	fmt.Fprint(w, "\nNodes\tup\tcores\tµs a record\tbusiest machine\tlargest\tcopies taken in\tmost stored\tmost connections\n")
	for i, name := range halfNames {
		u := sum(r.halves[i], func(r bench.Reading) bench.Usage { return r.Nodes })
		fmt.Fprintf(w, "  %s\t%s\t%.0f/s\t%.1f GB\t%.0f\n", name, u.cost(rate), u.takenIn, float64(u.stored)/1e9, u.connections)
	}
	fmt.Fprint(w, "Sweepers\t\t\t\t\t\tlongest lag\n")
	for i, name := range halfNames {
		u := sum(r.halves[i], func(r bench.Reading) bench.Usage { return r.Sweepers })
		fmt.Fprintf(w, "  %s\t%s\t%.1f s\n", name, u.cost(rate), u.lag.Seconds())
	}
	fmt.Fprintln(w, "CPU is that of the processes / of their whole machines. A record is one of the traffic, with all its copies.")
	if len(r.fleets) > 0 {
		fleet.Merge(r.fleets).PrintTargets(w)
	}
	if r.bigRoom != "" {
		fmt.Fprint(w, "\n", examples.ReplaceAllString(r.bigRoom, ""))
	}
}

var halfNames = [2]string{"first half", "second half"}

// printTraffic returns the records a second of all shards.
func (r *results) printTraffic(w io.Writer) float64 {
	var (
		loadRate, fleetRate float64
		loadRead, fleetRead uint64
		p99, longest        time.Duration
	)
	for _, l := range r.loads {
		loadRate += float64(l.Records) / l.Elapsed.Seconds()
		loadRead += l.ReadBack
		p99, longest = max(p99, l.Waits.P99), max(longest, l.Waits.Max)
	}
	for _, f := range r.fleets {
		fleetRate += float64(f.Load.Records) / f.Load.Seconds
		fleetRead += f.ReadBack.Records
	}
	fmt.Fprintf(w, "Traffic: %.0f records/s\n", loadRate+fleetRate)
	fmt.Fprintf(w, "  fleet, %d shards: %.0f recorded a second, %d read back\n", len(r.fleets), fleetRate, fleetRead)
	if len(r.loads) > 0 {
		fmt.Fprintf(w, "  load, %d shards: %.0f saved a second, %d read back; acknowledged in %d ms at the worst shard's p99, and %d ms at most\n",
			len(r.loads), loadRate, loadRead, p99.Milliseconds(), longest.Milliseconds())
	}
	return loadRate + fleetRate
}

// usage sums up the machines of one role.
type usage struct {
	processes                    int
	cores, machineCores, takenIn float64

	// These are the most of any one machine.
	busiest, connections float64
	memory, stored       int64
	lag                  time.Duration
}

func sum(machines []*bench.Watched, role func(bench.Reading) bench.Usage) (u usage) {
	for _, m := range machines {
		used, seconds := role(m.Used), m.Elapsed.Seconds()
		if used.Processes == 0 {
			continue
		}
		u.processes += used.Processes
		u.cores += used.CPU.Seconds() / seconds
		u.machineCores += m.MachineCPU.Seconds() / seconds
		u.takenIn += m.TakenIn / seconds
		u.busiest, u.connections = max(u.busiest, m.MachineCPU.Seconds()/seconds), max(u.connections, m.Connections)
		u.memory, u.stored, u.lag = max(u.memory, used.PeakMemory), max(u.stored, m.Stored), max(u.lag, m.SweeperLag.Max)
	}
	return u
}

// cost gives no figure for a record unless the rate is known.
func (u usage) cost(rate float64) string {
	each := "unknown"
	if rate > 0 {
		each = fmt.Sprintf("%.1f / %.1f", u.cores/rate*1e6, u.machineCores/rate*1e6)
	}
	return fmt.Sprintf("%d\t%.1f / %.1f\t%s\t%.1f cores\t%.2f GB", u.processes, u.cores, u.machineCores, each, u.busiest, float64(u.memory)/1e9)
}
