package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/archive"
	"example.com/splitpoint/internal/debug/render"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/source"
)

func newExport(app *App) *cobra.Command {
	var out string
	var since, until timeline.Bound
	cmd := &cobra.Command{
		Use:   "export ROOM --out FILE",
		Short: "Write a room's history to one file",
		Long: `Export writes a room's history and the sweeper's work to one private file, which
any command reads with --local and no cluster. Gaps stay gaps, and a file that is
damaged or shortened gives no verdict.

With --since each log starts at the checkpoint before it, and what precedes that
counts as expired. With --until the sweeper's work is left out.`,
		Example: `  splitpoint export doc-42 --cluster cluster.json --out doc-42.split
  splitpoint export doc-42 --cluster cluster.json --out night.split --since 2027-01-05T01:00:00Z
  splitpoint bisect doc-42 --local doc-42.split`,
		Args: cobra.ExactArgs(1),
	}
	from := addSourceFlags(cmd)
	cmd.Flags().StringVar(&out, "out", "", "the `FILE` to write, or to replace")
	addBoundFlags(cmd, &since, &until)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if out == "" {
			return usagef("no file to write: give --out FILE")
		}
		if since.Replica == until.Replica && !until.IsZero() && (since.Pos > until.Pos || since.Time.After(until.Time)) {
			return usagef("--since is later than --until")
		}
		if err := from.checkOutput(out); err != nil {
			return err
		}
		src, err := openSource(cmd.Context(), from)
		if err != nil {
			return err
		}
		defer src.Close()
		plan, err := planExport(cmd.Context(), src, args[0], since, until)
		if err != nil {
			return err
		}
		bar := app.startProgress("exporting")
		plan.Progress = bar.Update
		summary, err := archive.Write(cmd.Context(), out, src, plan)
		bar.Stop()
		if err == nil {
			app.printExport(out, summary)
		}
		return err
	}
	return cmd
}

func planExport(ctx context.Context, src source.Source, room string, since, until timeline.Bound) (archive.Plan, error) {
	plan := archive.Plan{Room: room}
	head, err := src.Head(ctx, room)
	if err != nil {
		return plan, fmt.Errorf("room %q: %w", room, err)
	}
	// Marks are bound to the logs' ends, so a file that stops short has no use for them.
	if until.IsZero() {
		if plan.Marks, err = archive.CollectMarks(ctx, src, room); err != nil {
			return plan, err
		}
	}
	var replicas []string
	for _, log := range head.Logs {
		replicas = append(replicas, log.Replica)
	}
	if plan.Head, err = src.FreshHead(ctx, room, replicas); err != nil {
		return plan, err
	}
	for _, log := range timeline.At(ctx, src, room, plan.Head).Logs {
		for _, bound := range []timeline.Bound{until, since} {
			if bound.Replica == log.Replica && bound.Pos > log.End {
				past := source.Range{Replica: log.Replica, From: log.End + 1, To: bound.Pos}
				return plan, &source.MissingError{Missing: []source.Missing{{Range: past, Reason: source.Unflushed}}}
			}
		}
		from, to, err := log.Extent(since, until)
		if err != nil {
			return plan, err
		}
		// A log that ends with the range may lack the range's end, unless the bound names that very position.
		if to == log.End && (until.Replica != log.Replica || until.Pos != to) {
			to = history.MaxPos
		}
		plan.Ranges = append(plan.Ranges, source.Range{Replica: log.Replica, From: from, To: to})
	}
	return plan, nil
}

func (app *App) printExport(path string, summary archive.Summary) {
	fmt.Fprintf(app.Stdout, "wrote %s: %d records of %d replicas in %d bytes\n", render.Name(path), summary.Records, len(summary.Head.Logs), summary.Bytes)
	for _, log := range summary.Head.Logs {
		missing := log.Missing
		if reason, open := map[source.Tail]source.Reason{source.Silent: source.Unflushed, source.Unreachable: source.Unavailable}[log.Tail]; open {
			missing = append(missing, source.Missing{Range: source.Range{Replica: log.Replica, From: log.End + 1}, Reason: reason})
		}
		for _, m := range missing {
			fmt.Fprintf(app.Stderr, "in the file, %s\n", m)
		}
	}
}
