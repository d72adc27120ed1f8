package culprit

import (
	"cmp"
	"maps"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/finding"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/proof"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/timeline"
)

func (d *Describer) describeDrift(found *finding.Finding, actual int, c *report.Culprit, claim *proof.Claim) error {
	at := claim.At[1]
	c.Between, c.Positions[at.Replica] = &[2]history.Pos{found.Since[actual], at.Pos}, at.Pos
	switch found.Kind {
	case judge.OwnDrift:
		claim.Own, c.Positions[claim.At[0].Replica] = true, claim.At[0].Pos
		return nil
	case judge.UnequalStart:
		return d.describeStart(c, claim)
	}
	var shown []*judge.Split // one for each key
	keys := map[string]bool{}
	for _, s := range found.Sightings {
		if found.IsCold() && d.Extent.HasExpired(s.Left) { // only the marks know of that record
			continue
		}
		// One check can show many keys to have changed, each at any time since its last use.
		c.Between[0] = min(c.Between[0], s.Since[s.Side])
		if len(s.Keys) > 0 && !keys[s.Keys[0]] {
			shown, keys[s.Keys[0]] = append(shown, s.Split), true
		}
	}
	for _, keyless := range d.All {
		if keyless.Kind == judge.Drift && len(keyless.Keys) == 0 && keyless.Blamed.Replica == at.Replica && d.MayBePart(found, keyless) {
			c.Between[0] = min(c.Between[0], keyless.Since[keyless.Side])
		}
	}
	if err := cmp.Or(d.noteLastCheck(at, c), d.noteHeldSince(at, c)); err != nil {
		return err
	}
	slices.SortFunc(shown, (*judge.Split).Compare)
	claim.From = nil
	for _, s := range shown {
		left := proof.Witness{Key: s.Keys[0]}
		if s.Left.Replica != "" && !d.Extent.HasExpired(s.Left) {
			e, err := d.Extent.Entry(s.Left)
			if err != nil {
				return err
			}
			left.Value = lineage.After(e, left.Key)
		} else if len(s.From) > 0 {
			left.Value = s.From[0].Value
		}
		claim.From, claim.Left = append(claim.From, left), append(claim.Left, s.Left)
	}
	return d.attributeDrift(found, c, claim)
}

// describeStart names the keys on which two roots' snapshots differ, as far as they list them.
func (d *Describer) describeStart(c *report.Culprit, claim *proof.Claim) error {
	var states [2]*history.Record
	for side, at := range claim.At {
		states[side] = &history.Record{Extra: &history.Extra{Listed: true}}
		if at.Pos > 0 {
			e, err := d.Extent.Entry(at)
			if err != nil {
				return err
			}
			states[side] = e.Record
		}
	}
	c.Between[0] = max(c.Between[1], 1) - 1
	givesNoHash := states[1].Whole() && len(states[1].Changes) == 0
	if claim.At[1].Pos == 0 || givesNoHash { // the next record shows it
		c.Between[1]++
	}
	if !states[0].Extra.Listed || !states[1].Extra.Listed {
		return nil
	}
	value := func(side int, key string) []byte { return lineage.After(&timeline.Entry{Record: states[side]}, key) }
	for _, change := range slices.Concat(states[0].Changes, states[1].Changes) {
		if string(value(0, change.Key)) != string(value(1, change.Key)) {
			c.Keys = append(c.Keys, change.Key)
		}
	}
	slices.Sort(c.Keys)
	c.Keys = slices.Compact(c.Keys)
	for _, key := range c.Keys {
		if string(value(0, key)) != string(value(1, key)) {
			claim.From, claim.Left = append(claim.From, proof.Witness{Key: key, Value: value(0, key)}), append(claim.Left, history.Place{})
		}
	}
	return nil
}

// noteLastCheck says when the state that a check found wrong was last seen itself. Events may be recorded on a copy of it.
func (d *Describer) noteLastCheck(at history.Place, c *report.Culprit) error {
	life := d.Extent.At(at)
	if shown, err := d.Retained(at); shown == nil || shown.Kind != history.Check || life == nil {
		return err
	}
	c.Checked = new(min(life.Base, c.Between[0]))
	for _, known := range d.ListedSplits() { // the sweeper has read back already
		if known.Checked != nil && known.Evidence.Pair[1] == at.Replica && *known.Between == *c.Between {
			*c.Checked = max(*c.Checked, *known.Checked)
			return nil
		}
	}
	for e, err := range life.Log.Backward(life.Base+1, c.Between[0]) {
		if err != nil {
			return err
		} else if e.Kind != history.Event {
			*c.Checked = e.Pos
			break
		}
	}
	return nil
}

// noteHeldSince follows a restore's wrong values back through the replica's own log, which its lineage leaves there.
func (d *Describer) noteHeldSince(at history.Place, c *report.Culprit) error {
	for since := d.heldBefore(at, c.Keys); since > 0; since = d.heldBefore(at, c.Keys) {
		c.HeldSince, at.Pos = since, since
	}
	return d.Ctx.Err()
}

// heldBefore returns the position from which a log already had the values that its restore gives some keys, or zero.
// Those records lie outside the lineage, so one that can't be read refuses nothing.
func (d *Describer) heldBefore(restore history.Place, keys []string) (since history.Pos) {
	life, before := d.Extent.At(restore), history.Place{Replica: restore.Replica, Pos: restore.Pos - 1}
	if life == nil || life.Begins != restore || restore.Pos <= 1 || d.Extent.At(before) == nil {
		return 0
	}
	for _, key := range keys {
		given, err := d.Extent.Left(key, restore)
		if err != nil || given.At != restore {
			return 0
		}
		held, err := d.Extent.Left(key, before)
		if err != nil || held.At.Replica != restore.Replica || held.Hash != given.Hash {
			return 0
		}
		since = max(since, held.At.Pos)
	}
	return since
}

// attributeDrift takes the replica's name off a drift unless the records convict it.
func (d *Describer) attributeDrift(found *finding.Finding, c *report.Culprit, claim *proof.Claim) error {
	convicted, err := d.Blame.Convicts(found)
	if err != nil {
		return err
	}
	if !convicted {
		c.Replica = ""
	}
	l := found.Load
	if l == nil || found.Blamed != l.Life.Begins {
		return nil
	}
	if l.Life.Guessed {
		d.dropGuessedKeys(l, c, claim)
	}
	if l.Standing == finding.Upheld { // it is a split only against the replicas that haven't migrated
		return nil
	}
	return d.showRival(l, c, claim)
}

// dropGuessedKeys takes off a load's drift the keys on which its guessed source differs from another replica by an event.
// The snapshot may have come from that one, with those keys unchanged.
func (d *Describer) dropGuessedKeys(l *finding.Load, c *report.Culprit, claim *proof.Claim) {
	inSource := func(at history.Place) bool { return l.Life.Source.Through(l.Life.From.Pos, at) }
	byAnEvent := func(s *judge.Split) bool {
		kind, named := finding.Kinds[s.Kind] // a difference with no cause may have any event of its stretch
		return named && kind != report.Drift && slices.ContainsFunc(s.At[:], inSource)
	}
	guessed := func(key string) bool {
		return slices.ContainsFunc(d.Damagers(key), func(i *judge.Incident) bool { return slices.ContainsFunc(i.Splits, byAnEvent) })
	}
	c.Keys = slices.DeleteFunc(c.Keys, guessed)
	for i, w := range slices.Backward(claim.From) {
		if guessed(w.Key) {
			claim.From, claim.Left = slices.Delete(claim.From, i, i+1), slices.Delete(claim.Left, i, i+1)
		}
	}
}

// showRival gives as a load's evidence what a rival made of the same values, if both list their states.
func (d *Describer) showRival(l *finding.Load, c *report.Culprit, claim *proof.Claim) error {
	for _, rival := range l.Rivals() {
		theirs, err := d.madeOtherwise(l, rival)
		if err != nil {
			return err
		} else if len(theirs) == 0 {
			continue
		}
		at := rival.Life.Begins
		claim.From, claim.Left = theirs, slices.Repeat([]history.Place{at}, len(theirs))
		c.Evidence.Pair[0], c.Positions[at.Replica] = at.Replica, at.Pos
		break
	}
	return nil
}

// madeOtherwise returns what a rival's restore lists in the keys that it and a load changed from one value to two.
func (d *Describer) madeOtherwise(l, rival *finding.Load) (theirs []proof.Witness, _ error) {
	restore, err := d.Extent.Entry(rival.Life.Begins)
	if err != nil || !restore.Extra.Listed && len(restore.Changes) == 0 {
		return nil, err
	}
	for _, key := range slices.Sorted(maps.Keys(l.Changes)) {
		if rival.Changes[key] == nil || rival.Changes[key].Change == l.Changes[key].Change {
			continue
		}
		ours, err := d.Blame.Loads.ValueLoaded(l, key)
		if err != nil {
			return nil, err
		}
		other, err := d.Blame.Loads.ValueLoaded(rival, key)
		if err != nil {
			return nil, err
		}
		if facts.KnownEqual(ours, other) {
			theirs = append(theirs, proof.Witness{Key: key, Value: lineage.After(restore, key)})
		}
	}
	return theirs, nil
}
