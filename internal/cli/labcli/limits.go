package labcli

import (
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/splitpoint/internal/cli"
	"example.com/splitpoint/internal/lab/bench"
)

func newBenchLimits(app *cli.App) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "limits [ROOM...]",
		Short: "Time record, cat and an unswept bisect on rooms that are large in one dimension",
		Long: `Each room is recorded into a folder, healthy and with one fault. A wrong answer
fails the run, as does a command that passes a cap.

The rooms: ` + strings.Join(bench.HardRooms(), ", "),
		Example: `  splitpoint-lab bench limits
  splitpoint-lab bench limits moves resyncs --scale 2 --keep ./rooms`,
	}
	var limits bench.Limits
	flags := cmd.Flags()
	flags.StringVar(&limits.Dir, "keep", "", "keep the rooms in `DIR`, and use those that are already there")
	flags.Float64Var(&limits.Scale, "scale", 1, "multiply each room's size by this")
	flags.DurationVar(&limits.Time, "max-time", 10*time.Second, "the cap on cat and bisect; record has ten times as long")
	megabytes := flags.Uint32("max-mb", 1000, "the cap on each command's resident memory")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if limits.Rooms, limits.Memory = args, int64(*megabytes)*1e6; !(limits.Scale > 0 && limits.Scale <= 1000) {
			return cli.Usagef("give a --scale above 0, and at most 1000")
		}
		if limits.Program, err = os.Executable(); err != nil {
			return err
		}
		if limits.Dir == "" {
			if limits.Dir, err = os.MkdirTemp("", "splitpoint-limits-"); err != nil {
				return err
			}
			defer os.RemoveAll(limits.Dir)
		}
		return limits.Run(cmd.Context(), outputOf(app))
	}
	return cmd
}
