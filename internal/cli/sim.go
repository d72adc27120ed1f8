package cli

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/splitpoint/internal/lab/sim"
)

const maxSimRooms = 1_000_000

func newSim(app *App) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "sim [SOURCE]",
		Short: "Generate replicas' histories, with faults planted in them",
		Long: `Sim runs kv replicas over a simulated network, and prints their history lines
or, given --cluster or --local, records them. The same flags give the same history.

A --plant is WHAT@EVENT and then options, with commas between them. Events are
numbered from 1 in the order of their birth, and replicas are named a to e.

  misapplied, content,    on=b+c   the replicas at fault (default b)
  duplicate, skipped,     key=K    make the event write K; on a key of its own the split lasts
  drift, order            add      make the event an add, whose damage no write erases
                          heal=N   overwrite the key N events later
                          every=N, times=N   fire again and again
  partition               on=b+c, for=TIME
  restart, leave          on=b
  join, resync            on=b, from=a
  rollback                on=b, to=EVENT

A fault that is left to hit any event may have no effect, or soon heal. --truth
says which. With several rooms the plants go into the first, which is the busiest.`,
		Example: `  splitpoint sim --events 20 --replicas 2
  splitpoint sim --local ./capture --events 100000 --plant misapplied@4242,key=title --truth truth.json
  splitpoint bisect room --local ./capture
  splitpoint sim --cluster cluster.json --rooms 1000 --rate 5000 --events 300000 --real-time`,
		Args: cobra.NoArgs,
	}
	var (
		config  sim.Config
		to      sourceFlags // with no default from the environment: made-up rooms go only where they are sent
		flags   = cmd.Flags()
		rooms   = flags.Int("rooms", 1, "rooms, which share the events and the rate by Zipf's law")
		plants  = flags.StringArray("plant", nil, "a fault, a partition or a restore, as `WHAT@EVENT[,OPTION...]`")
		paced   = flags.Bool("real-time", false, "start now and keep to --rate, instead of running at full speed")
		mixed   = flags.Bool("mixed-sizes", false, "payloads of 20-200 bytes with a thin tail to 1 MB, instead of about 48")
		outPath = flags.String("truth", "", "write what was planted to `FILE`, as JSON")
	)
	flags.StringVar(&to.cluster, "cluster", "", "record into the cluster that `FILE` describes")
	flags.StringVar(&to.local, "local", "", "record into `FOLDER`")
	flags.StringVar(&config.Room, "room", "room", "the room's `NAME`; several rooms are NAME-0 and up")
	flags.Uint64Var(&config.Seed, "seed", 1, "the seed of all that is generated")
	flags.IntVar(&config.Replicas, "replicas", 3, "replicas of each room")
	flags.Uint64Var(&config.Events, "events", 1000, "events in all")
	flags.IntVar(&config.Origins, "origins", 0, "clients in each room; with none, the replicas are the origins")
	flags.IntVar(&config.Keys, "keys", 1000, "keys in each room")
	flags.Float64Var(&config.Rate, "rate", 100, "events a simulated second, in all")
	flags.DurationVar(&config.Delay, "delay", 40*time.Millisecond, "the network's delay between replicas")
	flags.Float64Var(&config.Batches, "batches", 0.02, "the `SHARE` of events that are batches")
	flags.Float64Var(&config.Repeats, "repeats", 0, "the `SHARE` of deliveries that come again and change nothing")
	flags.Uint64Var(&config.CheckEvery, "check-every", 0, "check each replica's whole state after every `N` events")
	cmd.MarkFlagsMutuallyExclusive("cluster", "local")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *rooms < 1 || *rooms > maxSimRooms || config.Events < 1 || config.Replicas < 1 || config.Keys < 1 || config.Rate == 0 {
			return usagef("--events, --replicas, --keys and --rate must be positive, and --rooms from 1 to %d", maxSimRooms)
		}
		for _, text := range *plants {
			if err := plant(&config, text); err != nil {
				return usagef("--plant %q: %w", text, err)
			}
		}
		run := simulation{}
		if *paced {
			config.Start, run.speed = time.Now(), 1
		}
		if *mixed {
			config.Sizes = sim.Mixed
		}
		config.Delay = cmp.Or(config.Delay, time.Nanosecond) // to sim, zero is the default
		if err := run.open(config, *rooms); err != nil {
			return usageError{err}
		}
		return run.withTruth(*outPath, func() error {
			if !flags.Changed("cluster") && !flags.Changed("local") {
				return run.print(cmd.Context(), app.Stdout)
			}
			if err := to.settle(cmd); err != nil {
				return err
			}
			bar := app.startProgress("recording")
			defer bar.Stop()
			run.progress = func(events uint64) { bar.Update(int64(events), int64(config.Events)) }
			return run.record(cmd.Context(), &to, "")
		})
	}
	return cmd
}

// plant adds what one --plant describes to a config.
func plant(config *sim.Config, text string) error {
	parts := strings.Split(text, ",")
	what, at, _ := strings.Cut(parts[0], "@")
	event, err := strconv.ParseUint(at, 10, 64)
	if err != nil {
		return errors.New("want WHAT@EVENT, such as misapplied@500")
	}
	options := plantOptions{given: map[string]string{}}
	for _, part := range parts[1:] {
		name, value, _ := strings.Cut(part, "=")
		options.given[name] = value
	}
	on := options.replicas("on", "b")
	switch kind := sim.LifeKind(what); kind {
	case "partition":
		lasts, err := time.ParseDuration(options.take("for", "10s"))
		options.err = errors.Join(options.err, err)
		config.Partitions = append(config.Partitions, sim.Partition{Event: event, Lasts: lasts, Side: on})
	case sim.Restart, sim.Rollback, sim.Join, sim.Resync, sim.Leave:
		peer, back := options.replicas("from", "a")[0], options.number("to")
		for _, replica := range on {
			config.Lives = append(config.Lives, sim.Life{Kind: kind, Event: event, Replica: replica, Peer: peer, Back: back})
		}
	default:
		config.Faults = append(config.Faults, sim.Fault{
			Kind: sim.Kind(what), Event: event, Replicas: on, Key: options.take("key", ""),
			Add:  options.take("add", "no") == "" || sim.Kind(what) == sim.Duplicate,
			Heal: options.number("heal"), Every: options.number("every"), Times: options.number("times"),
		})
	}
	for name := range options.given {
		return fmt.Errorf("%s has no option %q", what, name)
	}
	return options.err
}

// plantOptions hands out each option once, and gathers the errors.
type plantOptions struct {
	given map[string]string
	err   error
}

func (o *plantOptions) take(name, otherwise string) string {
	value, given := o.given[name]
	if delete(o.given, name); !given {
		return otherwise
	}
	return value
}

func (o *plantOptions) number(name string) uint64 {
	n, err := strconv.ParseUint(o.take(name, "0"), 10, 32)
	if err != nil {
		o.err = errors.Join(o.err, fmt.Errorf("%s is not a number of events", name))
	}
	return n
}

func (o *plantOptions) replicas(name, otherwise string) (replicas []int) {
	for replica := range strings.SplitSeq(o.take(name, otherwise), "+") {
		replicas = append(replicas, sim.ReplicaNumber(replica))
	}
	return replicas
}
