package bench

import (
	"fmt"
	"time"
)

// Result is the figures of a Trial.
type Result struct {
	Capture
	Busiest     float64 // the largest share of its cores that a node used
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
