package casefile

import (
	"context"
	"fmt"
	"strings"

	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/reducer"
)

// Recall shows the case's splits to someone who lacks its reducer. The one that they have is never called.
func (c *Case) Recall(ctx context.Context, unused reducer.Reducer) (*verdict.Report, *Recheck, error) {
	original := &c.Report
	var report *verdict.Report
	for _, culprit := range c.Culprits() {
		recalled, err := verdict.Recall(ctx, c.src, verdict.Query{Room: original.Room, Replicas: original.Replicas, Reducer: unused}, culprit)
		switch {
		case err != nil || recalled.Outcome != verdict.Split:
			return recalled, nil, err
		case report == nil:
			report = recalled
		default:
			report.Lasting, report.BytesRead = recalled.Culprit, report.BytesRead+recalled.BytesRead
		}
	}
	c.copyContext(report)
	report.Reducer = "none"
	proof := fmt.Sprintf("The proof, and any value that replay gave. Nothing was replayed here: to prove it again, give --reducer-cmd a reducer like %q.", original.Reducer)
	return report, &Recheck{
		Rechecked: []string{everyByte}, Taken: append([]string{proof}, c.taken()...),
		Fix: "no reducer was given", Original: original.Culprit,
	}, nil
}

// HideCommand keeps its reducer's command, which may hold secrets, out of what the case goes on to say.
func (c *Case) HideCommand() {
	if strings.Contains(c.Report.Reducer, "cmd ") {
		c.Report.Reducer = "the room's command"
	}
}
