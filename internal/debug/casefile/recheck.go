package casefile

import (
	"context"
	"fmt"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/ruling"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/reducer"
)

// Recheck says how much of a report from a case was proved again.
type Recheck struct {
	Rechecked []string `json:"rechecked"`
	Taken     []string `json:"taken"` // from the original query
	// Fixed says whether the room would have stayed whole had its replicas run
	// this reducer, and Fix says why. It is nil where that can't be told.
	Fixed *bool  `json:"fixed"`
	Fix   string `json:"fix"`
	// Original is the split that the case was written for.
	Original *report.Culprit `json:"-"`
}

const everyByte = "Every byte of the file."

var proofs = map[report.Kind]string{
	report.Misapplied: "Replayed from the same inputs, the event doesn't give what the replica recorded.",
	report.Disputed:   "The replicas recorded different outcomes, and the reducer takes no side.",
	report.Order:      "The replicas applied the two events in different orders, and replayed both ways, they don't commute.",
	report.Content:    "The two payloads differ, and replayed from the same state, they have different effects.",
	report.Duplicate:  "The replica's log holds the event twice, and the repeat changed its state.",
	report.Skipped:    "The event changed the state of the replica that applied it.",
	report.Drift:      "What the replica held is not what its records had left.",
}

// Recheck proves the culprit again from the case's records, and the lasting split too.
// The outcome is agree only if the reducer mends both.
func (c *Case) Recheck(ctx context.Context, r reducer.Reducer) (*report.Report, *Recheck, error) {
	return c.CheckFix(ctx, r, nil)
}

// CheckFix is Recheck with the reducer that had the fault, or nil. That must show each split, for anything to be said of the other.
func (c *Case) CheckFix(ctx context.Context, r, broken reducer.Reducer) (*report.Report, *Recheck, error) {
	original := &c.Report
	answer, recheck, err := c.recheck(ctx, r, broken, original.Culprit, &c.Expected)
	if err != nil || recheck == nil || original.Lasting == nil {
		return answer, recheck, err
	}
	lasting, other, err := c.recheck(ctx, r, broken, original.Lasting, c.Lasting)
	if err != nil || other == nil {
		return lasting, nil, err
	}
	replayed, read := answer.Replayed+lasting.Replayed, answer.BytesRead+lasting.BytesRead
	switch {
	case answer.Outcome == report.Agree:
		answer, recheck.Rechecked = lasting, other.Rechecked
	case answer.Outcome != report.Split:
	case lasting.Culprit != nil:
		answer.Lasting, recheck.Rechecked = lasting.Culprit, append(recheck.Rechecked, "The lasting split, in the same way.")
	default:
		answer.Notes = append(answer.Notes, "The original's lasting split doesn't stand under this reducer: "+lasting.Detail)
	}
	answer.Replayed, answer.BytesRead = replayed, read
	if other.worth() <= recheck.worth() {
		recheck.Fixed, recheck.Fix, recheck.Original = other.Fixed, other.Fix, other.Original
	} else if other.worth() == mended {
		recheck.Fix = "it mends the lasting split, but not the earlier one: " + recheck.Fix
	}
	return answer, recheck, nil
}

// What a reducer does for a split, from worst to best.
const (
	unmended = iota
	untestable
	mended
)

func (r *Recheck) worth() int {
	switch {
	case r.Fixed == nil:
		return untestable
	case *r.Fixed:
		return mended
	}
	return unmended
}

func (r *Recheck) conclude(worth int, why string) {
	if r.Fixed, r.Fix = nil, why; worth != untestable {
		r.Fixed = new(worth == mended)
	}
}

// recheck is Recheck for one of the case's splits. It has only a report if records are missing.
func (c *Case) recheck(ctx context.Context, r, broken reducer.Reducer, culprit *report.Culprit, expected *history.StateHash) (*report.Report, *Recheck, error) {
	original := &c.Report
	answer, err := verdict.Prove(ctx, c.src, verdict.Query{Room: original.Room, Replicas: original.Replicas, Reducer: r}, culprit)
	if err != nil || len(answer.Missing) > 0 {
		return answer, nil, err
	}
	recheck := &Recheck{Rechecked: []string{everyByte}, Taken: c.taken(), Original: culprit}
	if err := c.tryFix(ctx, r, expected, answer, recheck); err != nil {
		return nil, nil, err
	}
	switch {
	case answer.Outcome == report.Split:
		recheck.Rechecked = append(recheck.Rechecked, proofs[answer.Culprit.Kind])
		c.copyContext(answer)
	case answer.Outcome == report.Agree && recheck.worth() != mended:
		// The replicas differ all the same, so this reducer can't be the one that they should have followed.
		answer = ruling.Decide(*answer, ruling.Claim{}, &ruling.Doubt{Reason: source.Reducer, Detail: answer.Detail})
	}
	return answer, recheck, c.requireFault(ctx, r, broken, answer, recheck)
}

// copyContext gives a report what only the original query knew.
func (c *Case) copyContext(report *report.Report) {
	original := &c.Report
	report.Logs, report.Probes, report.Notes, report.Quick, report.Range = original.Logs, original.Probes, original.Notes, original.Quick, original.Range
	report.Unheard, report.Silence, report.Begins, report.Narrowed = original.Unheard, original.Silence, original.Begins, original.Narrowed
}

func (c *Case) taken() []string {
	taken := []string{fmt.Sprintf("That the range was whole, and the search, which used the reducer %q.", c.Report.Reducer)}
	if isLeadOfNoRange := c.Report.Reason != "" && c.Report.Range == nil; isLeadOfNoRange {
		taken = []string{fmt.Sprintf("The search, which used the reducer %q.", c.Report.Reducer)}
	}
	if !c.Report.Quick {
		taken = append(taken, "That no split is earlier.")
	}
	switch c.Report.Culprit.Kind {
	case report.Skipped:
		taken = append(taken, "That the replica had not applied the event by the end of the range.")
	case report.Drift:
		taken = append(taken, "That no record in between explains the change.")
	case report.Order:
		taken = append(taken, "The state in which the two events met.")
	}
	return append(taken, "That the replicas came to differ by it, and whether it healed.")
}
