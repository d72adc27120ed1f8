package bench

import (
	"fmt"
	"time"
)

// How the figures of a load are taken:
//
//   - Saved: records acknowledged during `--duration`, after `--warm-up`.
//   - Acknowledgement: about 5,000 sampled records a second. With `--rate`, a wait starts when the schedule
//     wanted the record sent, so it includes any delay in the generator.
//   - Flat out (no `--rate`): the generator keeps up to a million records unsaved, and that queue sets the
//     waits. If it was never held back, the rate is the generator's limit, not the cluster's: give it more
//     cores or shards.
//   - CPU: user and system time of the processes, over the records saved meanwhile.
//   - Senders alone: this process's CPU, less the generator's own. Real payloads go through `Log.Append`, and
//     are made canonical; the generator's are canonical already.
//   - Sweepers' lag: `splitpoint_sweeper_lag_seconds`, read every second. If it grows, their CPU is
//     understated. A split fails the run.
//   - Stored: growth of the nodes' data folders, indexes included, over the records read back and their
//     copies. A temporary cluster is stopped for this. With `--cluster` it includes the write-ahead logs,
//     which outweigh a short run's records.
//   - Read back: each log's count and a digest of its contents, against what was sent. Records that have
//     expired are generated again from the seed and taken out of the digest, so what is left is checked by
//     content too.

// Result is the figures of a Trial.
type Result struct {
	Capture
	Began       time.Time // the traffic, with its warm-up
	Busiest     float64   // the largest share of its cores that a node used
	SweeperLag  Spread[time.Duration]
	Unanswered  int           // how often the sweepers failed to tell their lag
	KillToReady time.Duration // of a node that was restarted
	Recovery    time.Duration // after a surge
	ReadBack    uint64        // records
	BytesAtRest float64       // for each copy of a record

	rooms []string // busiest first
}

func (r *Result) note(capture Capture, seen *observer) {
	var busiest time.Duration
	r.Capture = capture
	r.Used.Nodes, busiest = seen.nodes()
	r.Busiest = busiest.Seconds() / r.Elapsed.Seconds()
	r.SweeperLag, r.Unanswered = SpreadOf(seen.lags), seen.unanswered
}

// PerMillion returns the CPU-seconds for a million saved records, which are the microseconds for one.
func (c Capture) PerMillion(cpu time.Duration) float64 {
	return cpu.Seconds() / float64(c.Records) * 1e6
}

func (r *Result) print(out Output, l *load) {
	offered := "flat out"
	if l.Rate > 0 {
		offered = fmt.Sprintf("offered %.0f records/s", l.share()*l.speed())
	}
	out.heading("Load: %d senders, %d rooms, %d logs, %s", l.senders, len(l.rooms), l.logs, offered)
	r.Capture.print(out)
	if l.Ahead == 0 && r.Used.Senders.Processes > 0 {
		out.figure("senders alone, at most", "%.2f µs a record", r.PerMillion(r.Used.Senders.CPU-r.Generating))
	}
	if r.Used.Nodes.Processes > 0 {
		out.figure("busiest node", "%.0f%% of its cores", 100*r.Busiest)
	}
	if r.SweeperLag.Count > 0 {
		out.figure("sweepers' lag p50 / p99 / max", "%s", formatTimes(r.SweeperLag))
	}
	if r.Unanswered > 0 {
		out.figure("sweepers didn't tell their lag", "%d times", r.Unanswered)
	}
	switch {
	case l.Ahead > 0:
		out.figure("shipments that passed a node over", "%d of %d", r.Short, r.Shipments)
		out.figure("packs ran out", "%d times; above 0, the packing may have set the rate", r.Stockouts)
	case l.Rate > 0:
		out.figure("of the waits, in the generator", "%s", formatTimes(r.Delays))
	default:
		out.figure("generator held back", "%.0f%% of the time; near 0, it set the rate itself", 100*r.Held.Seconds()/r.Elapsed.Seconds())
	}
	if r.KillToReady > 0 {
		out.figure("from the kill to ready", "%.2f s", r.KillToReady.Seconds())
	}
	if r.Recovery > 0 {
		out.figure("recovered", "%.1f s after the surge, at %.0f records/s", r.Recovery.Seconds(), l.share())
	}
}
