package casefile

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"example.com/splitpoint/history"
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

const everyByte = "Every byte of the file."

var proofs = map[verdict.Kind]string{
	verdict.Misapplied: "Replayed from the same inputs, twice, the event doesn't give what the replica recorded.",
	verdict.Disputed:   "From the same inputs the replicas recorded different outcomes, and the reducer takes no side.",
	verdict.Order:      "The replicas applied the two events in different orders, and replayed both ways, twice, they don't commute.",
	verdict.Content:    "The two payloads differ, and replayed from the same state, twice, they have different effects.",
	verdict.Duplicate:  "The replica's log holds the event twice, and the repeat changed its state.",
	verdict.Skipped:    "The event changed the state of the replica that applied it.",
	verdict.Drift:      "What the replica held is not what its records had left.",
}

// Recheck proves the culprit again from the case's records, and the lasting split too.
// The outcome is agree only if the reducer mends both.
func (c *Case) Recheck(ctx context.Context, r reducer.Reducer) (*verdict.Report, *Recheck, error) {
	original := &c.Report
	report, recheck, err := c.recheck(ctx, r, original.Culprit, &c.Expected)
	if err != nil || recheck == nil || original.Lasting == nil {
		return report, recheck, err
	}
	lasting, other, err := c.recheck(ctx, r, original.Lasting, c.Lasting)
	if err != nil || other == nil {
		return lasting, nil, err
	}
	replayed, read := report.Replayed+lasting.Replayed, report.BytesRead+lasting.BytesRead
	switch {
	case report.Outcome == verdict.Agree:
		report, recheck.Rechecked = lasting, other.Rechecked
	case report.Outcome != verdict.Split:
	case lasting.Culprit != nil:
		report.Lasting, recheck.Rechecked = lasting.Culprit, append(recheck.Rechecked, "The lasting split, in the same way.")
	default:
		report.Notes = append(report.Notes, "The original's lasting split doesn't stand under this reducer: "+lasting.Detail)
	}
	report.Replayed, report.BytesRead = replayed, read
	if other.worth() <= recheck.worth() {
		recheck.Fixed, recheck.Fix, recheck.Original = other.Fixed, other.Fix, other.Original
	} else if other.worth() == mended {
		recheck.Fix = "it mends the lasting split, but not the earlier one: " + recheck.Fix
	}
	return report, recheck, nil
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

// recheck is Recheck for one of the case's splits. It has only a report if records are missing.
func (c *Case) recheck(ctx context.Context, r reducer.Reducer, culprit *verdict.Culprit, expected *history.StateHash) (*verdict.Report, *Recheck, error) {
	original, watch := &c.Report, &watched{Reducer: r, culprit: culprit}
	if !slices.Contains(culprit.Keys, history.WholeKey) { // a whole state has no key beyond it
		r = watch
	}
	report, err := verdict.Prove(ctx, c.src, verdict.Query{Room: original.Room, Replicas: original.Replicas, Reducer: r}, culprit)
	if err != nil || len(report.Missing) > 0 {
		return report, nil, err
	}
	recheck := &Recheck{Rechecked: []string{everyByte}, Taken: c.taken(), Original: culprit}
	if err := c.tryFix(ctx, r, expected, report, recheck); err != nil {
		return nil, nil, err
	}
	if recheck.Fixed != nil && watch.beyond.Load() {
		recheck.Fixed, recheck.Fix = nil, "this reducer uses a key that the case's records don't list, so its outcome is unknown: record the same events with it, and bisect those"
	}
	switch {
	case report.Outcome == verdict.Split:
		recheck.Rechecked = append(recheck.Rechecked, proofs[report.Culprit.Kind])
		c.copyContext(report)
	case report.Outcome == verdict.Agree && recheck.worth() != mended:
		// The replicas differ all the same, so this reducer can't be the one that they should have followed.
		report.Outcome, report.Reason = verdict.Refused, source.Reducer
	}
	return report, recheck, nil
}

// copyContext gives a report what only the original query knew.
func (c *Case) copyContext(report *verdict.Report) {
	original := &c.Report
	report.Logs, report.Probes, report.Notes, report.Quick, report.Range = original.Logs, original.Probes, original.Notes, original.Quick, original.Range
	report.Unheard, report.Begins = original.Unheard, original.Begins
}

func (c *Case) taken() []string {
	taken := []string{fmt.Sprintf("That the range was whole, and the search, which used the reducer %q.", c.Report.Reducer)}
	if !c.Report.Quick {
		taken = append(taken, "That no split is earlier.")
	}
	switch c.Report.Culprit.Kind {
	case verdict.Skipped:
		taken = append(taken, "That the replica had not applied the event by the end of the range.")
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
func (c *Case) tryFix(ctx context.Context, r reducer.Reducer, expected *history.StateHash, proved *verdict.Report, recheck *Recheck) error {
	culprit := recheck.Original
	if culprit.Kind == verdict.Skipped || culprit.Kind == verdict.Drift {
		recheck.Fix = "this kind of fault lies outside the reducer, so no reducer can mend it"
		return nil
	}
	if culprit.Kind == verdict.Misapplied && expected == nil {
		recheck.Fix = "it doesn't hold the values that the lasting split should have left, so write the case again"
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
		if got := t.replay(faulty...); len(got) == 1 && got[0].understood && got[0].hash == *expected {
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
		first, repeat := t.at(culprit.Replica, culprit.Original), t.at(culprit.Replica, culprit.Positions[culprit.Replica])
		takesEffect := func() bool {
			if len(first) > 0 {
				return t.replay(first...)[0].changes()
			}
			// It had the event from a snapshot, or from before retention. Any replica's record of it will do.
			for _, replica := range slices.Sorted(maps.Keys(culprit.Positions)) {
				first = append(first, t.at(replica, culprit.Positions[replica])...)
			}
			return !t.ignores(first)
		}
		idles := func(repeat []record) bool {
			got := t.replay(repeat...)
			return len(got) == 1 && got[0].understood && !got[0].changes() && takesEffect()
		}
		atOnce, nothingBetween := t.repeatAtOnce(first, repeat)
		if nothingBetween {
			repeat = atOnce
		}
		switch {
		case idles(repeat):
			say(true, "under this reducer the event has its effect, and the repeat has none")
		case idles(atOnce):
			recheck.Fix = "this reducer leaves other values than the records, and other events came before the repeat, so what that would find is unknown"
		default:
			say(false, "this reducer doesn't tell the repeat from the event")
		}
	default:
		one, other := t.records(pair, culprit.ID, culprit.Positions), t.records(pair, culprit.With, culprit.WithPositions)
		switch outcomes := t.replay(slices.Concat(one, other)...); {
		case t.rejected || !slices.ContainsFunc(outcomes, outcome.changes):
			say(false, "this reducer rejects the events, or lets them change nothing")
		case t.ignores(one) || t.ignores(other):
			say(false, "this reducer lets one of the events change nothing")
		case proved.Outcome == verdict.Agree:
			say(true, "under this reducer the replicas reach the same values")
		default:
			say(false, "under this reducer the replicas still reach different values")
		}
	}
	return t.err
}
