package cli

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"example.com/splitpoint/internal/base/private"
	"example.com/splitpoint/internal/cli/host"
	"example.com/splitpoint/internal/cluster/launch"
	"example.com/splitpoint/internal/debug/sweep"
	"example.com/splitpoint/reducer"
)

// addWebhookFlag sets the default apart from the flag, whose help would print it.
func addWebhookFlag(cmd *cobra.Command, url *string) {
	cmd.Flags().StringVar(url, "webhook", "", "post each new split as JSON to `URL` (default $"+launch.WebhookVariable+")")
	*url = os.Getenv(launch.WebhookVariable)
}

func newSweeper(app *App) *cobra.Command {
	var (
		options host.SweeperOptions
		webhook string
	)
	cmd := &cobra.Command{
		Use:   "sweeper --cluster sweeper.json",
		Short: "Examine rooms as their history arrives",
		Long: `Sweeper examines each room as it changes, so that bisect has little left to do and
'splitpoint splits' knows of a split before anyone is paged. It needs the reducer.

Run any number, anywhere: they share the rooms out, and take over from one that
stops. They keep nothing that they can't work out again.`,
		Example: `  splitpoint sweeper --cluster ./prod/sweeper.json --metrics 127.0.0.1:7402
  splitpoint sweeper --cluster ./prod/sweeper.json --reducer-cmd 'node reducer.js' --webhook http://127.0.0.1:9000/splits`,
		Args: cobra.NoArgs,
	}
	from, reducers, service := addClusterFlag(cmd), addReducerFlags(cmd, app), addServiceFlags(cmd, app)
	addWebhookFlag(cmd, &webhook)
	cmd.Flags().StringVar(&options.Dir, "dir", "", "write the process id and the metrics' address to `DIR`")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if webhook != "" {
			if options.Webhook, err = sweep.Webhook(webhook); err != nil {
				return usageError{err}
			}
		}
		options.Log, options.Metrics, options.ClusterFile = service.start(), service.metrics, from.cluster
		if reducers.version == "" && (reducers.command != "" || len(reducers.builds) > 0) {
			options.Log.Warn("with no --reducer-version, splits are listed, but neither queries nor the next sweeper can use this one's work")
		}
		options.OnReady = func() { fmt.Fprintln(app.Stdout, "ready") }
		reducers.shared = true
		err = reducers.with(cmd.Context(), func(r reducer.Reducer) error {
			options.Reducer = r
			return host.RunSweeper(cmd.Context(), options)
		})
		return private.Drop(err) // standard error is its log
	}
	return cmd
}
