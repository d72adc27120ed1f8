// Faultcheck checks splitpoint's promises from outside, while someone else makes the nodes fail.
//
//	faultcheck run --program splitpoint --cluster cluster.json --duration 5m log.gz
//	faultcheck judge --phases phases.txt log.gz
//
// Run writes probe rooms whose right verdicts it knows, asks about them all the
// while, and logs what it sent and what came back. It decides nothing. Judge
// reads only the log, and exits 1 if a promise was broken.
//
// Both use nothing but splitpoint's commands and its public packages for recorders,
// and share no generator or reducer with it.
//
// A node counts as faulty until it prints ready. Judge with --load FILE, once for each shard of bench load,
// also holds the load's acknowledgements to the 10 seconds, and demands that it has read its records back.
//
// Run it beside a load, such as `splitpoint-lab bench load --small`, and note each fault before you make it:
//
//	echo "$(date +%s.%N) node b paused" >> phases.txt
//
// The cluster needs a sweeper, and can take each `--seed` once. Begin a phase's name with `outage` if more than one node is faulty
// in it, which allows refusals and late acknowledgements. Run it with `--cut-off 0` too, since a recorder that is cut off excuses
// some refusals.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"
)

var errBroken = errors.New("a promise was broken")

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := dispatch(ctx, os.Args[1:])
	stop()
	if err == nil {
		return
	}
	fmt.Fprintln(os.Stderr, "faultcheck:", err)
	if errors.Is(err, errBroken) {
		os.Exit(1)
	}
	os.Exit(2)
}

func dispatch(ctx context.Context, args []string) error {
	usage := errors.New("usage: faultcheck run|judge [flags] LOG")
	if len(args) == 0 {
		return usage
	}
	flags := flag.NewFlagSet(args[0], flag.ExitOnError)
	var act func(log string) error
	switch args[0] {
	case "run":
		var o options
		flags.StringVar(&o.program, "program", "splitpoint", "the splitpoint `program`")
		flags.StringVar(&o.cluster, "cluster", "cluster.json", "a cluster `file` that may record and read")
		flags.StringVar(&o.registry, "registry", "", "the `URL` of a PostgreSQL database for all its recorders' runs")
		flags.Uint64Var(&o.seed, "seed", 1, "the seed of the rooms, and part of their names: a cluster can take each once")
		flags.DurationVar(&o.every, "every", 700*time.Millisecond, "the time between new rooms")
		flags.DurationVar(&o.cutOff, "cut-off", 15*time.Second, "how long a cut-off recorder stays so")
		flags.IntVar(&o.rounds, "rounds", 150, "the length of a room, in rounds of 50 ms")
		duration := flags.Duration("duration", time.Minute, "how long to write; then everything is read back")
		act = func(log string) error { return run(ctx, o, time.After(*duration), log) }
	case "judge":
		phases := flags.String("phases", "", "a `file` of lines 'UNIX-SECONDS NAME'; in a phase named 'outage...' more than one node is faulty")
		var loads []string
		flags.Func("load", "a `file` of what 'splitpoint-lab bench load' printed meanwhile, with UNIX-SECONDS before each line; one for each shard", func(path string) error {
			loads = append(loads, path)
			return nil
		})
		act = func(log string) error { return judgeFiles(os.Stdout, log, *phases, loads...) }
	default:
		return usage
	}
	flags.Parse(args[1:]) //nolint:errcheck // it exits
	if flags.NArg() != 1 {
		return usage
	}
	return act(flags.Arg(0))
}
