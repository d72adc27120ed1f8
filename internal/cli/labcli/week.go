package labcli

import (
	"errors"
	"os"
	"time"

	"github.com/spf13/cobra"

	"example.com/splitpoint/internal/cli"
	"example.com/splitpoint/internal/lab/bench"
	"example.com/splitpoint/internal/lab/table"
)

func newBenchWeek(app *cli.App) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "week",
		Short: "Live through a product's week on a temporary cluster, and answer each page with one bisect",
		Long: `A kanban product deploys, moves and resyncs its boards, and loses a server each day.
Each answer is judged by what the replicas really held. A wrong one fails the run,
as do refusals of over 1% of the pages whose records were saved.`,
		Example: `  splitpoint-lab bench week
  splitpoint-lab bench week --names stable --seed 2 --export-missed .`,
		Args: cobra.NoArgs,
	}
	var week bench.Week
	setup, flags := addBenchSetupFlags(cmd), cmd.Flags()
	flags.Uint64Var(&week.Seed, "seed", 1, "the seed of all that is generated")
	flags.IntVar(&week.Days, "days", 7, "days to live through")
	flags.IntVar(&week.Boards, "boards", 60, "rooms of the product")
	flags.DurationVar(&week.Hour, "hour", 200*time.Millisecond, "how long an hour lasts, at least")
	flags.StringVar(&week.ExportMissedTo, "export-missed", "", "export the rooms of the listed misses into `DIR`, for 'bench kanban bisect --local'")
	registry := flags.Bool("registry", true, "give the servers a registry: a table in memory")
	names := flags.String("names", "both", "the replicas' names: pod, stable or both")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		stable := map[string][]bool{"pod": {false}, "stable": {true}, "both": {false, true}}[*names]
		if stable == nil || week.Days < 1 || week.Boards < 1 {
			return cli.Usagef("give --names as pod, stable or both, and at least one day and one board")
		}
		self, err := os.Executable()
		if err != nil {
			return err
		}
		if *registry {
			week.Registry = table.New()
		}
		week.Program = []string{self, "bench", "kanban"}
		setup.Program = week.Program
		return setup.withNewCluster(cmd.Context(), func(cluster *bench.Cluster) (err error) {
			for _, week.StableNames = range stable {
				err = errors.Join(err, week.Run(cmd.Context(), outputOf(app), cluster))
			}
			return err
		})
	}
	return cmd
}
