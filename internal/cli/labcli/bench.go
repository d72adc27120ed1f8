package labcli

import (
	"context"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/splitpoint/internal/cli"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/cluster/launch"
	"example.com/splitpoint/internal/debug/render"
	"example.com/splitpoint/internal/lab/bench"
	"example.com/splitpoint/internal/lab/objects"
	"example.com/splitpoint/internal/lab/sampler"
	"example.com/splitpoint/internal/lab/typing"
	"example.com/splitpoint/recorder"
	"example.com/splitpoint/reducer"
)

func newBench(app *cli.App) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "bench",
		Short: "Measure capture and verdicts on a temporary cluster",
		Long: `Starts a cluster, records a big room with planted faults, times cold verdicts
on it, and then loads the cluster with many small rooms. Every verdict is checked
against what was planted and every record is read back: a miss fails the run.`,
		Example: `  splitpoint-lab bench
  splitpoint-lab bench --events 1000000 --rooms 6000 --senders 40 --duration 5s
  splitpoint-lab bench --busy 1250000`,
		Args: cobra.NoArgs,
	}
	suite := bench.Suite{Room: bench.BigRoom{Name: "big"}}
	setup := addBenchSetupFlags(cmd)
	flags := cmd.Flags()
	suite.Traffic.AddFlags(flags)
	addBigRoomFlags(cmd, &suite.Room, "room-replicas")
	flags.IntVar(&suite.Queries, "queries", 200, "queries about the big room")
	flags.Float64Var(&suite.Busy, "busy", 0, "ask again under so many records a second, with every node up, one paused and one dead")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		suite.Room.Seed = suite.Traffic.Seed
		program, err := programWith(suite.Room.Reducer())
		if err != nil {
			return err
		}
		setup.Program = program
		return setup.withNewCluster(cmd.Context(), func(cluster *bench.Cluster) error {
			debugger := bench.Debugger{Program: program, Source: []string{"--cluster", cluster.Recorders.Cluster}}
			return suite.Run(cmd.Context(), outputOf(app), cluster, debugger)
		})
	}
	cmd.AddCommand(newBenchDay(app), newBenchShard(app), newBenchFleet(app), newBenchLoad(app), newBenchRoom(app), newBenchVerdicts(app), newBenchLimits(app), newBenchWeek(app),
		newBenchAged(app), newBenchFailures(app), newBenchWatch(app), newBenchProgram(app, objects.Reducer, "fleet"), newBenchProgram(app, bench.Kanban, "week"),
		newBenchProgram(app, bench.Documents, "big room"), newBenchProgram(app, typing.Reducer, "typed load"))
	return cmd
}

// newBenchProgram is the whole program with a benchmark's reducer, under that reducer's name.
func newBenchProgram(app *cli.App, r reducer.Reducer, benchmark string) *cobra.Command {
	return &cobra.Command{
		Use:                r.Name() + " COMMAND...",
		Short:              "Run any command as a program built with the " + benchmark + "'s reducer",
		DisableFlagParsing: true,
		RunE: func(cmd *cobra.Command, args []string) error {
			self, err := programWith(r.Name())
			if err != nil {
				return err
			}
			built := *app
			built.Reducer, built.Self = r, self
			return cli.Exit(built.Run(cmd.Context(), args))
		},
	}
}

func outputOf(app *cli.App) bench.Output {
	return bench.Output{Figures: app.Stdout, Narration: app.Stderr}
}

func addBigRoomFlags(cmd *cobra.Command, room *bench.BigRoom, replicasFlag string) {
	flags := cmd.Flags()
	flags.Uint64Var(&room.Events, "events", 10_000_000, "events in the big room")
	flags.IntVar(&room.Replicas, replicasFlag, 3, "replicas of the big room, from 3 to 5")
	flags.StringVar(&room.Shape, "shape", "faults", "the kind of big room: "+strings.Join(bench.Shapes(), ", "))
	flags.StringSliceVar(&room.With, "with", nil, "give the big room "+bench.AllFeatures+", or some, of: "+strings.Join(bench.Features(), ", "))
}

// programWith returns the words that run this program with a benchmark's reducer or, given no name, with its own.
func programWith(reducerName string) ([]string, error) {
	self, err := os.Executable()
	if reducerName == "" {
		return []string{self}, err
	}
	return []string{self, "bench", reducerName}, err
}

// benchSetup is the cluster that a benchmark starts, and its recorders.
type benchSetup struct {
	launch.Options
	recorders recorder.Options
	create    func(context.Context, launch.Options) error // if set, makes the cluster's files
}

func addBenchSetupFlags(cmd *cobra.Command) *benchSetup {
	s, flags := new(benchSetup), cmd.Flags()
	flags.StringVar(&s.Dir, "dir", "", "make the temporary cluster's folder in `DIR`, on the disk to measure (default $TMPDIR)")
	flags.IntVar(&s.Nodes, "nodes", launch.DefaultNodes, "nodes of the temporary cluster")
	flags.IntVar(&s.Copies, "copies", 0, "copies that it keeps (default 3)")
	flags.IntVar(&s.Sweepers, "sweepers", 1, "its sweepers")
	flags.DurationVar(&s.Retention, "retention", 0, "how long it keeps records (default 168h)")
	addBenchRecorderFlags(cmd, &s.recorders)
	return s
}

func addBenchRecorderFlags(cmd *cobra.Command, options *recorder.Options) {
	cmd.Flags().StringVar(&options.Spool, "spools", "", "make the recorders' temporary spools in `DIR` (default $TMPDIR)")
	cmd.Flags().Int64Var(&options.SpoolBytes, "spool-bytes", recorder.DefaultSpoolBytes, "the limit of each recorder's spool; at the limit the load waits")
	cmd.Flags().DurationVar(&options.FlushInterval, "flush", 0, "how long a recorder's records gather before they are sent (default: the recorder's own)")
}

// withNewCluster runs a benchmark on a cluster that exists only meanwhile.
func (s *benchSetup) withNewCluster(ctx context.Context, run func(*bench.Cluster) error) (err error) {
	options := s.Options
	if options.Dir, err = os.MkdirTemp(s.Dir, "splitpoint-bench-"); err != nil {
		return err
	}
	defer os.RemoveAll(options.Dir)
	if s.create != nil {
		if err := s.create(ctx, options); err != nil {
			return err
		}
	}
	running, err := launch.Start(ctx, options)
	if err != nil {
		return err
	}
	defer running.Stop()
	return withBenchCluster(ctx, running.File, s.recorders, func(cluster *bench.Cluster) error {
		cluster.Nodes, cluster.Sweepers = running.Nodes, running.Sweepers
		return run(cluster)
	})
}

func withBenchCluster(ctx context.Context, file string, options recorder.Options, run func(*bench.Cluster) error) error {
	src, err := client.Load(file)
	if err != nil {
		return err
	}
	defer src.Close()
	if options.Spool, err = os.MkdirTemp(options.Spool, "splitpoint-spools-"); err != nil {
		return err
	}
	defer os.RemoveAll(options.Spool)
	options.Cluster = file
	cluster, err := bench.NewCluster(options, src)
	if err != nil {
		return err
	}
	return run(cluster)
}

func newBenchLoad(app *cli.App) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "load",
		Short: "Offer many rooms' traffic through real recorders, and read it back",
		Example: `  splitpoint-lab bench load --rate 1250000 --duration 10m
  splitpoint-lab bench load --rate 1250000 --scale 0.1 --payloads json --ahead 40s --fault kill
  splitpoint-lab bench load --cluster cluster.json --rate 1250000 --shards 4 --shard 0`,
		Args: cobra.NoArgs,
	}
	var trial bench.Trial
	trial.AddFlags(cmd.Flags())
	setup := addBenchSetupFlags(cmd)
	// The environment's cluster is likely a real one, so it is no default here.
	file := cmd.Flags().String("cluster", "", "load the running cluster that `FILE` describes, not a temporary one")
	for _, flag := range []string{"dir", "nodes", "copies", "sweepers", "retention", "node-cores", "fault"} {
		cmd.MarkFlagsMutuallyExclusive("cluster", flag)
	}
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		var err error
		setup.NodeCores, err = trial.Prepare(setup.Nodes)
		if err != nil {
			return cli.UsageError(err)
		}
		setup.Program, err = programWith(trial.Reducer())
		if err != nil {
			return err
		}
		run := func(cluster *bench.Cluster) error {
			cluster.AsProduct = trial.Reducer() != ""
			return trial.Run(cmd.Context(), outputOf(app), cluster, cluster.Meter(), cluster.Nodes)
		}
		if *file != "" {
			return withBenchCluster(cmd.Context(), *file, setup.recorders, run)
		}
		return setup.withNewCluster(cmd.Context(), run)
	}
	return cmd
}

func newBenchFailures(app *cli.App) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "failures",
		Short:   "Time acknowledgements and repair as a node is killed, paused and emptied",
		Long:    "Runs on a temporary cluster. Each stage lasts --duration.",
		Example: "  splitpoint-lab bench failures --rate 1250000 --duration 5s",
		Args:    cobra.NoArgs,
	}
	var traffic bench.Traffic
	traffic.AddFlags(cmd.Flags())
	setup := addBenchSetupFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if traffic.Rate == 0 || setup.Nodes < 3 {
			return cli.Usagef("give a --rate, and at least three nodes")
		}
		return setup.withNewCluster(cmd.Context(), func(cluster *bench.Cluster) error {
			return bench.Failures(cmd.Context(), outputOf(app), traffic, cluster)
		})
	}
	return cmd
}

func newBenchWatch(app *cli.App) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "watch DIR",
		Short: "Print the CPU, memory and disk that the nodes in a folder use",
		Long: `For machines that run nodes while others offer the load. DIR holds node-I folders.

With --timeline it runs until it is stopped, on any machine. Each second it adds a
line on the machine's CPU, network and disks. Every five it adds one on each node
and sweeper, with its metrics and, for a node, its CPU by kind of work.`,
		Example: `  splitpoint-lab bench watch ./cluster --duration 1m
  splitpoint-lab bench watch ./cluster --timeline timeline.jsonl`,
		Args: cobra.ExactArgs(1),
	}
	duration := cmd.Flags().Duration("duration", 20*time.Second, "how long to watch")
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	timeline := cmd.Flags().String("timeline", "", "add samples to `FILE`, as lines of JSON, until stopped")
	profiles := cmd.Flags().String("profiles", "", "with --timeline, keep two of each node's CPU profiles a minute in `DIR`")
	cmd.MarkFlagsMutuallyExclusive("timeline", "duration")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *timeline != "" {
			file, err := os.OpenFile(*timeline, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
			if err != nil {
				return err
			}
			defer file.Close()
			return sampler.Sampler{Dir: args[0], Every: time.Second, Window: 5 * time.Second, ProfilesTo: *profiles}.Run(cmd.Context(), file)
		}
		watched, err := bench.Watch(cmd.Context(), bench.Meter{Dir: args[0]}, *duration)
		if err != nil {
			return err
		}
		if *asJSON {
			return render.JSON(app.Stdout, watched)
		}
		watched.Print(outputOf(app))
		return nil
	}
	return cmd
}
