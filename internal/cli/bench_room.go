package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"example.com/splitpoint/internal/base/disk"
	"example.com/splitpoint/internal/debug/render"
	"example.com/splitpoint/internal/lab/bench"
	"example.com/splitpoint/internal/lab/sim"
	"example.com/splitpoint/recorder"
)

func newBenchRoom(app *App) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "room ROOM",
		Short: "Record one big room with planted faults, and write down the truth",
		Example: `  splitpoint bench room big --cluster cluster.json --events 400000000 --truth big.json
  splitpoint bench room hot --cluster cluster.json --shape hot-key --live 10m --truth hot.json`,
		Args: cobra.ExactArgs(1),
	}
	var (
		room      bench.BigRoom
		recorders recorder.Options
		flags     = cmd.Flags()
		file      = flags.String("cluster", "", "the `FILE` that describes a running cluster")
		path      = flags.String("truth", "", "a new `FILE` for what was planted, which appears once the history is saved")
	)
	addBigRoomFlags(cmd, &room, "replicas")
	addBenchRecorderFlags(cmd, &recorders)
	flags.Uint64Var(&room.Seed, "seed", 1, "the seed of all that is generated")
	flags.DurationVar(&room.Live, "live", 0, "go on in real time for so long afterwards")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if room.Name = args[0]; *file == "" || *path == "" {
			return usagef("give --cluster and --truth")
		}
		return withBenchCluster(cmd.Context(), *file, recorders, func(cluster *bench.Cluster) error {
			// The file is made first, so that a bad path doesn't waste a long run.
			draft, err := disk.NewDraft(*path)
			if err != nil {
				return err
			}
			defer draft.Discard()
			return bench.RecordRoom(cmd.Context(), app.benchOutput(), room, cluster, func(truth *sim.Truth) error {
				if err := render.JSON(draft, truth); err != nil {
					return err
				}
				return draft.Publish()
			})
		})
	}
	return cmd
}

func newBenchVerdicts(app *App) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "verdicts --truth FILE [-- BISECT-FLAG...]",
		Short: "Time cold verdicts on a big room, and check each against the truth",
		Long: `Each query is a new 'splitpoint bisect' process, timed from start to exit. A wrong
verdict or a needless refusal fails the run. Another --seed gives other queries.`,
		Example: `  splitpoint bench verdicts --truth big.json --cluster cluster.json
  splitpoint bench verdicts --truth big.json --local big.export --queries 1 -- --exhaustive`,
	}
	var (
		from    = addSourceFlags(cmd)
		flags   = cmd.Flags()
		path    = flags.String("truth", "", "the `FILE` that 'bench room' wrote")
		queries = flags.Int("queries", 200, "queries, of which the first is about the whole room")
		seed    = flags.Uint64("seed", 1, "the seed of the queries")
	)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *path == "" || *queries < 1 {
			return usagef("give --truth, and at least one query")
		}
		text, err := os.ReadFile(*path)
		if err != nil {
			return err
		}
		var truth sim.Truth
		if err := json.Unmarshal(text, &truth); err != nil || len(truth.Replicas) < 2 {
			return errors.Join(fmt.Errorf("%s is not the truth about a room", *path), err)
		}
		debugger, err := benchDebugger(from, args)
		if err != nil {
			return err
		}
		return bench.Verdicts(cmd.Context(), app.benchOutput(), debugger, &truth, *queries, *seed)
	}
	return cmd
}
