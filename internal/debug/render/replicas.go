package render

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/inspect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/scope"
	"example.com/splitpoint/internal/format/source"
)

// ReplicaRow is what is saved of one replica.
type ReplicaRow struct {
	report.Log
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

// TailName says in a word how a log ends.
func TailName(tail source.Tail) string { return tailNames[tail] }

// ReplicaRows lists a room's logs, and its members that have none.
func ReplicaRows(head source.Head) (rows []ReplicaRow) {
	for _, log := range head.Logs {
		row := ReplicaRow{
			Log:  report.Log{Replica: log.Replica, From: log.Expired + 1, To: log.End},
			Tail: tailNames[log.Tail], Restores: len(log.Restores), Missing: []missingRow{},
		}
		if log.End > log.Expired {
			row.Time = log.Time.UTC()
		}
		for _, m := range scope.Sort(slices.Concat(log.Missing, scope.SealedEnds(log, log.Expired, log.End+1), scope.UndoneRuns(log))) {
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
			rows = append(rows, ReplicaRow{Log: report.Log{Replica: member, From: 1}, Tail: "uncaptured", Missing: []missingRow{{From: 1, Reason: source.Gap}}})
		}
	}
	return rows
}

// Positions names the range that is kept.
func (r ReplicaRow) Positions() string {
	if r.To < r.From {
		return "none"
	}
	return fmt.Sprintf("%d-%d", r.From, r.To)
}

// Lacks names the first missing ranges.
func (r ReplicaRow) Lacks() string {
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

// SameKeys says what it means that a diff found nothing.
func SameKeys(x, y *inspect.Point, q inspect.StateQuery) string {
	switch {
	case len(q.Keys) > 0:
		return "none of those keys differs"
	case x.Sure && y.Sure && x.Hash != y.Hash && !x.Whole:
		return "no recorded key differs, but the hashes do: a state has changed outside the reducer, which bisect reports as drift, or a log began from a stored one"
	default:
		return "no key differs"
	}
}
