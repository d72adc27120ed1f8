package gate

import (
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/finding"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/ruling"
	"example.com/splitpoint/internal/debug/timeline"
)

// This file has the gate's premises about restores. One with no `from` is linked to its source by a guess.
// And its cut may be a plain version vector, which claims a parent that is still on its way.

// sameSnapshot is the premise of a drift between two logs that both open in a running room, at different cuts.
// Each may have come there by its own uncaptured events, and any fault among those leaves the same records.
func (g *Gate) sameSnapshot(found *finding.Finding) (*ruling.Doubt, error) {
	guessed := g.GuessUnder(found)
	if guessed == nil || !g.mayPrecedeCapture(guessed) {
		return nil, nil
	}
	root := guessed.Root()
	// Others outvote it only by way of the guessed source, and one with no restore may have had more events than it shows.
	outvoted := root.Start != timeline.Born && !g.Blame.Unconvicted(found)
	if guessed.Size == root.Size || outvoted {
		return nil, nil
	}
	if late, err := g.mayOpenLate(root, found.Keys); !late || err != nil {
		return nil, err
	}
	r := *ruling.Earlier("the logs of replicas %q and %q begin at different events of a running room, and may have differed before: "+
		"if the second loaded a recorded snapshot, `from` settles it; otherwise resync one of them, and give --since past that restore",
		root.Begins.Replica, guessed.Begins.Replica)
	r.Opening = guessed.Begins
	return &r, nil
}

// mayPrecedeCapture reports whether a life's snapshot may hold what a replica did before its log:
// it opens its own, or that began late, or some log opens past it.
func (g *Gate) mayPrecedeCapture(life *lineage.Life) bool {
	opensLater := func(other *lineage.Life) bool { return opensPast(other, life) }
	return life.Base == 1 || g.Extent.Of(life.Begins.Replica)[0].Attached || slices.ContainsFunc(g.Extent.Lives, opensLater)
}

// opensPast reports whether a log opens with a snapshot of unknown source, and more events than a life began with.
// Its replica may then have held that life's snapshot before any record.
func opensPast(opening, life *lineage.Life) bool {
	unsourced := opening.Source == nil || opening.Guessed
	return opening.Base == 1 && opening.Restored() && unsourced && opening.Size > life.Size
}

// mayOpenLate reports whether a root's log opens in a running room, or finds a value in some keys that it hasn't written.
func (g *Gate) mayOpenLate(root *lineage.Life, keys []string) (bool, error) {
	if root.Attached || root.Start != timeline.Born {
		return root.Attached || root.Restored() && g.mayPrecedeCapture(root), nil
	}
	s := g.SearchStart(root.Begins)
	if check, fits, err := s.FirstHash(); err != nil || check != nil && !fits {
		return true, err
	}
	return s.beganWith(keys, history.Place{})
}

// noLateLogGaveIt is the premise of a drift that puts a restore with no `from` down to its own replica. A log
// that began late with no restore doesn't say which events it had, so it may have held just that snapshot.
// So may one that opens past it, in a room whose capture began late.
func (g *Gate) noLateLogGaveIt(found *finding.Finding) (*ruling.Doubt, error) {
	if found.Load == nil {
		return nil, nil
	}
	life := found.Load.Life
	i := slices.IndexFunc(g.Extent.Lives, func(other *lineage.Life) bool {
		mayHaveHeldIt := other.Attached || life.Root().Restored() && opensPast(other, life)
		return mayHaveHeldIt && other.Log != life.Log && other != life.Root()
	})
	if i < 0 {
		return nil, nil
	}
	if named, err := g.NamesSource(life); named || err != nil {
		return nil, err
	}
	return ruling.Earlier("the snapshot at position %d of replica %q may be that of %q, which may have differed before its log began: `from` on that restore settles it",
		life.Base, life.Begins.Replica, g.Extent.Lives[i].Begins.Replica), nil
}

// DoubtLateSnapshots returns the refusal to agree if a restore isn't the state that a late log checked where it was taken.
// That log doesn't say which events it had, so the two aren't linked, and the pass may never have compared them.
func (g *Gate) DoubtLateSnapshots() (*ruling.Doubt, error) {
	if !g.CapturedLate() {
		return nil, nil
	}
	for _, life := range g.Extent.Lives {
		if !life.Needed || !life.Restored() || !life.Inferred {
			continue
		}
		if before, err := g.BeforeRange(life.Begins); err != nil {
			return nil, err
		} else if before {
			continue
		}
		restore, err := g.Extent.Entry(life.Begins)
		if err != nil {
			return nil, err
		}
		taken := restore.Extra.From
		if source := g.Extent.At(taken); source == nil || !source.Needed || !source.Attached {
			continue
		}
		check, err := g.Retained(taken)
		if err != nil {
			return nil, err
		} else if check != nil && check.Kind == history.Check && check.Extra.State != restore.Extra.State {
			return ruling.Earlier("the restore at position %d of replica %q isn't the state that %q checked at position %d, and that one's log began in a running room: an opening restore settles it",
				life.Base, life.Begins.Replica, taken.Replica, taken.Pos), nil
		}
	}
	return nil, nil
}

// snapshotsHadTheirCuts is the premise of a drift between two states that only their cuts say should be equal.
// If either goes on to change by an event that its restore claimed, that event may have been the difference.
func (g *Gate) snapshotsHadTheirCuts(found *finding.Finding) (*ruling.Doubt, error) {
	states := g.equalByCuts(found)
	if states == nil {
		return nil, nil
	}
	for _, repeat := range g.Repeats {
		at := repeat.Shown()
		follows := g.LeadsTo(states[0], at) || g.LeadsTo(states[1], at)
		if !follows || len(found.Keys) > 0 && !facts.Overlap(found.Keys, repeat.Keys) {
			continue
		}
		original, err := g.Original(&finding.Finding{Split: repeat})
		if err != nil {
			return nil, err
		} else if original.Replica != at.Replica {
			return claimedTooSoon(repeat.ID, at), nil
		}
	}
	return nil, nil
}

// hadItBefore is the premise of a duplicate that the replica's state had the event already.
func (g *Gate) hadItBefore(found *finding.Finding) (*ruling.Doubt, error) {
	if found.Kind != judge.Duplicate {
		return nil, nil
	}
	original, err := g.Original(found)
	if err != nil {
		return nil, err
	}
	at, healed := found.Shown(), g.Damage.SeemsHealed(found) // a late parent that commutes leaves no difference
	if original.Replica == "" {
		r := ruling.Earlier("only a cut says that replica %q had event %s before position %d, so it may be a parent that came late: the record of its first application would settle it", at.Replica, found.ID, at.Pos)
		return g.BlameRetention(r), nil
	}
	for life := g.Extent.At(at); life != nil && life != g.Extent.At(original); life = life.Source {
		lacked, err := g.mayHaveLacked(life, g.Origins.Dot(found.ID), healed)
		if err != nil {
			return nil, err
		} else if lacked {
			return ruling.Undecided("the restore at position %d of replica %q may have lacked event %s: `from` settles it", life.Base, life.Begins.Replica, found.ID), nil
		}
	}
	return nil, nil
}

// mayHaveLacked reports whether a life's snapshot may be from a place that lacked an event which it went on to apply.
func (g *Gate) mayHaveLacked(life *lineage.Life, dot history.Dot, harmless bool) (bool, error) {
	unnamed, err := life.SourceUnnamed()
	if !unnamed || err != nil {
		return false, err
	}
	uncaptured := life.Root().Blind() || life.Base == 1 // its true source may not be on record
	if life.Guessed || harmless && uncaptured {
		return true, nil
	}
	return life.MayComeFromOneWithout(dot)
}

// repeatedAlone is the premise of a duplicate that has healed: the other side didn't repeat the event too, and so was wrong alike.
// The judge can't tell that if only the other's opening cut has the event.
func (g *Gate) repeatedAlone(found *finding.Finding) (*ruling.Doubt, error) {
	if found.Kind != judge.Duplicate || !g.Damage.SeemsHealed(found) {
		return nil, nil
	}
	var other history.Place
	for _, s := range found.Sightings {
		other = s.Incident.Sides[1-s.Side]
		life := g.Extent.At(other)
		alike := func(repeat *judge.Split) bool {
			another := repeat.ID == found.ID && repeat.Shown() != found.Shown() // a guessed link may lead through the suspect's own
			return another && life.Through(life.End, repeat.Shown())
		}
		if life == nil || !slices.ContainsFunc(g.Repeats, alike) {
			return nil, nil
		}
		if first, err := g.Extent.Of(other.Replica)[0].First(); err != nil || !first.Cut.Has(g.Origins.Dot(found.ID)) {
			return nil, err
		}
	}
	return ruling.Earlier("replica %q may have repeated event %s alike, and its records don't go back to the first time", other.Replica, found.ID), nil
}

// copiedTheHole is the premise of a skip that leaves no difference, and whose hole stays only in snapshots whose cuts claim the event.
// With no `from` such a snapshot may as well be from a replica that had it.
func (g *Gate) copiedTheHole(found *finding.Finding) (*ruling.Doubt, error) {
	if found.Kind != judge.Skip {
		return nil, nil
	}
	if found.WitnessedByAny() && !g.Damage.SeemsHealed(found) {
		return nil, nil
	}
	return g.doubtEachHolder(found, func(e *facts.End, l facts.Lack) (*ruling.Doubt, error) {
		for life := e.Life; life != nil && life.Through(life.Base, l.Shown); life = life.Source {
			unnamed, err := life.SourceUnnamed()
			if err != nil {
				return nil, err
			}
			first, err := life.First()
			if err != nil {
				return nil, err
			} else if unnamed && first.Cut.Has(l.Dot) {
				return ruling.Undecided("the restore at position %d of replica %q may have had event %s, as its cut says: `from` settles it", life.Base, life.Begins.Replica, found.ID), nil
			}
		}
		return nil, nil
	})
}

// noHeirGotIt is the premise of a skip in a log that has ended: its replica didn't go on under another name, and apply the event there.
func (g *Gate) noHeirGotIt(found *finding.Finding) (*ruling.Doubt, error) {
	return g.doubtEachHolder(found, func(e *facts.End, l facts.Lack) (*ruling.Doubt, error) {
		if e.Continued { // the judge has followed it
			return nil, nil
		}
		if stays, err := g.Extent.Roster.StaysListed(e.Life.Log); stays || err != nil {
			return nil, err
		}
		heirs, err := e.Life.MayGoOnIn()
		if err != nil {
			return nil, err
		}
		hole := history.NewCut(g.Origins)
		hole.Add(l.Dot)
		for _, heir := range heirs {
			late, err := g.Sequel().Applies(heir, hole)
			if err != nil {
				return nil, err
			} else if late.Size() > 0 {
				return ruling.Undecided("replica %q may have moved to %q, which applied event %s: `from` on that restore settles it",
					e.Life.Begins.Replica, heir.Begins.Replica, g.Origins.ID(l.Dot)), nil
			}
		}
		return nil, nil
	})
}
