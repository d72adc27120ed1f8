package casefile

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/proof"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/timeline"
	"example.com/splitpoint/reducer"
)

const (
	recordAgain    = ": record the same events with it, and bisect those"
	unknownOutcome = "what this reducer gives is unknown, since it depends on the order of an object's fields, or on a state that the case doesn't hold" + recordAgain
)

// tryFix asks whether replicas that ran r would have split. It says yes or no only from replays whose outcomes are known.
// A mended reducer may rightly depart from the records, so it needn't reproduce
// them; but one that rejects or ignores the events commutes without mending anything.
func (c *Case) tryFix(ctx context.Context, r reducer.Reducer, expected *history.StateHash, proved *report.Report, recheck *Recheck) error {
	t, err := c.newTrial(ctx, r, recheck.Original)
	if err != nil {
		return err
	}
	defer t.replayer.Close()

	worth, why := untestable, "this kind of fault lies outside the reducer, so no reducer can mend it"
	switch t.culprit.Kind {
	case report.Misapplied:
		worth, why = t.misapplied(expected)
	case report.Disputed:
		worth, why = t.disputed()
	case report.Duplicate:
		worth, why = t.duplicate()
	case report.Order, report.Content:
		worth, why = t.twoSides()
	case report.Skipped, report.Drift:
	}
	recheck.conclude(t.qualify(worth, why))
	proved.Replayed += t.replayer.Calls()
	return t.err
}

// qualify takes back what some replays seemed to show, if the reducer varies or has gone beyond the case's keys.
func (t *trial) qualify(worth int, why string) (int, string) {
	switch varies := t.varies(); {
	case t.watch.reached:
		return untestable, "this reducer uses a key that the case's records don't list, so its outcome is unknown" + recordAgain
	case varies:
		return unmended, "from the same inputs, this reducer still gives different outcomes"
	case t.watch.swayed && worth == mended:
		return untestable, "this reducer answers otherwise when it is given more keys than the case's records list" + recordAgain
	}
	return worth, why
}

// misapplied starts from the proof's state, as the expected values did. That has the keys which a faulty build missed.
func (t *trial) misapplied(expected *history.StateHash) (worth int, why string) {
	faulty := t.at(t.claim.At[1].Replica, t.claim.At[1].Pos)
	if expected == nil || len(faulty) == 0 {
		return untestable, "it doesn't hold the values that the lasting split should have left, so write the case again"
	}
	from := t.claim.Start(faulty[0])
	after := t.apply(from, faulty[0])
	var hash history.StateHash
	threw := false // as a replica may, and go on
	for key, value := range after {
		threw = threw || value.Threw
		if faulty[0].Change(key) != nil {
			hash = hash.Add(history.KeyHash(key, value.Seen))
		} else {
			hash = hash.Replace(key, from[key].Seen, value.Seen)
		}
	}
	switch did := compare(from, after); {
	case did == unknown:
		return untestable, unknownOutcome
	case did == rejected && !threw, hash != *expected, did == idle && replay.IsLateRejection(faulty[0].Record):
		return unmended, "from what the faulty replica held, this reducer doesn't give the expected values"
	case replay.IsLateRejection(faulty[0].Record):
		return untestable, "the rejection was recorded late, so the case may not hold what the event should have left at the time" + recordAgain
	case did == rejected:
		if earlier := t.earlierEffects(faulty[0]); earlier[rejected] && earlier[changed] {
			return untestable, "this reducer rejects the event, but also rejects some earlier ones that had an effect" + recordAgain
		} else if earlier[rejected] {
			return unmended, "this reducer rejects the event, and lets the earlier ones change nothing either"
		} else if !earlier[changed] {
			return untestable, "this reducer rejects the event, and no earlier one in the case shows that it applies any" + recordAgain
		}
	}
	return mended, "from what the faulty replica held, this reducer gives the expected values"
}

// compareRecords returns what the reducer does with the records of a dispute, and how their outcomes compare. It gives each
// the other's keys. A build that misses a cascade doesn't list what it missed, and its mended successor needs those.
func (t *trial) compareRecords(records []*timeline.Entry) (did, sides map[effect]bool) {
	var found []proof.State
	for _, e := range records {
		found = append(found, t.found(e))
	}
	did, sides = map[effect]bool{}, map[effect]bool{}
	for _, own := range found {
		from := over(over(found...), own)
		first := t.apply(from, records[0])
		did[compare(from, first)] = true
		for _, e := range records {
			sides[compare(first, t.apply(from, e))] = true
			sides[changed] = sides[changed] || t.variesFrom(from, e)
		}
	}
	return did, sides
}

func (t *trial) disputed() (worth int, why string) {
	records := t.records(t.culprit.Evidence.Pair, t.culprit.ID, t.culprit.Positions)
	did, sides := t.compareRecords(records)
	mayIdle := slices.ContainsFunc(records, func(e *timeline.Entry) bool { return !e.Changed() })
	switch {
	case sides[changed]:
		return unmended, "from the same inputs, this reducer still gives different outcomes"
	case sides[unknown] || len(records) == 0:
		return untestable, unknownOutcome
	case sides[rejected] || !mayIdle && !did[changed]:
		return unmended, "this reducer rejects the event, or lets it change nothing"
	}
	return mended, "from the same inputs, this reducer gives both replicas one outcome, every time"
}

// compareSides tries the two orders of two events, or the two payloads of one, and returns how their outcomes compare.
func (t *trial) compareSides() map[effect]bool {
	var ends [][2]proof.State
	checker, err := proof.NewChecker(t.room, t.replayer, t.claim)
	if t.err = err; err == nil {
		ends, t.err = checker.Sides()
	}
	sides := map[effect]bool{}
	for _, end := range ends {
		sides[compare(end[0], end[1])] = true
		sides[rejected] = sides[rejected] || compare(end[0], nil) == rejected || compare(end[1], nil) == rejected
	}
	return sides
}

func (t *trial) twoSides() (worth int, why string) {
	sides := t.compareSides()
	one, other := t.both(t.claim.At), t.both(t.claim.WithAt)
	ignores := func(records []*timeline.Entry) bool {
		return slices.ContainsFunc(records, func(e *timeline.Entry) bool { return e.Changed() }) && t.most(records) == idle
	}
	most, ignored := t.most(slices.Concat(one, other)), ignores(one) || ignores(other)
	switch {
	case sides[rejected] || most == rejected || most == idle:
		return unmended, "this reducer rejects the events, or lets them change nothing"
	case sides[changed]:
		return unmended, "under this reducer the replicas still reach different values"
	case ignored && slices.Contains(t.culprit.Keys, history.WholeKey):
		return untestable, "one of the events changes none of the case's states, so this reducer may ignore it, or rightly let it lose"
	case ignored:
		return unmended, "this reducer lets one of the events change nothing"
	case sides[unknown] || most == unknown:
		return untestable, unknownOutcome
	case t.claim.Faint && t.claim.Kind == proof.Order && len(t.culprit.Evidence.Values) == 0:
		return untestable, "the split shows only together with other faults, so these two events say nothing of a reducer" + recordAgain
	}
	return mended, "under this reducer the replicas reach the same values"
}

// duplicate tries the repeat on what the reducer makes of the event's first record, and of those in between.
func (t *trial) duplicate() (worth int, why string) {
	c := t.culprit
	repeats := t.at(c.Replica, c.Positions[c.Replica])
	if len(repeats) == 0 {
		return untestable, unknownOutcome
	}
	// The replica may have had the event from a snapshot, or from before retention. Then any record of it will do.
	repeat, records := repeats[0], t.at(t.claim.Original.Replica, t.claim.Original.Pos)
	for _, replica := range slices.Sorted(maps.Keys(c.Positions)) {
		if replica != c.Replica {
			records = append(records, t.at(replica, c.Positions[replica])...)
		}
	}
	records = append(records, repeat)

	var did effect
	trail := t.trail(repeat)
	if i := slices.IndexFunc(trail, func(e *timeline.Entry) bool {
		return slices.ContainsFunc(records, func(r *timeline.Entry) bool { return r.Log == e.Log && r.Pos == e.Pos })
	}); i >= 0 {
		left := t.apply(over(firstFound(trail[i:], repeat), t.found(trail[i])), trail[i])
		did = t.effect(t.follow(left, trail[i+1:], repeat.ID), repeat)
	} else {
		did = t.repeatAfterGap(records[0], repeat)
	}
	switch most := t.most(records); {
	case did == idle && most == changed:
		return mended, "under this reducer the event has its effect, and the repeat has none"
	case most == unknown:
		return untestable, unknownOutcome
	case did == unknown && most == changed:
		return untestable, "this reducer leaves other values than the records, and other events came before the repeat, so what that would find is unknown"
	}
	return unmended, "this reducer doesn't tell the repeat from the event"
}

// firstFound returns a record's keys as they were before some earlier records.
func firstFound(earlier []*timeline.Entry, last *timeline.Entry) proof.State {
	s := proof.Found(last)
	for _, e := range slices.Backward(earlier) {
		for key, value := range proof.Found(e) {
			if e.Kind == history.Event && last.Change(key) != nil {
				s[key] = value
			}
		}
	}
	return s
}

// repeatAfterGap is the effect of a repeat where the case lacks the records that lead to it from the first.
// What the repeat found counts against a reducer only if that leaves what the old one did.
func (t *trial) repeatAfterGap(first, repeat *timeline.Entry) effect {
	left := t.apply(over(t.found(repeat), t.found(first)), first)
	atOnce, asRecorded := t.effect(left, repeat), t.effect(t.found(repeat), repeat)
	departs := slices.ContainsFunc(first.Changes, func(c history.Change) bool { return !bytes.Equal(left[c.Key].Seen, c.After) })
	follows := func(x, y history.Change) bool { return x.Key == y.Key && bytes.Equal(x.After, y.Before) }
	switch {
	case atOnce == unknown:
		return unknown
	case !departs || asRecorded == atOnce:
		return asRecorded
	case slices.EqualFunc(first.Changes, repeat.Changes, follows):
		return atOnce
	}
	return unknown
}
