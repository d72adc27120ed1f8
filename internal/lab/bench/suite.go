package bench

import (
	"cmp"
	"context"
	"errors"
	"time"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/lab/sim"
)

// Suite is the benchmark that commits are compared on: one big room and the
// verdicts on it, then the load of many small rooms.
type Suite struct {
	Room    BigRoom
	Traffic Traffic
	Queries int
	// Busy, if not zero, repeats the queries under so many records a second:
	// with every node up, with one paused, and with one dead.
	Busy float64
}

// Run runs the suite on a new cluster. Missed queries don't stop it, but fail it.
func (s Suite) Run(ctx context.Context, out Output, cluster *Cluster, debugger Debugger) error {
	if err := s.Traffic.validate(); err != nil {
		return err
	}
	var truth *sim.Truth
	start := time.Now()
	if err := RecordRoom(ctx, out, s.Room, cluster, func(f *Facts) error { truth = &f.Truth; return nil }); err != nil {
		return err
	}
	if err := awaitSweepers(ctx, out, cluster.Meter(), 5*time.Since(start)); err != nil {
		return err
	}
	asker := newAsker(truth, s.Room.Seed)
	missed := debugger.examine(ctx, out, "Verdicts on the big room", asker.ask(s.Queries))
	rooms, err := Load(ctx, out, s.Traffic, cluster, cluster.Meter())
	if err != nil {
		return errors.Join(missed, err)
	}
	missed = errors.Join(missed, debugger.examine(ctx, out, "Verdicts on small rooms", healthyQuestions(rooms, 1+s.Queries/10)))
	if s.Busy > 0 {
		err = s.askWhileBusy(ctx, out, cluster, debugger, asker)
	}
	return errors.Join(missed, err)
}

func (s Suite) askWhileBusy(ctx context.Context, out Output, cluster *Cluster, debugger Debugger, asker *asker) error {
	s.Traffic.Rate = s.Busy
	l, err := startLoad(ctx, s.Traffic, cluster, out.Narration)
	if err != nil {
		return err
	}
	var missed error
	ask := func(condition string, bringAbout func()) stage {
		return stage{"meanwhile, ack p50 / p99 / max", func(ctx context.Context) error {
			bringAbout()
			questions := append(asker.ask(s.Queries), healthyQuestions(l.rooms, 1+s.Queries/10)...)
			missed = errors.Join(missed, debugger.examine(ctx, out, "Verdicts under load, "+condition, questions))
			return nil
		}}
	}
	err = runStages(out, l, cluster.Meter(), 0, []stage{
		ask("every node up", func() {}),
		ask("one node paused", cluster.Nodes[0].Pause),
		ask("one node dead", cluster.Nodes[0].Kill),
	})
	if err = cmp.Or(l.stop(), err); err == nil {
		_, err = l.check(ctx, out)
	}
	return errors.Join(missed, err)
}

// awaitSweepers waits until the sweepers fall idle, up to a limit, and prints how long that took.
func awaitSweepers(ctx context.Context, out Output, meter Meter, limit time.Duration) error {
	const (
		look = 2 * time.Second
		idle = look / 20 // of CPU
	)
	for start, before := time.Now(), meter.Read(); before.Sweepers.Processes > 0; {
		lag := time.Since(start)
		if err := wait.For(ctx, look); err != nil {
			return err
		}
		now := meter.Read()
		if now.Since(before).Sweepers.CPU < idle {
			out.figure("sweepers done", "%.0f s later, %.1f CPU-s in all", lag.Seconds(), now.Sweepers.CPU.Seconds())
			break
		}
		if lag > limit {
			out.figure("sweepers still busy", "%.0f s later, %.1f CPU-s so far", lag.Seconds(), now.Sweepers.CPU.Seconds())
			break
		}
		before = now
	}
	return nil
}
