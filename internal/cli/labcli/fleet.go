package labcli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"

	"github.com/spf13/cobra"

	"example.com/splitpoint/internal/cli"
	"example.com/splitpoint/internal/cluster/launch"
	"example.com/splitpoint/internal/debug/render"
	"example.com/splitpoint/internal/lab/bench"
	"example.com/splitpoint/internal/lab/fleet"
	"example.com/splitpoint/internal/lab/objects"
)

// benchFleetCall is one run of bench fleet.
type benchFleetCall struct {
	app                      *cli.App
	day                      fleet.Options
	setup                    *benchSetup
	cluster, program, listen string
	json                     bool
}

func newBenchFleet(app *cli.App) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "fleet",
		Short: "Live through a fleet's day of deploys and sick servers, and answer each page at once",
		Long: `Rooms are loaded and unloaded on servers that are deployed, paused, cut off and
killed, while faults of every kind are planted. Each answer, lead and post is held
to what the replicas really did. A wrong one, or an error, fails the run.`,
		Example: `  splitpoint-lab bench fleet
  splitpoint-lab bench fleet --seed 2 --pages 2000 --healthy 2000 --duration 10m --export-missed ./missed
  splitpoint-lab bench fleet --program ./splitpoint-old --forms hashes,bare --json`,
		Args: cobra.NoArgs,
	}
	b, flags := &benchFleetCall{app: app, setup: addBenchSetupFlags(cmd)}, cmd.Flags()
	b.day.AddFlags(flags)
	flags.Lookup("spool-bytes").Usage = "the limit of each recorder's spool; at the limit the run fails"
	// The environment's cluster is likely a real one, so it is no default here.
	flags.StringVar(&b.cluster, "cluster", "", "use the running cluster that `FILE` describes, not a temporary one")
	flags.StringVar(&b.listen, "listen", "", "with --cluster, take its sweepers' posts at `HOST:PORT`, without authentication")
	flags.StringVar(&b.program, "program", "", "run the nodes, sweepers and queries from the splitpoint at `PATH`, with the reducer as a command")
	flags.BoolVar(&b.json, "json", false, "print the figures as one line of JSON, and their text to standard error")
	for _, flag := range []string{"dir", "nodes", "copies", "sweepers", "retention", "node-down"} {
		cmd.MarkFlagsMutuallyExclusive("cluster", flag)
	}
	cmd.RunE = func(cmd *cobra.Command, _ []string) error { return b.run(cmd.Context()) }
	return cmd
}

func (b *benchFleetCall) run(ctx context.Context) (err error) {
	switch {
	case b.cluster != "":
		b.day.NodeDown = 0
	case b.day.NodeDown > 0 && b.setup.Nodes < 3:
		return cli.Usagef("with under three nodes none can be down: give --node-down 0")
	default:
		b.listen = cmp.Or(b.listen, "127.0.0.1:0")
	}
	if err := b.day.Validate(); err != nil {
		return cli.UsageError(err)
	}
	if err := b.chooseProgram(); err != nil {
		return err
	}
	var posts *fleet.Posts
	if b.listen != "" {
		posts, err = fleet.ListenForPosts(b.listen)
		if err != nil {
			return err
		}
		defer posts.Close()
		b.setup.Webhook = posts.URL
	}
	live := func(cluster *bench.Cluster) error {
		figures, err := fleet.Run(ctx, b.day, cluster, posts, b.app.Stderr)
		if err != nil {
			return err
		}
		if b.json {
			return errors.Join(figures.Print(b.app.Stderr), render.JSON(b.app.Stdout, figures), figures.Err())
		}
		return errors.Join(figures.Print(b.app.Stdout), figures.Err())
	}
	if b.cluster != "" {
		return withBenchCluster(ctx, b.cluster, b.setup.recorders, live)
	}
	return b.setup.withNewCluster(ctx, live)
}

// chooseProgram says what runs the cluster and the queries. Any but this program gets the reducer as a command.
func (b *benchFleetCall) chooseProgram() error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	b.day.Program, b.day.BisectFlags = []string{self, "bench", objects.Reducer.Name()}, []string{"--timing"}
	if b.program != "" {
		reducerFlags := []string{"--reducer-cmd", cli.ReducerCommand(b.day.Program)}
		b.day.Program, b.day.BisectFlags = []string{b.program}, reducerFlags
		b.setup.create, b.setup.SweeperArgs = initWithProgram, reducerFlags
	}
	b.setup.Program = b.day.Program
	return nil
}

// initWithProgram has the program that will run a cluster make its files, since an older one can't read ours.
func initWithProgram(ctx context.Context, options launch.Options) error {
	addrs, err := launch.FreeAddrs(options.Nodes)
	if err != nil {
		return err
	}
	args := []string{"init", "--dir", options.Dir}
	if options.Copies != 0 {
		args = append(args, "--copies", fmt.Sprint(options.Copies))
	}
	if options.Retention != 0 {
		args = append(args, "--retention", options.Retention.String())
	}
	for i, addr := range addrs {
		args = append(args, fmt.Sprintf("node-%d=%s", i+1, addr))
	}
	if output, err := exec.CommandContext(ctx, options.Program[0], args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s init: %w: %s", options.Program[0], err, output)
	}
	return nil
}
