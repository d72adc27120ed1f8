package cli

import (
	"strconv"

	"github.com/spf13/cobra"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/inspect"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/format/canon"
	"example.com/splitpoint/internal/format/source"
)

// Replay starts again from the recorded values at a restore, at --since and at the start of retention. It
// prints a null id for a restore or a check. It exits 3 at the first check that is left of a log which lacks
// events, if its hash isn't the running one, since only the expired records tell a drift from a late start.

func newReplay(app *App) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "replay ROOM REPLICA",
		Short: "Replay one replica's events, and print the state hash after each",
		Long: `Replay feeds a replica's events to the reducer in that replica's order, with a
state of its own. On a healthy log it prints the hashes that cat prints. It
stops at a missing range, names it, and exits 3.`,
		Example: `  splitpoint replay doc-42 b
  splitpoint replay doc-42 b --since b:1000 --reducer-cmd 'python3 reducer.py'`,
	}
	listing, reducers := addListingFlags(cmd, app), addReducerFlags(cmd, app)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return reducers.replaying(cmd.Context(), func(r *replay.Replayer) error {
			walk := func(log *timeline.Log, from, to history.Pos, visit inspect.Visit) error {
				return inspect.Replay(log, from, to, r, visit)
			}
			return listing.from.with(cmd.Context(), func(src source.Source) error {
				return listing.print(cmd.Context(), src, args[0], args[1], false, walk, appendReplayed)
			})
		})
	}
	return cmd
}

func appendReplayed(line []byte, e *timeline.Entry, state history.StateHash) []byte {
	line = append(strconv.AppendUint(append(line, `{"pos":`...), uint64(e.Pos), 10), `,"id":`...)
	if e.Kind == history.Event {
		line = canon.AppendText(line, e.ID.String())
	} else {
		line = append(line, "null"...)
	}
	return append(append(append(line, `,"hash":"`...), state.String()...), "\"}\n"...)
}
