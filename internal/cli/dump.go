package cli

import (
	"bufio"
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/succession"
	"example.com/splitpoint/internal/debug/render"
	"example.com/splitpoint/internal/format/lines"
)

func newDump(app *App) *cobra.Command {
	var epoch uint64
	cmd := &cobra.Command{
		Use:   "dump ROOM [REPLICA]",
		Short: "Show a room's runs and copies, superseded and forked records included",
		Long: `Dump shows how a room lies on the cluster. A log has a run for each time that a
recorder opened it. For each run, dump lists which nodes hold which positions, and
at which of them the log has another run's records.

With --run it prints all of that run's records as history lines, also those that
cat leaves out because they are superseded or on one side of a fork.`,
		Example: `  splitpoint dump doc-42
  splitpoint dump doc-42 eu-1 --run 1099511627777 > old-tail.jsonl`,
		Args: cobra.RangeArgs(1, 2),
	}
	from := addClusterFlag(cmd)
	cmd.Flags().Uint64Var(&epoch, "run", 0, "print the records of the run with this `EPOCH`")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if cmd.Flags().Changed("run") && len(args) < 2 {
			return usagef("--run needs a replica")
		}
		c, err := client.Load(from.cluster)
		if err != nil {
			return err
		}
		defer c.Close()
		logs, all, err := c.Copies(cmd.Context(), args[0])
		if err != nil {
			return fmt.Errorf("room %q: %w", args[0], err)
		}
		if len(args) == 2 {
			if logs = []*succession.Log{succession.Find(logs, args[1])}; logs[0] == nil {
				return fmt.Errorf("room %q has no replica %q", args[0], args[1])
			}
		}
		out := bufio.NewWriter(app.Stdout)
		if cmd.Flags().Changed("run") {
			err = dumpRun(cmd.Context(), out, c, args[0], logs[0], epoch)
		} else {
			for _, log := range logs {
				describeRuns(out, log, all)
			}
		}
		if flushErr := out.Flush(); err == nil {
			err = flushErr
		}
		return err
	}
	return cmd
}

func describeRuns(w io.Writer, log *succession.Log, allAnswered bool) {
	fmt.Fprintf(w, "replica %s: ends at %d, expired up to %d\n", render.Name(log.Replica), log.End, log.Expired)
	for _, m := range log.Missing(allAnswered) {
		fmt.Fprintf(w, "  lacks %d-%d (%s)\n", m.From, m.To, m.Reason)
	}
	for _, run := range log.Runs {
		state := "open"
		switch {
		case run.Sealed && run.Ended() && (run.Fencing || !run.Closed):
			state = fmt.Sprintf("sealed at %d", run.End)
		case run.Closed:
			state = fmt.Sprintf("closed at %d", max(run.End, run.Base.Pos))
		case run != log.Newest():
			state = "left open"
		}
		fmt.Fprintf(w, "  run %d: recorder %x, begins after %d, %s\n", run.Epoch, run.Session[:4], run.Base.Pos, state)
		for _, p := range log.Pieces {
			if p.Run == run && p.Move.By != 0 {
				fmt.Fprintf(w, "    its positions %s are the log's %s\n", p.Stored(p.Positions()), p.Positions())
			}
		}
		for _, held := range run.Copies {
			if len(held.Held) > 0 {
				fmt.Fprintf(w, "    %s holds %s\n", render.Name(held.Node), held.Held)
			}
		}
		if superseded := log.Superseded(run); len(superseded) > 0 {
			fmt.Fprintf(w, "    superseded: %s\n", superseded)
		}
	}
}

func dumpRun(ctx context.Context, w io.Writer, c *client.Client, room string, log *succession.Log, epoch uint64) error {
	run := log.Run(epoch)
	if run == nil {
		return fmt.Errorf("replica %q has no run %d", log.Replica, epoch)
	}
	var line []byte
	return c.EachRecord(ctx, protocol.LogID{Room: room, Replica: log.Replica}, run, func(r *history.Record) error {
		line = lines.Append(line[:0], room, log.Replica, r, nil)
		return render.WriteLine(w, line)
	})
}
