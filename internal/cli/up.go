package cli

import (
	"fmt"
	"log/slog"
	"sync"

	"github.com/spf13/cobra"

	"example.com/splitpoint/internal/cli/host"
	"example.com/splitpoint/internal/cluster/launch"
	"example.com/splitpoint/internal/debug/render"
)

func newUp(app *App) *cobra.Command {
	var (
		options   = launch.Options{Sweepers: 2, Outlive: true, Program: app.Self} // two, so that one can fail
		noSweeper bool
	)
	cmd := &cobra.Command{
		Use:   "up --dir DIR [--nodes N]",
		Short: "Run a cluster on this machine",
		Long: `Up starts capture nodes and sweepers on free loopback ports, each as its own
process, and writes DIR/cluster.json for clients. It prints a line that starts
with "ready", and stays until SIGINT or SIGTERM, which stop what it started.

A later up on DIR brings the same cluster back. It doesn't restart a process
that dies: 'splitpoint node --dir DIR/node-2' does. Logs are in DIR/*/log.`,
		Example: `  splitpoint up --dir ./cluster --nodes 3
  splitpoint up --dir ./cluster --retention 30d --reducer-cmd 'node reducer.js'`,
		Args: cobra.NoArgs,
	}
	addDirFlag(cmd, &options.Dir, "keep the cluster in `DIR`")
	addCountFlag(cmd, &options.Nodes, "nodes", fmt.Sprintf("start `N` capture nodes (%d in a new cluster)", launch.DefaultNodes))
	addCountFlag(cmd, &options.Sweepers, "sweepers", "start `N` sweepers (default 2)")
	cmd.Flags().BoolVar(&noSweeper, "no-sweeper", false, "start no sweeper")
	cmd.MarkFlagsMutuallyExclusive("sweepers", "no-sweeper")
	settings, sweeper := addSettingsFlags(cmd), addSweeperFlags(cmd, app)

	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if noSweeper {
			options.Sweepers = 0
		}
		// This reports wrong flags here, instead of in the sweepers' logs.
		if err := sweeper.with(cmd.Context(), new(host.SweeperOptions), func() error { return nil }); err != nil {
			return err
		}
		options.Copies, options.Retention = settings.copies, settings.retention
		options.SweeperArgs, options.Webhook = sweeper.args(), sweeper.webhook.variable()
		options.Log = slog.New(slog.NewTextHandler(app.Stderr, nil))
		survivePipes()

		ctx := cmd.Context()
		c, err := launch.Start(ctx, options)
		if ctx.Err() != nil && err != nil {
			return nil //nolint:nilerr // a stop that comes early is as clean as any
		}
		if err != nil {
			return err
		}
		var watching sync.WaitGroup
		for _, p := range c.Processes() {
			if p.Pid() != 0 {
				watching.Go(func() {
					if err := p.Wait(); ctx.Err() == nil {
						options.Log.Warn("a process has ended", "how", err)
					}
				})
			}
		}
		fmt.Fprintf(app.Stdout, "ready: %s, %s\n", render.Count(len(c.Nodes), "node"), render.Command("--cluster", c.File))
		<-ctx.Done()
		c.Stop()
		watching.Wait()
		return nil
	}
	return cmd
}
