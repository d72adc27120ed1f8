package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"example.com/splitpoint/internal/cli/host"
	"example.com/splitpoint/internal/cluster/clusterdir"
)

func newNode(app *App) *cobra.Command {
	var options host.NodeOptions
	var seed string
	cmd := &cobra.Command{
		Use:   "node --dir DIR",
		Short: "Run one capture node",
		Long: `Node runs, or brings back, the capture node whose folder 'up', 'init' or 'admin'
wrote. It prints "ready" once it has caught up with the others, and stays until
SIGINT or SIGTERM.

Its captured data lies in DIR/data, which may be empty or an old copy.`,
		Example: `  splitpoint node --dir ./cluster/node-2
  splitpoint node --dir /var/lib/splitpoint/node --metrics 127.0.0.1:7401`,
		Args: cobra.NoArgs,
	}
	addDirFlag(cmd, &options.Dir, "the node's folder, `DIR`")
	cmd.Flags().StringVar(&options.Listen, "listen", "", "listen at `HOST:PORT` (default its port on every interface, unless its address is a loopback one)")
	cmd.Flags().StringVar(&seed, "from", "", "if DIR has no node.json, as on a new volume, take it from `FILE`")
	service := addServiceFlags(cmd, app)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		options.Log, options.Metrics = service.start(), service.metrics
		if seed != "" {
			if err := clusterdir.SeedNode(options.Dir, seed); err != nil {
				return err
			}
		}
		options.OnReady = func() { fmt.Fprintln(app.Stdout, "ready") }
		return host.RunNode(cmd.Context(), options)
	}
	return cmd
}
