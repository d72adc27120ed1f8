// Package aged is `splitpoint-lab bench aged`. It writes a long past straight into the stores
// of stopped nodes, starts the real programs on it, and measures what the present costs.
//
// Each part has its own cluster, and grows the past in one way: depth.go has a whole
// week of a few rooms, width.go many closed rooms, and churn.go a year of deploys.
package aged

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/pflag"

	"example.com/splitpoint/internal/lab/bench"
)

const (
	day  = 24 * time.Hour
	week = 7 * day
)

// Options size a run.
type Options struct {
	Dir   string
	Parts []string
	Nodes int
	Seed  uint64

	QuietRooms, BusyRooms int
	BlockEvery            time.Duration
	Periods               int
	Moves                 []string

	ClosedRooms int

	DeployedRooms int
	Days          []int

	Watch, Rest, Patience time.Duration
}

var parts = map[string]func(context.Context, *run) error{"depth": measureDepth, "width": measureWidth, "churn": measureChurn}

// AddFlags lets a command set the options.
func (o *Options) AddFlags(flags *pflag.FlagSet) {
	flags.StringVar(&o.Dir, "dir", "", "make the temporary clusters in `DIR` (default $TMPDIR)")
	flags.StringSliceVar(&o.Parts, "parts", []string{"depth", "width", "churn"}, "the parts to run")
	flags.IntVar(&o.Nodes, "nodes", 6, "nodes, in three zones")
	flags.Uint64Var(&o.Seed, "seed", 1, "the seed of all that is generated")
	flags.IntVar(&o.QuietRooms, "quiet-rooms", 4, "depth: rooms with one event in a block, beside eight that have splits")
	flags.IntVar(&o.BusyRooms, "busy-rooms", 2, fmt.Sprintf("depth: rooms with %d events in a block", busyEvents))
	flags.DurationVar(&o.BlockEvery, "block-every", 12*time.Second, "depth: the time between a room's blocks")
	flags.IntVar(&o.Periods, "periods", 3, "depth: periods of 79 minutes that expire under load")
	flags.StringSliceVar(&o.Moves, "moves", allMoves, "depth: what befalls the nodes after that")
	flags.IntVar(&o.ClosedRooms, "closed-rooms", 100_000, "width: rooms that were closed during the week")
	flags.IntVar(&o.DeployedRooms, "deployed-rooms", 10, "churn: rooms that get four replicas of new names each day")
	flags.IntSliceVar(&o.Days, "days", []int{8, 365}, "churn: the days on which to measure")
	flags.DurationVar(&o.Watch, "watch", 20*time.Second, "how long a steady cost is watched")
	flags.DurationVar(&o.Rest, "rest", 6*time.Second, "the nodes are at rest once they have read next to nothing for so long")
	flags.DurationVar(&o.Patience, "patience", 15*time.Minute, "the run fails if one step takes longer")
}

// Validate refuses options that make no run.
func (o *Options) Validate() error {
	for _, part := range o.Parts {
		if parts[part] == nil {
			return fmt.Errorf("there is no part %q: choose from depth, width and churn", part)
		}
	}
	for _, move := range o.Moves {
		if !slices.Contains(allMoves, move) {
			return fmt.Errorf("there is no move %q: choose from %v", move, allMoves)
		}
	}
	for _, days := range o.Days {
		if days < 1 || days > 3650 {
			return errors.New("give --days from 1 to 3650")
		}
	}
	switch {
	case o.Nodes < 3:
		return errors.New("give at least three nodes")
	case min(o.QuietRooms, o.ClosedRooms, o.DeployedRooms) < 1 || o.BusyRooms < 0:
		return errors.New("give at least one quiet, one closed and one deployed room, and no negative number")
	case o.BlockEvery < time.Second || o.BlockEvery > 30*time.Minute:
		return errors.New("give --block-every from 1s to 30m")
	case o.Periods < 1 || o.Periods > mostPeriods:
		return fmt.Errorf("give --periods from 1 to %d", mostPeriods)
	case min(o.Watch, o.Rest, o.Patience) <= 0:
		return errors.New("give --watch, --rest and --patience above zero")
	}
	return nil
}

type run struct {
	Options
	out bench.Output
}

// Run prints each figure as it is measured. A wrong answer or a lost record ends it with an error.
func Run(ctx context.Context, options Options, out bench.Output) error {
	for _, part := range options.Parts {
		if err := parts[part](ctx, &run{options, out}); err != nil {
			return fmt.Errorf("%s: %w", part, err)
		}
	}
	return nil
}

func (r *run) heading(format string, args ...any) { fmt.Fprintf(r.out.Figures, format+"\n", args...) }

func (r *run) figure(label, format string, args ...any) {
	fmt.Fprintf(r.out.Figures, "  %-32s %s\n", label, fmt.Sprintf(format, args...))
}

// step is a stage of a part.
type step func(context.Context) error

// inOrder stops at the first step that fails, or that runs out of patience.
func (r *run) inOrder(ctx context.Context, steps ...step) error {
	for _, do := range steps {
		bounded, cancel := context.WithTimeoutCause(ctx, r.Patience, errors.New("a step took longer than --patience"))
		err := do(bounded)
		cancel()
		if err != nil {
			return err
		}
	}
	return nil
}
