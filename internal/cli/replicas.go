package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/render"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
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
		for _, r := range replicaRows(head) {
			positions := "none"
			if r.To >= r.From {
				positions = fmt.Sprintf("%d-%d", r.From, r.To)
			}
			if err := rows.add(r, render.Name(r.Replica), positions, clock(r.Time), r.Tail, r.Restores, r.lacks()); err != nil {
				return err
			}
		}
		return rows.flush()
	}
	return cmd
}

type replicaRow struct {
	verdict.Log
	Time     time.Time    `json:"time,omitzero"`
	Tail     string       `json:"tail"`
	Restores int          `json:"restores"`
	Missing  []missingRow `json:"missing"`
}

type missingRow struct {
	From   history.Pos   `json:"from"`
	To     history.Pos   `json:"to,omitempty"`
	Reason source.Reason `json:"reason"`
}

var tailNames = map[source.Tail]string{
	source.Silent: "silent", source.Live: "live", source.Closed: "closed",
	source.Sealed: "sealed", source.Excerpt: "excerpt", source.Unreachable: "unreachable",
}

func replicaRows(head source.Head) (rows []replicaRow) {
	for _, log := range head.Logs {
		row := replicaRow{
			Log:  verdict.Log{Replica: log.Replica, From: log.Expired + 1, To: log.End},
			Tail: tailNames[log.Tail], Restores: len(log.Restores), Missing: []missingRow{},
		}
		if log.End > 0 {
			row.Time = log.Time.UTC()
		}
		for _, m := range log.Missing {
			row.Missing = append(row.Missing, missingRow{m.From, m.To, m.Reason})
		}
		switch log.Tail {
		case source.Silent:
			row.Missing = append(row.Missing, missingRow{From: log.End + 1, Reason: source.Unflushed})
		case source.Unreachable:
			row.Missing = append(row.Missing, missingRow{From: log.End + 1, Reason: source.Unavailable})
		}
		rows = append(rows, row)
	}
	for _, member := range head.Members {
		if !slices.ContainsFunc(head.Logs, func(log source.Log) bool { return log.Replica == member }) {
			rows = append(rows, replicaRow{Log: verdict.Log{Replica: member, From: 1}, Tail: "uncaptured", Missing: []missingRow{{From: 1, Reason: source.Gap}}})
		}
	}
	return rows
}

func (r replicaRow) lacks() string {
	const most = 3
	var ranges []string
	for _, m := range r.Missing[:min(len(r.Missing), most)] {
		if m.To == 0 {
			ranges = append(ranges, fmt.Sprintf("%d on (%s)", m.From, m.Reason))
		} else {
			ranges = append(ranges, fmt.Sprintf("%d-%d (%s)", m.From, m.To, m.Reason))
		}
	}
	if len(r.Missing) > most {
		ranges = append(ranges, fmt.Sprintf("and %d more", len(r.Missing)-most))
	}
	return cmp.Or(strings.Join(ranges, ", "), "none")
}

func clock(t time.Time) string {
	if t.IsZero() {
		return "never"
	}
	return t.Format(time.RFC3339)
}
