package labcli

import (
	"github.com/spf13/cobra"

	"example.com/splitpoint/internal/base/disk"
	"example.com/splitpoint/internal/cli"
	"example.com/splitpoint/internal/debug/render"
	"example.com/splitpoint/internal/lab/bench"
	"example.com/splitpoint/recorder"
)

func newBenchRoom(app *cli.App) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "room ROOM",
		Short: "Record one big room with planted faults, and write down the truth",
		Example: `  splitpoint-lab bench room big --cluster cluster.json --events 400000000 --truth big.json
  splitpoint-lab bench room hot --cluster cluster.json --shape hot-key --live 10m --truth hot.json
  splitpoint-lab bench room big --out big.split --truth big.json`,
		Args: cobra.ExactArgs(1),
	}
	var (
		room      bench.BigRoom
		recorders recorder.Options
		flags     = cmd.Flags()
		file      = flags.String("cluster", "", "the `FILE` that describes a running cluster")
		export    = flags.String("out", "", "write the room straight to an exported `FILE`, in place of a cluster")
		path      = flags.String("truth", "", "a new `FILE` for what was planted, which appears once the history is saved")
	)
	addBigRoomFlags(cmd, &room, "replicas")
	addBenchRecorderFlags(cmd, &recorders)
	flags.Uint64Var(&room.Seed, "seed", 1, "the seed of all that is generated")
	flags.DurationVar(&room.Live, "live", 0, "go on in real time for so long afterwards")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if room.Name = args[0]; (*file == "") == (*export == "") || *path == "" {
			return cli.Usagef("give --truth, and either --cluster or --out")
		}
		// The file is made first, so that a bad path doesn't waste a long run.
		draft, err := disk.NewDraft(*path)
		if err != nil {
			return err
		}
		defer draft.Discard()
		publish := func(facts *bench.Facts) error {
			if err := render.JSON(draft, facts); err != nil {
				return err
			}
			return draft.Publish()
		}
		if *export != "" {
			facts, err := bench.ExportRoom(cmd.Context(), outputOf(app), room, *export)
			if err != nil {
				return err
			}
			return publish(facts)
		}
		return withBenchCluster(cmd.Context(), *file, recorders, func(cluster *bench.Cluster) error {
			return bench.RecordRoom(cmd.Context(), outputOf(app), room, cluster, publish)
		})
	}
	return cmd
}
