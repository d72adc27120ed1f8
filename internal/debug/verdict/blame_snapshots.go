package verdict

import (
	"maps"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/proof"
)

// A snapshot passes between two replicas, so a fault in it may be either's. This file decides which one is named, if any.

// attributeDrift takes the replica's name off a drift unless the records convict it.
func (f *findings) attributeDrift(found *finding, c *Culprit, claim *proof.Claim) error {
	convicted, err := f.convicts(found)
	if err != nil {
		return err
	}
	if !convicted {
		c.Replica = ""
	}
	l := found.load
	if l == nil || found.blamed != l.life.Begins {
		return nil
	}
	if l.life.Guessed {
		f.dropGuessedKeys(l, c, claim)
	}
	if l.standing == upheld { // it is a split only against the replicas that haven't migrated
		return nil
	}
	return f.showRival(l, c, claim)
}

// dropGuessedKeys takes off a load's drift the keys on which its guessed source differs from another replica by an event.
// The snapshot may have come from that one, with those keys unchanged.
func (f *findings) dropGuessedKeys(l *load, c *Culprit, claim *proof.Claim) {
	inSource := func(at history.Place) bool { return l.life.Source.Through(l.life.From.Pos, at) }
	byAnEvent := func(s *judge.Split) bool {
		kind, named := kinds[s.Kind] // a difference with no cause may have any event of its stretch
		return named && kind != Drift && slices.ContainsFunc(s.At[:], inSource)
	}
	guessed := func(key string) bool {
		return slices.ContainsFunc(f.damagers(key), func(i *judge.Incident) bool { return slices.ContainsFunc(i.Splits, byAnEvent) })
	}
	c.Keys = slices.DeleteFunc(c.Keys, guessed)
	for i, w := range slices.Backward(claim.From) {
		if guessed(w.Key) {
			claim.From, claim.Left = slices.Delete(claim.From, i, i+1), slices.Delete(claim.Left, i, i+1)
		}
	}
}

// convicts reports whether a drift is the fault of the replica whose record shows it.
func (f *findings) convicts(found *finding) (bool, error) {
	l := found.load
	switch {
	case f.mergeLiesWithin(found):
		return false, nil
	case l == nil:
		if carried, err := f.mayBeInASnapshot(found); carried || err != nil {
			return false, err
		}
		copied := f.restoreThatShows(found) // faithfully, since it is no load
		return !f.unconvicted(found) && (copied == nil || copied.Source.Log == copied.Log), nil
	case found.blamed.Replica != l.life.Begins.Replica: // it may have copied what that load's hash hid
		return false, nil
	case l.life.Guessed && awaitsSource(l.life):
		return false, nil
	case l.standing != unopposed:
		return l.standing == outvoted, nil
	case f.unconvicted(found):
		return false, nil
	case l.life.Guessed && f.loads.hasFellow(l): // then not all the others agree with its source
		return false, nil
	}
	if copied, err := f.mayBeTheCopy(l); copied || err != nil {
		return false, err
	}
	inherited, err := f.mayBeTheSources(l)
	return !inherited, err
}

// mayBeInASnapshot reports whether another replica's snapshot lies between a key's two records, and has a hash
// that its source's events don't lead to. The key's drift may be part of that difference.
func (f *findings) mayBeInASnapshot(drift *finding) (bool, error) {
	if drift.Kind != judge.Drift || drift.ID.Seq == 0 {
		return false, nil
	}
	for life := f.extent.At(drift.blamed); life != nil && life.Source != nil && life != f.extent.At(drift.Left); life = life.Source {
		if life.Source.Log == life.Log {
			continue
		}
		check, err := f.checkAtSource(life)
		if err != nil {
			return false, err
		} else if check == nil || check.Kind != history.Check || check.Whole() || check.Extra.Listed {
			continue
		}
		running, err := life.Source.Log.ProgressAt(check.Pos - 1)
		if err != nil || running.State != check.Extra.State {
			return err == nil, err
		}
	}
	return false, nil
}

// mergeLiesWithin reports whether a drift's two records are joined only by the link of what may be a merge. The source may be the one that drifted.
func (f *findings) mergeLiesWithin(found *finding) bool {
	if found.Left.Replica == "" || len(found.Keys) == 0 {
		return false
	}
	for life := f.extent.At(found.blamed); life != nil && f.leadsTo(found.Left, life.Begins); life = life.Source {
		if f.mayBeAMerge(life) && f.mayDifferFromSource(life) {
			return true
		}
	}
	return false
}

// awaitsSource reports whether a life's restore names a source in another log that can't be read. Any fault may have arisen there.
func awaitsSource(life *lineage.Life) bool {
	return life != nil && life.Awaits.Pos != 0 && life.Awaits.Replica != life.Begins.Replica
}

// mayBeTheCopy reports whether another replica restored the same state at a load's cut, and no `from` says which had it first.
func (f *findings) mayBeTheCopy(l *load) (bool, error) {
	if named, err := f.namesSource(l.life); named || err != nil {
		return false, err
	}
	return f.hasUnnamedTwin(l.life)
}

// hasUnnamedTwin reports whether another replica's restore with no `from` is linked to a life's first state, or to a restart of that.
func (f *findings) hasUnnamedTwin(life *lineage.Life) (bool, error) {
	for _, twin := range life.Copies {
		if twin.Size != life.Size || !twin.Needed {
			continue
		}
		if twin.Log == life.Log {
			if found, err := f.hasUnnamedTwin(twin); found || err != nil {
				return true, err
			}
		} else if named, err := f.namesSource(twin); !named || err != nil {
			return true, err
		}
	}
	return false, nil
}

// namesSource reports whether a life's restore has a `from`, and is linked by it.
func (f *findings) namesSource(life *lineage.Life) (bool, error) {
	restore, err := f.extent.Entry(life.Begins)
	return err == nil && life.Source != nil && restore.Extra.From == life.From, err
}

// mayBeTheSources reports whether the replica that gave a load its snapshot may have drifted just before, unseen.
func (f *findings) mayBeTheSources(l *load) (bool, error) {
	source := l.life.Source
	if source.Log == l.life.Log {
		return false, nil
	}
	if sound, err := f.sourceWentOnSound(l); sound || err != nil {
		return false, err
	}
	for _, next := range source.Copies {
		// It may have drifted between two snapshots at one position.
		if !next.Needed || next.From.Pos <= l.life.From.Pos {
			continue
		}
		named, err := f.namesSource(next)
		if err != nil {
			return false, err
		} else if !named && !next.Restarts() {
			continue
		}
		// A later snapshot that is just what the records left had no drift in it.
		if faithful, _, err := f.compareWithSource(next); faithful || err != nil {
			return false, err
		}
	}
	return true, nil
}

// sourceWentOnSound reports whether a source's own records, from the snapshot on, show that it didn't hold what a load changed.
func (f *findings) sourceWentOnSound(l *load) (bool, error) {
	source, taken := l.life.Source, l.life.From.Pos
	at, err := source.Log.ProgressAt(taken)
	if err != nil {
		return false, err
	}
	running, unseen := at.State, maps.Clone(l.changes)
	through := source.End
	if !f.Until.IsZero() { // an export has no later records, and must give the same answer
		through = source.Stop
	}
	for e, err := range source.Log.Scan(max(taken, source.FirstRecord()), through) {
		switch {
		case err != nil && source.Stop < through: // records outside the range can't refuse it
			return false, f.ctx.Err()
		case err != nil:
			return false, err
		case e.Kind == history.Event && e.Pos == taken:
			continue
		case e.Kind == history.Restore && source.Restored() && e.Extra.From.Pos == 0: // it may stand for events, as a merge does
			continue
		case e.Kind != history.Event && !e.Whole() && e.Extra.State == running:
			return true, nil
		}
		running = running.After(e.Record)
		for _, change := range e.Changes {
			if unseen[change.Key] == nil {
				continue
			}
			delete(unseen, change.Key)
			value, err := f.loads.valueLoaded(l, change.Key)
			if err != nil || value.Hash == lineage.Hash(change.Key, proof.ValueFound(e, change.Key)) {
				return true, err
			}
		}
	}
	return false, nil
}

// showRival gives as a load's evidence what a rival made of the same values, if both list their states.
func (f *findings) showRival(l *load, c *Culprit, claim *proof.Claim) error {
	for _, rival := range l.rivals() {
		theirs, err := f.madeOtherwise(l, rival)
		if err != nil {
			return err
		} else if len(theirs) == 0 {
			continue
		}
		at := rival.life.Begins
		claim.From, claim.Left = theirs, slices.Repeat([]history.Place{at}, len(theirs))
		c.Evidence.Pair[0], c.Positions[at.Replica] = at.Replica, at.Pos
		break
	}
	return nil
}

// madeOtherwise returns what a rival's restore lists in the keys that it and a load changed from one value to two.
func (f *findings) madeOtherwise(l, rival *load) (theirs []proof.Witness, _ error) {
	restore, err := f.extent.Entry(rival.life.Begins)
	if err != nil || !restore.Extra.Listed && len(restore.Changes) == 0 {
		return nil, err
	}
	for _, key := range slices.Sorted(maps.Keys(l.changes)) {
		if rival.changes[key] == nil || rival.changes[key].Change == l.changes[key].Change {
			continue
		}
		ours, err := f.loads.valueLoaded(l, key)
		if err != nil {
			return nil, err
		}
		other, err := f.loads.valueLoaded(rival, key)
		if err != nil {
			return nil, err
		}
		if ours.Known && other.Known && ours.Hash == other.Hash {
			theirs = append(theirs, proof.Witness{Key: key, Value: lineage.After(restore, key)})
		}
	}
	return theirs, nil
}

// whoSkipped returns a skip as it is, unless the replica that first went on without the event applied it in the end.
// It had then only lent a snapshot while the event was late, and the skip is that of a loader which never got it.
func (f *findings) whoSkipped(skip *judge.Split, incident *judge.Incident) (*judge.Split, error) {
	lender := f.extent.At(skip.Shown())
	if lender == nil || len(lender.Copies) == 0 {
		return skip, nil
	}
	var skippers []history.Place
	for _, e := range f.extent.ends {
		if !f.holds(e, incident, skip.Side) {
			continue
		}
		life, err := f.firstNeverToApply(e.life, lender, f.origins.Dot(skip.ID))
		switch {
		case err != nil:
			return nil, err
		case life == nil:
		case life.Log == lender.Log:
			return skip, nil
		default:
			skippers = append(skippers, life.Begins)
		}
	}
	if len(skippers) == 0 {
		return skip, nil
	}
	moved := *skip
	moved.At[skip.Side] = slices.MinFunc(skippers, judge.ComparePlaces)
	return &moved, nil
}

// firstNeverToApply returns the first life of a lineage, from some life of it on, whose replica never applies an event.
// There is none if the lineage's last replica does.
func (f *findings) firstNeverToApply(last, from *lineage.Life, dot history.Dot) (first *lineage.Life, _ error) {
	hole := history.NewCut(f.origins)
	hole.Add(dot)
	sequel := f.sequel()
	sequel.PastGaps = true // records outside the range can't refuse it
	for life := last; life != nil; life = life.Source {
		late, err := sequel.Applies(life, hole)
		switch {
		case err != nil || late.Size() > 0 && life == last:
			return nil, err
		case late.Size() == 0:
			first = life
		}
		if life == from {
			return first, nil
		}
	}
	return from, nil
}
