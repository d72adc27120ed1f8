package cli

import (
	"bufio"
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/inspect"
	"example.com/splitpoint/internal/debug/render"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/lines"
	"example.com/splitpoint/internal/format/source"
)

func newCat(app *App) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "cat ROOM REPLICA",
		Short: "Print what is saved of one replica, a line a record",
		Long: `Cat prints a replica's saved records in position order, as history lines with
the recorded state hash. If any are missing it prints the rest, names the
ranges, and exits 3.`,
		Example: `  splitpoint cat doc-42 b --since b:1000 --until b:1020
  splitpoint cat doc-42 b | jq -c 'select(.after | has("likes"))'`,
	}
	listing := addListingFlags(cmd, app)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return listing.print(cmd, args, inspect.Walk, func(line []byte, e *timeline.Entry, state history.StateHash) []byte {
			return lines.Append(line, args[0], args[1], e.Record, &state)
		})
	}
	return cmd
}

// listing is what cat and replay share: a line for each record in a range of one log.
type listing struct {
	app          *App
	from         *sourceFlags
	since, until timeline.Bound
}

func addListingFlags(cmd *cobra.Command, app *App) *listing {
	l := &listing{app: app, from: addSourceFlags(cmd)}
	cmd.Args = cobra.ExactArgs(2)
	addBoundFlags(cmd, &l.since, &l.until)
	completeNames(cmd, l.from, 2)
	return l
}

func (l *listing) print(cmd *cobra.Command, args []string,
	walk func(log *timeline.Log, from, to history.Pos, visit inspect.Visit) error,
	format func(line []byte, e *timeline.Entry, state history.StateHash) []byte,
) error {
	return l.from.withRoom(cmd.Context(), args[0], func(room *timeline.Room) error {
		logs, err := findLogs(room, args[1])
		if err != nil {
			return err
		}
		log := logs[0]
		from, to, missing, err := l.extent(log)
		if err != nil {
			return err
		}
		bar := l.app.startQuietProgress(cmd.Name())
		err = l.app.buffered(func(out *bufio.Writer) error {
			var line []byte
			return walk(log, from, to, func(e *timeline.Entry, state history.StateHash) error {
				if e.Pos%4096 == 0 {
					bar.Update(int64(e.Pos-from), int64(to-from))
				}
				line = format(line[:0], e, state)
				return render.WriteLine(out, line)
			})
		})
		bar.Stop()
		return cmp.Or(err, inspect.Lacking(missing))
	})
}

// extent resolves the bounds, lists what is missing between them, and notes what lies beyond the log's ends.
func (l *listing) extent(log *timeline.Log) (from, to history.Pos, missing []source.Missing, err error) {
	if from, to, err = log.Extent(l.since, l.until); err != nil {
		return 0, 0, nil, err
	}
	if l.since.Replica == log.Replica {
		missing = log.Lacks(l.since.Pos, to)
	} else if missing = log.Lacks(from, to); log.Expired > 0 && from == log.Expired+1 {
		fmt.Fprintf(l.app.Stderr, "note: positions up to %d are no longer kept\n", log.Expired)
	}
	tail := source.Missing{Range: source.Range{Replica: log.Replica, From: log.End + 1}, Reason: source.Unflushed}
	switch {
	case to < log.End || l.until.Replica == log.Replica && l.until.Pos == log.End || log.Tail == source.Closed:
	case log.Tail == source.Unreachable:
		tail.Reason = source.Unavailable
		missing = append(missing, tail)
	case l.until.Replica == log.Replica:
		tail.To = l.until.Pos
		missing = append(missing, tail)
	case !l.until.IsZero():
		missing = append(missing, tail)
	case log.Tail == source.Silent || log.Tail == source.Sealed:
		fmt.Fprintf(l.app.Stderr, "note: the log was never closed, so the replica may have gone on past position %d\n", log.End)
	}
	return from, to, missing, nil
}
