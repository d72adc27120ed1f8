package verdict

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/proof"
	"example.com/splitpoint/internal/debug/timeline"
)

var kinds = map[judge.Kind]Kind{
	judge.UnequalStart: Drift, judge.Drift: Drift, judge.OwnDrift: Drift, judge.Content: Content, judge.Misapplied: Misapplied,
	judge.Disputed: Disputed, judge.Skip: Skipped, judge.Duplicate: Duplicate, judge.Order: Order,
}

func timeOf(e *timeline.Entry) time.Time { return time.Unix(0, e.Time).UTC() }

// name writes a split up, once the checker has proved it and the reducer has passed its trial.
func (f *findings) name(found *finding) (*Culprit, error) {
	if found.Kind == judge.Unexplained && !f.extent.Intact() { // a replay may lack a snapshot that is gone
		return nil, f.refuseOlder(found)
	} else if found.Kind == judge.Unexplained {
		// Only a failed trial shows that the reducer is at fault. The event is just its stretch's first, so it isn't named.
		if _, err := f.tryReducer(f.extent.Room, &proof.Claim{Kind: Order, ID: found.ID, At: found.At}, false); err != nil {
			return nil, err
		}
		sides := found.sightings[0].incident.Sides
		return nil, undecided("replicas %q and %q differ on key %q with the same events, and replay can't say why: some state may be missing from the records or from the hash, or the reducer fails on an order that no replica took",
			sides[0].Replica, sides[1].Replica, found.Keys[0])
	}
	if err := f.refuseAcrossSeam(cmp.Or(found.cause, found)); err != nil {
		return nil, err
	}
	c, claim, err := f.describe(cmp.Or(found.cause, found))
	if err != nil {
		return nil, err
	}
	if c.Evidence.Reproduced, err = f.tryReducer(f.extent.Room, claim, c.Witnessed); err != nil {
		return nil, err
	}
	if err := f.tryOnOthers(cmp.Or(found.cause, found), c.Evidence.Reproduced); err != nil {
		return nil, err
	}
	err = f.prove(f.extent.Room, claim, c)
	if errors.Is(err, proof.ErrUnproved) && contentOfALostState(found.Split) {
		return nil, undecided("event %s has two payloads and two outcomes, and no snapshot lets replay say whether the payloads are why", found.ID)
	} else if err != nil {
		return c, err
	}
	if err := f.nameSpoiledKey(cmp.Or(found.cause, found), c); err != nil {
		return nil, err
	}
	f.noteCircumstances(c, claim)
	return c, f.noteLateStart(cmp.Or(found.cause, found), c)
}

// contentOfALostState reports whether two payloads were told apart by their records alone, since the whole state before them is unknown.
func contentOfALostState(s *judge.Split) bool {
	return s.Kind == judge.Content && len(s.From) == 1 && s.From[0].Key == history.WholeKey && s.From[0].State == nil
}

// trace takes a drift that a snapshot may have held back to the snapshot's source, if that later found the very same change. Otherwise it returns nil.
func (f *findings) trace(found *finding) *finding {
	if found.Kind == judge.OwnDrift {
		return f.recordedDrift(found)
	}
	life := f.extent.At(found.blamed)
	if found.Kind != judge.Drift || life == nil || life.Source == nil {
		return nil
	}
	restored := life.Begins == found.blamed
	if !restored && (len(found.Keys) == 0 || life.Restarts() || found.Left.Replica != "" && !life.Source.Through(life.From.Pos, found.Left)) {
		return nil
	}
	changes := map[uint64]bool{}
	for _, s := range found.sightings {
		changes[s.Change] = true
	}
	same := func(s sighting) bool { return changes[s.Change] }
	for _, other := range f.all {
		at := other.blamed
		if other == found || other.Kind != judge.Drift || !restored && at.Replica != life.From.Replica || !slices.ContainsFunc(other.sightings, same) || f.extent.expired(at) || f.leadsTo(found.blamed, at) {
			continue
		}
		// The source must have found it at its first look after the snapshot.
		if later := f.extent.At(at); at != life.From && later.Begins != at && later.Through(at.Pos, life.From) && (other.Left.Replica == "" || life.Source.Through(life.From.Pos, other.Left)) {
			return other
		}
	}
	return nil
}

// describe turns a finding into a culprit, and into the claim that the checker is to prove.
func (f *findings) describe(found *finding) (*Culprit, *proof.Claim, error) {
	c := &Culprit{Kind: kinds[found.Kind], Replica: found.blamed.Replica, Keys: []string{}, Positions: map[string]history.Pos{}, Healed: f.healing(found)}
	actual := slices.Index(found.At[:], found.blamed)
	if found.Side != judge.Neither {
		actual = found.Side
	} else if found.blamed.Replica == "" {
		actual = count(judge.ComparePlaces(found.At[0], found.At[1]) < 0)
	}
	claim := &proof.Claim{
		Version: proof.Version, Kind: c.Kind, ID: found.ID, With: found.With, Faint: found.Shared, Replayed: count(found.Replayed == actual),
		At: [2]history.Place{found.At[1-actual], found.At[actual]}, WithAt: [2]history.Place{found.WithAt[1-actual], found.WithAt[actual]},
	}
	for _, given := range found.From {
		claim.From = append(claim.From, proof.Witness(given))
	}
	others := []string{}
	for _, s := range found.sightings {
		c.Keys, c.Witnessed = append(c.Keys, s.Keys...), c.Witnessed || s.Witnessed
		if s.side != judge.Neither {
			others = append(others, s.incident.Sides[1-s.side].Replica)
		}
	}
	slices.Sort(c.Keys)
	c.Keys = slices.Compact(c.Keys)
	if c.Evidence.Pair = [2]string{claim.At[0].Replica, claim.At[1].Replica}; c.Evidence.Pair[0] == "" {
		c.Evidence.Pair[0] = slices.Min(others)
	}
	if shown := found.Shown(); shown.Pos > 0 {
		e, err := f.extent.Entry(shown)
		if err != nil {
			return nil, nil, err
		}
		c.Time = timeOf(e)
	}
	if c.Kind == Drift {
		err := f.describeDrift(found, actual, c, claim)
		if c.Replica != "" && f.namedByVote(found) {
			c.addReading(OrSharedFault)
		}
		return c, claim, err
	}
	c.ID = &claim.ID
	if c.Kind == Order {
		c.With, c.WithPositions = &claim.With, map[string]history.Pos{}
	}
	if c.Kind == Duplicate {
		original, err := f.original(found)
		if claim.Original = original; err != nil {
			return nil, nil, err
		}
		if original.Replica == c.Replica {
			c.Original = original.Pos
		}
	}
	f.place(found, c)
	if c.Kind != Skipped {
		c.Positions[claim.At[1].Replica] = claim.At[1].Pos
	}
	if claim.At[0].Replica != "" && claim.At[0].Replica != claim.At[1].Replica {
		c.Positions[claim.At[0].Replica] = claim.At[0].Pos
	}
	if c.Kind == Misapplied || c.Kind == Disputed {
		return c, claim, f.compareOutcomes(found, c, claim)
	}
	return c, claim, nil
}

// place notes where each replica applied a culprit's events, by every split that names one.
func (f *findings) place(found *finding, c *Culprit) {
	note := func(id history.ID, at history.Place) {
		into := c.Positions
		if id != found.ID {
			into = c.WithPositions
		}
		if at.Replica != "" && (into[at.Replica] == 0 || at.Pos < into[at.Replica]) {
			into[at.Replica] = at.Pos
		}
	}
	sightings := []sighting{{Split: found.Split}} // which of two orders' swaps a pair comes upon is chance
	for _, other := range f.all {
		if other.Kind == found.Kind && other.ID == found.ID && found.Kind != judge.Order {
			sightings = append(sightings, other.sightings...)
		}
	}
	for _, s := range sightings {
		for side := range 2 {
			if s.Kind != judge.Skip || side != s.Side {
				note(s.ID, s.At[side])
				note(s.With, s.WithAt[side])
			}
		}
	}
	ends := f.inUse
	if found.Kind == judge.Skip {
		ends = f.extent.ends
	} else if found.Kind != judge.Duplicate && found.Kind != judge.Order {
		return
	}
	// No split names the others' records of those events.
	var noting sync.Mutex
	_ = each(ends, func(e *end) error { // a position that can't be read is left out
		for _, id := range []history.ID{found.ID, found.With} {
			if id.Seq == 0 || found.Kind == judge.Order && slices.ContainsFunc(found.At[:], func(at history.Place) bool { return at.Replica == e.life.Begins.Replica }) {
				continue
			}
			if pos, has, err := e.life.Locate(id, cmp.Or(c.Original, found.Shown().Pos), false); err == nil && has && pos > e.life.Base {
				noting.Lock()
				note(id, e.life.Place(pos))
				noting.Unlock()
			}
		}
		return nil
	})
}

// compareOutcomes groups the replicas that applied a culprit to the same values by what they recorded.
func (f *findings) compareOutcomes(found *finding, c *Culprit, claim *proof.Claim) error {
	places := map[history.Place]bool{found.Shown(): true}
	for grown := true; grown; {
		grown = false
		for _, other := range f.all {
			for i := 0; i < len(other.sightings) && other.ID == found.ID; i++ {
				if s := other.sightings[i]; (s.SameInputs || s.Split == found.Split && c.Kind == Disputed) && places[s.At[0]] != places[s.At[1]] {
					places[s.At[0]], places[s.At[1]], grown = true, true, true
				}
			}
		}
	}
	known := map[string]int{}
	for _, at := range slices.SortedFunc(maps.Keys(places), judge.ComparePlaces) {
		if f.extent.expired(at) {
			continue
		}
		e, err := f.extent.Entry(at)
		if err != nil {
			return err
		}
		after := claim.Outcome(e, c.Keys)
		text := fmt.Sprintf("%q", after)
		if _, ok := known[text]; !ok {
			known[text], c.Outcomes = len(c.Outcomes), append(c.Outcomes, Result{After: after})
		}
		o := &c.Outcomes[known[text]]
		o.Replicas, o.Builds = slices.Compact(append(o.Replicas, at.Replica)), slices.Compact(slices.Sorted(slices.Values(append(o.Builds, e.Build()))))
	}
	return nil
}

func (f *findings) describeDrift(found *finding, actual int, c *Culprit, claim *proof.Claim) error {
	at := claim.At[1]
	c.Between, c.Positions[at.Replica] = &[2]history.Pos{found.Since[actual], at.Pos}, at.Pos
	switch found.Kind {
	case judge.OwnDrift:
		claim.Own, c.Positions[claim.At[0].Replica] = true, claim.At[0].Pos
		return nil
	case judge.UnequalStart:
		return f.describeStart(c, claim)
	}
	var shown []*judge.Split // one for each key
	keys := map[string]bool{}
	for _, s := range found.sightings {
		if found.isCold() && f.extent.expired(s.Left) { // only the marks know of that record
			continue
		}
		// One check can show many keys to have changed, each at any time since its last use.
		if c.Between[0] = min(c.Between[0], s.Since[s.Side]); len(s.Keys) > 0 && !keys[s.Keys[0]] {
			shown, keys[s.Keys[0]] = append(shown, s.Split), true
		}
	}
	for _, check := range f.all {
		if check.Kind == judge.Drift && len(check.Keys) == 0 && check.blamed.Replica == at.Replica && f.mayBePart(found, check) {
			c.Between[0] = min(c.Between[0], check.Since[check.Side])
		}
	}
	if err := cmp.Or(f.noteLastCheck(at, c), f.noteHeldSince(at, c)); err != nil {
		return err
	}
	slices.SortFunc(shown, (*judge.Split).Compare)
	claim.From = nil
	for _, s := range shown {
		left := proof.Witness{Key: s.Keys[0]}
		if s.Left.Replica != "" && !f.extent.expired(s.Left) {
			e, err := f.extent.Entry(s.Left)
			if err != nil {
				return err
			}
			left.Value = lineage.After(e, left.Key)
		} else if len(s.From) > 0 {
			left.Value = s.From[0].Value
		}
		claim.From, claim.Left = append(claim.From, left), append(claim.Left, s.Left)
	}
	return f.attributeDrift(found, c, claim)
}

// noteLastCheck says when the state that a check found wrong was last seen itself. Events may be recorded on a copy of it.
func (f *findings) noteLastCheck(at history.Place, c *Culprit) error {
	life := f.extent.At(at)
	if shown, err := f.retained(at); shown == nil || shown.Kind != history.Check || life == nil {
		return err
	}
	c.Checked = new(min(life.Base, c.Between[0]))
	for _, known := range readListed(f.book.Listing).Splits { // the sweeper has read back already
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
func (f *findings) noteHeldSince(at history.Place, c *Culprit) error {
	for since := f.heldBefore(at, c.Keys); since > 0; since = f.heldBefore(at, c.Keys) {
		c.HeldSince, at.Pos = since, since
	}
	return f.ctx.Err()
}

// heldBefore returns the position from which a log already had the values that its restore gives some keys, or zero.
// Those records lie outside the lineage, so one that can't be read refuses nothing.
func (f *findings) heldBefore(restore history.Place, keys []string) (since history.Pos) {
	life, before := f.extent.At(restore), history.Place{Replica: restore.Replica, Pos: restore.Pos - 1}
	if life == nil || life.Begins != restore || restore.Pos <= 1 || f.extent.At(before) == nil {
		return 0
	}
	for _, key := range keys {
		given, err := f.extent.Left(key, restore)
		if err != nil || given.At != restore {
			return 0
		}
		held, err := f.extent.Left(key, before)
		if err != nil || held.At.Replica != restore.Replica || held.Hash != given.Hash {
			return 0
		}
		since = max(since, held.At.Pos)
	}
	return since
}

// describeStart names the keys on which two roots' snapshots differ, as far as they list them.
func (f *findings) describeStart(c *Culprit, claim *proof.Claim) error {
	var states [2]*history.Record
	for side, at := range claim.At {
		if states[side] = (&history.Record{Extra: &history.Extra{Listed: true}}); at.Pos > 0 {
			e, err := f.extent.Entry(at)
			if err != nil {
				return err
			}
			states[side] = e.Record
		}
	}
	if c.Between[0] = max(c.Between[1], 1) - 1; claim.At[1].Pos == 0 || states[1].Whole() && len(states[1].Changes) == 0 { // the next record shows it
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

// dispute writes a split up as the records alone show it, for when the reducer can't be trusted.
func (f *findings) dispute(found *finding) (*Culprit, error) {
	if found.Kind == judge.Misapplied {
		split := *found.Split
		split.Kind, split.Side = judge.Disputed, judge.Neither
		found = &finding{Split: &split, sightings: found.sightings, lasts: !f.healed(found)}
	}
	c, claim, err := f.describe(found)
	if err != nil {
		return nil, err
	}
	claim.Recorded = true
	if err := f.prove(f.extent.Room, claim, c); err != nil {
		return c, err
	}
	f.noteCircumstances(c, claim)
	return c, nil
}

// firstDispute returns the first event whose records differ from the same inputs, or nil.
func (f *findings) firstDispute(candidates []*finding) (*Culprit, error) {
	found, err := f.earliest(slices.DeleteFunc(slices.Clone(candidates), func(found *finding) bool { return !found.SameInputs }))
	if found == nil {
		return nil, err
	}
	c, err := f.dispute(found)
	if errors.Is(err, proof.ErrUnproved) {
		return nil, nil
	}
	return c, err
}
