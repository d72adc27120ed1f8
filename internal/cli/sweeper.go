package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"example.com/splitpoint/internal/base/private"
	"example.com/splitpoint/internal/cli/host"
	"example.com/splitpoint/reducer"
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
	reducers *reducerFlags
	rooms    []string // PREFIX=COMMAND
	webhook  *webhookFlags
}

func addSweeperFlags(cmd *cobra.Command, app *App) *sweeperFlags {
	s := &sweeperFlags{reducers: addReducerFlags(cmd, app), webhook: addWebhookFlags(cmd)}
	s.reducers.shared = true
	cmd.Flags().StringArrayVar(&s.rooms, "room-cmd", nil, "as --reducer-cmd, for the rooms whose names start with a prefix: `PREFIX=COMMAND`, repeatable")
	return s
}

// with fills in the options' reducers and webhook, for as long as work runs. It starts no process by itself.
func (s *sweeperFlags) with(ctx context.Context, options *host.SweeperOptions, work func() error) (err error) {
	options.Delivery, err = s.webhook.open()
	if err != nil {
		return err
	}
	byPrefix := map[string]*reducerFlags{"": s.reducers}
	for _, text := range s.rooms {
		prefix, command, _ := strings.Cut(text, "=")
		if strings.TrimSpace(command) == "" || byPrefix[prefix] != nil {
			return usagef("--room-cmd %q: want PREFIX=COMMAND, once for each prefix", text)
		}
		flags := *s.reducers
		flags.command, flags.builds, byPrefix[prefix] = command, nil, &flags
	}
	options.Reducers = map[string]reducer.Reducer{}
	for prefix, flags := range byPrefix {
		chosen, finish, failed := flags.open(ctx)
		if failed != nil {
			return failed
		}
		defer func() { err = errors.Join(err, finish()) }()
		options.Reducers[prefix] = chosen
	}
	return work()
}

func (s *sweeperFlags) args() []string {
	args := slices.Concat(s.reducers.args(), s.webhook.args())
	for _, text := range s.rooms {
		args = append(args, "--room-cmd", text)
	}
	return args
}
