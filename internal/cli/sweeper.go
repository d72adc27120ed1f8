package cli

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"example.com/splitpoint/internal/base/private"
	"example.com/splitpoint/internal/cli/host"
	"example.com/splitpoint/internal/debug/ask"
	"example.com/splitpoint/reducer"
	"example.com/splitpoint/reducer/kv"
)

func newSweeper(app *App) *cobra.Command {
	var options host.SweeperOptions
	cmd := &cobra.Command{
		Use:   "sweeper --cluster sweeper.json",
		Short: "Examine rooms as their history arrives",
		Long: `Sweeper examines each room as it changes, so that bisect has little left to do and
'splitpoint splits' knows of a split before anyone is paged. It needs the reducer.

Run any number, anywhere, with the same flags: they share the rooms out, and take
over from one that stops. They keep nothing that they can't work out again.`,
		Example: `  splitpoint sweeper --cluster ./prod/sweeper.json --metrics 127.0.0.1:7402
  splitpoint sweeper --cluster ./prod/sweeper.json --reducer-cmd 'node board.js' --room-cmd 'doc/=node doc.js'
  splitpoint sweeper --cluster ./prod/sweeper.json --webhook-format alertmanager \
    --webhook http://am-1:9093/api/v2/alerts --webhook http://am-2:9093/api/v2/alerts`,
		Args: cobra.NoArgs,
	}
	from, sweeper, service := addClusterFlag(cmd), addSweeperFlags(cmd, app), addServiceFlags(cmd, app)
	cmd.Flags().StringVar(&options.Dir, "dir", "", "write the process id and the metrics' address to `DIR`")
	cmd.Flags().StringVar(&options.Zone, "zone", "", "read new blocks from the nodes in `ZONE`, where a room has one")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		options.Log, options.Metrics, options.ClusterFile = service.start(), service.metrics, from.cluster
		options.OnReady = func() { fmt.Fprintln(app.Stdout, "ready") }
		err := sweeper.with(cmd.Context(), &options, func() error { return host.RunSweeper(cmd.Context(), options) })
		return private.Drop(err) // standard error is its log
	}
	return cmd
}

// sweeperFlags are those that `up` passes on to its sweepers.
type sweeperFlags struct {
	reducers *roomReducerFlags
	webhook  *webhookFlags
}

func addSweeperFlags(cmd *cobra.Command, app *App) *sweeperFlags {
	return &sweeperFlags{reducers: addRoomReducerFlags(cmd, app), webhook: addWebhookFlags(cmd)}
}

// with fills in the options' reducers and webhook, for as long as work runs. It starts no process by itself.
func (s *sweeperFlags) with(ctx context.Context, options *host.SweeperOptions, work func() error) (err error) {
	options.Delivery, err = s.webhook.open(s.shell)
	if err != nil {
		return err
	}
	return s.reducers.withAll(ctx, func(byPrefix map[string]reducer.Reducer) error {
		options.Reducers = byPrefix
		return work()
	})
}

// shell is for an alert's command. It names no source, since the reader has a credential of their own.
func (s *sweeperFlags) shell(room string) ask.Shell {
	flags := s.reducers.of(room)
	shell := ask.Shell{ReducerWords: flags.publicWords()}
	if _, isStock := flags.app.Reducer.(kv.Reducer); !isStock {
		shell.Program = flags.app.program()
	}
	return shell
}

func (s *sweeperFlags) args() []string { return slices.Concat(s.reducers.args(), s.webhook.args()) }
