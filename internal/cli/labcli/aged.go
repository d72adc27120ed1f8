package labcli

import (
	"github.com/spf13/cobra"

	"example.com/splitpoint/internal/cli"
	"example.com/splitpoint/internal/lab/aged"
)

func newBenchAged(app *cli.App) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "aged",
		Short: "Give temporary clusters a long past, and measure what the present costs",
		Long: `Writes a week of a few rooms, many closed rooms, and a year of deploys straight into
the nodes' stores. Then it asks, restarts, expires and moves, and counts seeks and
bytes as well as time. A wrong answer or a lost record fails the run.`,
		Example: `  splitpoint-lab bench aged
  splitpoint-lab bench aged --parts width --closed-rooms 1000000 --nodes 3`,
		Args: cobra.NoArgs,
	}
	var options aged.Options
	options.AddFlags(cmd.Flags())
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := options.Validate(); err != nil {
			return cli.UsageError(err)
		}
		return aged.Run(cmd.Context(), options, outputOf(app))
	}
	return cmd
}
