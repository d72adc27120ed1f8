package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster/launch"
)

// What a trial can do to a node.
const (
	KillFault    = "kill"
	PauseFault   = "pause"
	RestartFault = "restart"
)

// recoveredWait is the p99 of acknowledgements under which an overload is over.
const recoveredWait = time.Second

// Trial is one measured load, the same for splitpoint and for the peer.
type Trial struct {
	Traffic
	Scale     float64 // multiplies the rates, senders and rooms
	NodeCores string
	Fault     string
	FaultAt   time.Duration // after the warm-up
	JSON      bool
}

// AddFlags sets the defaults, and lets flags change them.
func (t *Trial) AddFlags(flags *pflag.FlagSet) {
	t.Traffic.AddFlags(flags)
	flags.StringVar(&t.Payloads, "payloads", generatorPayloads, "what events hold: generator, json (the fleet's 12 values of 0.2 to 5 KB), small-json or keystrokes")
	flags.StringVar(&t.Trace, "trace", "", "take the keystrokes from `FILE`, a gzipped concurrent editing trace")
	flags.DurationVar(&t.Ahead, "ahead", 0, "use no recorders, but pack so much of the traffic before the start, and more once 10s are left")
	flags.Float64Var(&t.Surge, "surge", 0, "records a second to offer during --duration; then time the recovery at --rate")
	flags.Float64Var(&t.Scale, "scale", 1, "multiply the rates, senders and rooms by this")
	flags.StringVar(&t.NodeCores, "node-cores", "", "pin each node to its `CORES` with taskset, as in 0-3/4-7/8-11")
	flags.StringVar(&t.Fault, "fault", "", "kill or pause a node for the rest of --duration, or restart it: kill it and start it at once")
	flags.DurationVar(&t.FaultAt, "fault-at", 5*time.Second, "how long after the warm-up the fault comes")
	flags.BoolVar(&t.JSON, "json", false, "print the figures as one line of JSON, and their text to standard error")
}

// Prepare checks the flags, scales the traffic, and returns each node's cores, if any were given.
// Nodes is how many the benchmark will start.
func (t *Trial) Prepare(nodes int) (cores []string, err error) {
	if t.NodeCores != "" {
		cores = strings.Split(t.NodeCores, "/")
	}
	switch {
	case !(t.Scale > 0 && t.Scale <= 100):
		return nil, errors.New("--scale must be above 0, and 100 at most")
	case cores != nil && len(cores) != nodes:
		return nil, fmt.Errorf("--node-cores needs %d lists with / between them, one for each node", nodes)
	case t.Fault == "":
	case !slices.Contains([]string{KillFault, PauseFault, RestartFault}, t.Fault):
		return nil, fmt.Errorf("there is no fault %q: want %s, %s or %s", t.Fault, KillFault, PauseFault, RestartFault)
	case nodes < 3:
		return nil, errors.New("--fault needs three nodes")
	case t.FaultAt < 0 || t.FaultAt >= t.Duration:
		return nil, errors.New("--fault-at must lie within --duration")
	}
	if t.Fault == RestartFault {
		t.nodeReturns = t.FaultAt
	}
	t.Rate, t.Surge, t.flatOutRate = t.Rate*t.Scale, t.Surge*t.Scale, peakRate*t.Scale
	t.Senders, t.Rooms = int(math.Round(float64(t.Senders)*t.Scale)), int(math.Round(float64(t.Rooms)*t.Scale))
	_, err = t.roomMaker()
	return cores, cmp.Or(t.validate(), err)
}

// Run offers the traffic, prints what was saved and what that cost, and reads everything back.
// A fault hits the last of the nodes.
func (t *Trial) Run(ctx context.Context, out Output, target Target, meter Meter, nodes []*launch.Process) error {
	if t.Ahead > 0 { // or the heap would grow to twice the packs
		defer debug.SetGCPercent(debug.SetGCPercent(30))
	}
	text := out
	if t.JSON {
		text.Figures = out.Narration
	}
	result, err := t.run(ctx, text, target, meter, nodes)
	if err != nil || !t.JSON {
		return err
	}
	return json.NewEncoder(out.Figures).Encode(result)
}

// Load is a trial with no fault. It returns the rooms, busiest first.
func Load(ctx context.Context, out Output, traffic Traffic, target Target, meter Meter) ([]string, error) {
	result, err := (&Trial{Traffic: traffic}).run(ctx, out, target, meter, nil)
	if err != nil {
		return nil, err
	}
	return result.rooms, nil
}

func (t *Trial) run(ctx context.Context, out Output, target Target, meter Meter, nodes []*launch.Process) (*Result, error) {
	if t.Shards > 1 {
		meter = Meter{} // the nodes' cost isn't this shard's alone
	}
	storedBefore, err := meter.storedAtRest(ctx)
	if err != nil {
		return nil, err
	}
	l, err := startLoad(ctx, t.Traffic, target, out.Narration)
	if err != nil {
		return nil, err
	}
	r := &Result{Began: l.timer.start, rooms: l.rooms}
	err = t.measure(l, meter, nodes, r)
	if r.Elapsed > 0 { // a run that fails later has still shown this much
		r.print(out, l)
	}
	if err := cmp.Or(l.stop(), err); err != nil {
		return nil, err
	}
	r.ReadBack, err = l.check(ctx, out)
	if err != nil {
		return nil, err
	}
	if r.ReadBack == 0 && len(nodes) > 0 {
		return nil, errors.New("all records expired before they could be read back: give a longer --retention")
	}
	if len(nodes) > 0 { // the cluster has no other rooms
		if err := checkSweepers(ctx, out, meter); err != nil {
			return nil, err
		}
	}
	r.BytesAtRest, err = printStored(ctx, out, meter, storedBefore, r.ReadBack, target.Copies())
	return r, err
}

// measure takes the load through its warm-up, its measured stretch and any recovery, and leaves every node ready.
func (t *Trial) measure(l *load, meter Meter, nodes []*launch.Process, r *Result) error {
	if err := wait.For(l.ctx, t.WarmUp); err != nil {
		return err
	}
	faultCtx, cancel := context.WithCancel(l.ctx)
	var fault errgroup.Group
	defer func() { cancel(); _ = fault.Wait() }()
	if t.Fault != "" {
		fault.Go(func() error { return t.strike(faultCtx, nodes[len(nodes)-1], r) })
	}
	var seen *observer
	capture, err := l.measure(meter, func(ctx context.Context) error {
		var stop func()
		seen, stop = observe(ctx, meter)
		defer stop()
		return wait.For(ctx, t.Duration)
	})
	if err != nil {
		return err
	}
	r.note(capture, seen)
	if t.Surge > 0 {
		r.Recovery, err = t.awaitRecovery(l)
	}
	if err := cmp.Or(err, fault.Wait()); err != nil {
		return err
	}
	r.Used.Nodes.PeakMemory = max(r.Used.Nodes.PeakMemory, meter.Read().Nodes.PeakMemory)
	l.quiet()
	if t.Fault == "" {
		return nil
	}
	node := nodes[len(nodes)-1]
	node.Resume()
	return cmp.Or(node.Start(), node.WaitReady(l.ctx))
}

// strike brings the fault about at its time.
func (t *Trial) strike(ctx context.Context, node *launch.Process, r *Result) error {
	if err := wait.For(ctx, t.FaultAt); err != nil {
		return err
	}
	switch t.Fault {
	case KillFault:
		node.Kill()
	case PauseFault:
		node.Pause()
	case RestartFault:
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		killed := time.Now()
		if err := node.Restart(ctx); err != nil {
			return fmt.Errorf("restarting %s under load: %w", node.Name, err)
		}
		r.KillToReady = time.Since(killed)
	}
	return nil
}

// awaitRecovery returns how long after the surge the first second began whose records were saved promptly.
func (t *Trial) awaitRecovery(l *load) (time.Duration, error) {
	for {
		began := l.timer.now()
		since := began - t.WarmUp - t.Duration
		if since > l.timer.patience {
			return 0, fmt.Errorf("acknowledgements are still slow %v after the surge", since.Round(time.Second))
		}
		second, err := l.timer.between(l.ctx, began, began+time.Second)
		if err != nil {
			return 0, err
		}
		if second.Waits.Count > 0 && second.Waits.P99 < recoveredWait {
			return since, nil
		}
	}
}

// checkSweepers fails if they have found fault with a room, since all are healthy.
func checkSweepers(ctx context.Context, out Output, meter Meter) error {
	if len(meter.folders("sweeper")) == 0 {
		return nil
	}
	state, err := meter.sweepers(ctx)
	if err != nil {
		return fmt.Errorf("asking the sweepers: %w", err)
	}
	if state.troubled > 0 {
		return fmt.Errorf("the sweepers find fault with %.0f healthy rooms", state.troubled)
	}
	out.figure("swept by then", "%.0f events, no split", state.events)
	return nil
}
