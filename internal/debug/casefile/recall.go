package casefile

import (
	"context"
	"fmt"
	"strings"

	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/reducer"
)

// Recall shows the case's splits to someone who lacks its reducer. The one that they have is never called.
func (c *Case) Recall(ctx context.Context, unused reducer.Reducer) (*report.Report, *Recheck, error) {
	original := &c.Report
	var r *report.Report
	for _, culprit := range c.Culprits() {
		recalled, err := verdict.Recall(ctx, c.src, verdict.Query{Room: original.Room, Replicas: original.Replicas, Reducer: unused}, culprit)
		switch {
		case err != nil || recalled.Outcome != report.Split:
			return recalled, nil, err
		case r == nil:
			r = recalled
		default:
			r.Lasting, r.BytesRead = recalled.Culprit, r.BytesRead+recalled.BytesRead
		}
	}
	c.copyContext(r)
	r.Reducer = "none"
	proof := fmt.Sprintf("The proof, and any value that replay gave. Nothing was replayed here: to prove it again, give --reducer-cmd a reducer like %q.", original.Reducer)
	return r, &Recheck{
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
