package casefile

import (
	"context"
	"fmt"
	"slices"

	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/reducer"
)

// Recheck says how much of a report from a case was proved again.
type Recheck struct {
	Rechecked []string `json:"rechecked"`
	Taken     []string `json:"taken"` // from the original query
	// Fixed says whether the room would have stayed whole had its replicas run
	// this reducer, and Fix says why. It is nil where no reducer could tell.
	Fixed *bool  `json:"fixed"`
	Fix   string `json:"fix"`
	// Original is the split that the case was written for.
	Original *verdict.Culprit `json:"-"`
}

var proofs = map[verdict.Kind]string{
	verdict.Misapplied: "Replayed from the same inputs, twice, the event doesn't give what the replica recorded.",
	verdict.Disputed:   "From the same inputs the replicas recorded different outcomes, and the reducer takes no side.",
	verdict.Order:      "The replicas applied the two events in different orders, and replayed both ways, twice, they don't commute.",
	verdict.Content:    "The two payloads differ, and replayed from the same state, twice, they have different effects.",
	verdict.Duplicate:  "The replica's log holds the event twice, and the repeat changed its state.",
	verdict.Skipped:    "The event changed the state of the replica that applied it.",
	verdict.Drift:      "What the replica held is not what its records had left.",
}

// Recheck proves the culprit again from the case's records. The outcome is
// agree only if the reducer mends the split.
func (c *Case) Recheck(ctx context.Context, r reducer.Reducer) (*verdict.Report, *Recheck, error) {
	original, query := &c.Report, verdict.Query{Room: c.Report.Room, Replicas: c.Report.Replicas, Reducer: r}
	report, err := verdict.Prove(ctx, c.src, query, original.Culprit)
	if err != nil || len(report.Missing) > 0 {
		return report, nil, err
	}
	recheck := &Recheck{Rechecked: []string{"Every byte of the file."}, Taken: c.taken(), Original: original.Culprit}
	if err := c.tryFix(ctx, r, report, recheck); err != nil {
		return nil, nil, err
	}
	switch {
	case report.Outcome == verdict.Split:
		recheck.Rechecked = append(recheck.Rechecked, proofs[report.Culprit.Kind])
		report.Logs, report.Probes, report.Notes, report.Quick = original.Logs, original.Probes, original.Notes, original.Quick
	case report.Outcome == verdict.Agree && (recheck.Fixed == nil || !*recheck.Fixed):
		// The replicas differ all the same, so this reducer can't be the one that they should have followed.
		report.Outcome, report.Reason = verdict.Refused, source.Reducer
	}
	if report.Outcome != verdict.Split || original.Lasting == nil {
		return report, recheck, nil
	}
	lasting, err := verdict.Prove(ctx, c.src, query, original.Lasting)
	if err != nil {
		return nil, nil, err
	}
	report.Replayed, report.BytesRead = report.Replayed+lasting.Replayed, report.BytesRead+lasting.BytesRead
	if report.Lasting = lasting.Culprit; report.Lasting != nil {
		recheck.Rechecked = append(recheck.Rechecked, "The lasting split, in the same way.")
	} else {
		report.Notes = append(report.Notes, "The original's lasting split doesn't stand under this reducer: "+lasting.Detail)
	}
	return report, recheck, nil
}

func (c *Case) taken() []string {
	taken := []string{fmt.Sprintf("That the range was whole, and the search, which used the reducer %q.", c.Report.Reducer)}
	if !c.Report.Quick {
		taken = append(taken, "That no split is earlier.")
	}
	switch c.Report.Culprit.Kind {
	case verdict.Skipped:
		taken = append(taken, "That the replica never applied the event.")
	case verdict.Drift:
		taken = append(taken, "That no record in between explains the change.")
	case verdict.Order:
		taken = append(taken, "The state in which the two events met.")
	}
	return append(taken, "That the replicas came to differ by it, and whether it healed.")
}

// disputeReplays is how often each side of a dispute is replayed: a reducer that tosses a coin passes once in two billion.
const disputeReplays = 16

// tryFix asks whether replicas that ran r would have split. A mended reducer
// may rightly depart from the records, so it needn't reproduce them; but one
// that rejects or ignores the events commutes without mending anything.
func (c *Case) tryFix(ctx context.Context, r reducer.Reducer, proved *verdict.Report, recheck *Recheck) error {
	culprit := c.Report.Culprit
	if culprit.Kind == verdict.Skipped || culprit.Kind == verdict.Drift {
		recheck.Fix = "this kind of fault lies outside the reducer, so no reducer can mend it"
		return nil
	}
	room, err := timeline.Open(ctx, c.src, c.Report.Room)
	if err != nil {
		return err
	}
	t := &trial{room: room, replayer: replay.New(r)}
	defer func() { proved.Replayed += t.replayer.Calls() }()
	say := func(fixed bool, why string) { recheck.Fixed, recheck.Fix = &fixed, why }

	pair := culprit.Evidence.Pair
	switch culprit.Kind {
	case verdict.Misapplied:
		faulty := t.at(culprit.Replica, culprit.Positions[culprit.Replica])
		faulty = widen(append(faulty, t.records(pair, culprit.ID, culprit.Positions)...))[:len(faulty)]
		if got := t.replay(faulty...); len(got) == 1 && got[0].understood && got[0].hash == c.Expected {
			say(true, "from what the faulty replica held, this reducer gives the expected values")
		} else {
			say(false, "from what the faulty replica held, this reducer doesn't give the expected values")
		}
	case verdict.Disputed:
		records := widen(t.records(pair, culprit.ID, culprit.Positions))
		outcomes := t.replay(slices.Repeat(records, disputeReplays)...)
		mayIdle := slices.ContainsFunc(records, func(r record) bool { return !r.Changed() })
		switch {
		case t.rejected || len(outcomes) == 0 || !outcomes[0].understood || !mayIdle && !slices.ContainsFunc(outcomes, outcome.changes):
			say(false, "this reducer rejects the event, or lets it change nothing")
		case slices.ContainsFunc(outcomes, func(o outcome) bool { return !o.understood || o.change != outcomes[0].change }):
			say(false, "from the same inputs, this reducer still gives different outcomes")
		default:
			say(true, "from the same inputs, this reducer gives both replicas one outcome, every time")
		}
	case verdict.Duplicate:
		got := t.replay(append(t.at(culprit.Replica, culprit.Original), t.at(culprit.Replica, culprit.Positions[culprit.Replica])...)...)
		if len(got) == 2 && got[0].changes() && got[1].understood && !got[1].changes() {
			say(true, "under this reducer the event has its effect, and the repeat has none")
		} else {
			say(false, "this reducer doesn't tell the repeat from the event")
		}
	default:
		outcomes := t.replay(append(t.records(pair, culprit.ID, culprit.Positions), t.records(pair, culprit.With, culprit.WithPositions)...)...)
		switch {
		case t.rejected || !slices.ContainsFunc(outcomes, outcome.changes):
			say(false, "this reducer rejects the events, or lets them change nothing")
		case proved.Outcome == verdict.Agree:
			say(true, "under this reducer the replicas reach the same values")
		default:
			say(false, "under this reducer the replicas still reach different values")
		}
	}
	return t.err
}
