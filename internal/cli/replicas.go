package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"example.com/splitpoint/internal/debug/render"
)

func newReplicas(app *App) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "replicas ROOM",
		Short: "List a room's replicas, and how fresh and whole each is",
		Long: `Replicas lists what is saved of each replica of a room. TAIL is one of:

  live         its recorder vouched for the log in the last 10 seconds
  closed       the log was closed cleanly
  silent       its recorder has stopped without closing it
  sealed       an operator declared its recorder gone for good
  excerpt      the log goes on, but this export ends here
  unreachable  the nodes that would know can't be reached
  uncaptured   the replica is a member of the room, but has no log`,
		Example: "  splitpoint replicas doc-42",
		Args:    cobra.ExactArgs(1),
	}
	from := addSourceFlags(cmd)
	asJSON := cmd.Flags().Bool("json", false, "print a line of JSON for each replica")
	completeNames(cmd, from, 1)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		src, err := openSource(cmd.Context(), from)
		if err != nil {
			return err
		}
		defer src.Close()
		head, err := src.Head(cmd.Context(), args[0])
		if err != nil {
			return fmt.Errorf("room %q: %w", args[0], err)
		}
		rows := newRows(app.Stdout, *asJSON, "REPLICA", "POSITIONS", "LAST RECORD", "TAIL", "RESTORES", "MISSING")
		for _, r := range render.ReplicaRows(head) {
			if err := rows.add(r, render.Name(r.Replica), r.Positions(), clock(r.Time), r.Tail, r.Restores, r.Lacks()); err != nil {
				return err
			}
		}
		return rows.flush()
	}
	return cmd
}

func clock(t time.Time) string {
	if t.IsZero() {
		return "none"
	}
	return t.Format(time.RFC3339)
}
