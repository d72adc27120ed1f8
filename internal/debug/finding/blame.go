package finding

import (
	"cmp"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/timeline"
)

// blame says which replica is at fault in a split, if any is.
type blame struct {
	*findings
	Loads *loads
}

// assign gives each finding its side at fault, and each load its standing.
func (b *blame) assign() error {
	b.vote()
	return b.pollLoaders()
}

// party is one side of a split that convicts neither by itself.
type party struct {
	*Finding
	side int
}

// vote finds each split's side at fault. Where no log's own records show it,
// that is a replica against which all the others, at least two, agree.
func (b *blame) vote() {
	var open []*Finding
	for _, found := range b.All {
		if found.Side != judge.Neither {
			found.Blamed = found.At[found.Side]
		} else if (found.Kind == judge.UnequalStart || found.Kind == judge.OwnDrift) && !b.RestsOnExpired(found) {
			open = append(open, found)
		}
	}
	overlapping := b.overlapping(open)
	// opponents yields the other sides of the splits that one side of a split has at the same time.
	opponents := func(p party) (found []party) {
		for _, other := range overlapping(p) {
			found = append(found, party{other.Finding, 1 - other.side})
		}
		return found
	}
	var convicted []party
	for _, found := range open {
		for side := range 2 {
			p := party{found, side}
			if b.mayBeOutvoted(p) && b.outvote(p, opponents) && !b.seconded(p) && b.RoomOutvotes(p.At[side]) && !b.orderMayExplain(p, opponents(p)) {
				convicted = append(convicted, p)
			}
		}
	}
	for _, p := range convicted {
		p.Blamed = p.At[p.side]
		for j, s := range p.Sightings {
			p.Sightings[j].Faulty = slices.Index(s.At[:], p.Blamed)
		}
	}
	b.merge(convicted, overlapping)
	var unsure []party
	for _, found := range open {
		if found.Kind == judge.OwnDrift && found.Blamed.Replica == "" {
			unsure = append(unsure, party{found, 0}, party{found, 1})
		}
	}
	b.merge(unsure, overlapping)
}

// outvote reports whether a party's opponents speak for two other replicas or more, and have no other opponent.
func (b *blame) outvote(accused party, opponents func(party) []party) bool {
	against, splits := opponents(accused), map[*Finding]bool{}
	for _, p := range against {
		splits[p.Finding] = true
	}
	// Lineages that parted only since the hashes were last equal may have one drift between them, and so have one voice.
	// So have two of one replica, whose snapshots may both be from before its records.
	heard, voices := map[history.Place]bool{}, map[string]bool{}
	// Hashes that were equal only by way of an inferred snapshot may never have been, so then any common past counts.
	neverEqual := accused.Kind == judge.OwnDrift && !b.Traced(accused.Agreed[accused.side], accused.At[accused.side])
	for _, p := range against {
		since := cmp.Or(p.Agreed[p.side], p.At[p.side])
		if neverEqual {
			since = b.sureStart(since)
			if life := b.Extent.At(since); life != nil && mayBeginAsACopy(life) { // so those share a voice
				since = history.Place{}
			}
		}
		if !heard[since] && !voices[p.At[p.side].Replica] && !b.mayHaveLoadedItsHash(p) {
			heard[since] = true
			for _, replica := range b.voices(p) {
				voices[replica] = true
			}
		}
		if !b.keptItsState(p.Agreed[p.side], p.At[p.side]) || slices.ContainsFunc(opponents(p), func(third party) bool { return !splits[third.Finding] }) {
			return false
		}
	}
	delete(voices, accused.At[accused.side].Replica)
	return len(voices) >= 2
}

// mayBeginAsACopy reports whether no record says whose unrecorded state a life began with.
// A snapshot may hold such state even before the room's first event.
func mayBeginAsACopy(life *lineage.Life) bool {
	return facts.StartsBlind(life) || life.Start == timeline.Restored && (life.Source == nil || life.Inferred)
}

// mayHaveLoadedItsHash reports whether a party's own hashes have differed since it began with a state of unknown source, which may be another voter's.
func (b *blame) mayHaveLoadedItsHash(p party) bool {
	life := b.Extent.At(p.At[p.side])
	if p.Kind != judge.OwnDrift || life == nil || p.Agreed[p.side] != life.Root().Begins {
		return false
	}
	root := life.Root()
	findsAFirstValue := func(found *Finding) bool {
		return found.Kind == judge.Drift && found.Left.Replica == "" && b.Unstarted(found.Shown()) == root
	}
	return root.Restored() || root.Attached || slices.ContainsFunc(b.All, findsAFirstValue)
}

// seconded reports whether a third replica may hold what one side of an unequal start does, though it began at another cut.
// Its log then opens with a state that this side held, or it differs from the other side too.
func (b *blame) seconded(p party) bool {
	if p.Kind != judge.UnequalStart {
		return false
	}
	through := func(end, at history.Place) bool { return b.Descends(end, at) }
	own, other := p.At[p.side], p.At[1-p.side]
	opensAlike := func(life *lineage.Life) bool {
		linkedByItsState := life.Source != nil && !life.Sure && !life.Guessed
		return life.Compared && life.Base == 1 && linkedByItsState && through(life.From, own)
	}
	return slices.ContainsFunc(b.Extent.Lives, opensAlike) || slices.ContainsFunc(b.Incidents, func(i *judge.Incident) bool {
		opposes := func(side int) bool {
			return through(i.Sides[side], other) && !through(i.Sides[1-side], own) && !through(i.Sides[1-side], other)
		}
		return OlderThanRecords(i) && (opposes(0) || opposes(1))
	})
}

// sureStart returns the earliest place from which a record is known to descend.
func (b *blame) sureStart(at history.Place) history.Place {
	for life := b.Extent.At(at); life != nil; life = life.Source {
		at = life.Begins
		if !life.Sure {
			break
		}
	}
	return at
}

// mayBeOutvoted reports whether a party stands alone, and every replica has been heard on it.
func (b *blame) mayBeOutvoted(p party) bool {
	at := p.At[p.side]
	life := b.Extent.At(at)
	if p.Kind == judge.UnequalStart {
		return len(foundedAlike(life)) == 1
	}
	if life != nil && life.Root().Restored() && b.cameRoundByItself(p) {
		return false
	}
	if life == nil || p.Agreed[p.side] != life.Root().Begins {
		return true
	}
	// It may have differed since it began.
	shown, err := b.Extent.CutAt(at.Replica, at.Pos)
	return err == nil && !b.AwaitsAVoteAt(life, shown) // nothing unread convicts
}

// cameRoundByItself reports whether a party's own hash became the other side's again, with no restore on either. It may then only
// have been the last to take a change that all did. After a snapshot from before capture, the voters' records needn't show theirs.
func (b *blame) cameRoundByItself(p party) bool {
	return slices.ContainsFunc(p.Sightings, func(s Sighting) bool {
		sameLife := func(side int) bool { return b.Extent.At(s.Incident.Sides[side]) == b.Extent.At(s.At[side]) }
		return s.Incident.Healed() && sameLife(0) && sameLife(1)
	})
}

// AwaitsAVoteAt reports whether another replica in use has yet to reach some events of a life. It may come to agree with it there.
func (b *blame) AwaitsAVoteAt(life *lineage.Life, events *history.Cut) bool {
	return slices.ContainsFunc(b.InUse, func(e *facts.End) bool {
		if e.Life.Log == life.Log || facts.Unwritten(e.Place()) {
			return false
		}
		cut, err := b.Extent.CutAt(e.Life.Begins.Replica, e.Pos)
		return err != nil || !cut.Filled().Contains(events)
	})
}

// overlapping returns a function that lists the parties to some splits which overlap one, itself included.
// It looks only at those that lie between a party's two records, so that many splits don't take their square.
func (b *blame) overlapping(open []*Finding) func(party) []party {
	type record struct {
		kind judge.Kind
		at   history.Place
	}
	of := func(p party) record { return record{p.Kind, p.At[p.side]} }
	shown, positions := map[record][]party{}, map[string][]history.Pos{}
	for _, found := range open {
		for side, at := range found.At {
			if p := (party{found, side}); len(shown[of(p)]) == 0 {
				positions[at.Replica] = append(positions[at.Replica], at.Pos)
			}
			shown[record{found.Kind, at}] = append(shown[record{found.Kind, at}], party{found, side})
		}
	}
	for _, list := range positions {
		slices.Sort(list)
	}
	others := map[party][]party{}
	for _, found := range open {
		for side := 0; side < 2 && found.Kind == judge.OwnDrift; side++ {
			p, agreed := party{found, side}, found.Agreed[side]
			for life, through := b.Extent.At(p.At[side]), p.At[side].Pos; life != nil; life, through = life.Source, life.From.Pos {
				from, list := life.Base, positions[life.Begins.Replica]
				if life == b.Extent.At(agreed) {
					from = agreed.Pos
				}
				for i, _ := slices.BinarySearch(list, from); i < len(list) && list[i] <= through; i++ {
					for _, q := range shown[record{judge.OwnDrift, life.Place(list[i])}] {
						if of(q) != of(p) && b.overlap(p, q) {
							others[p], others[q] = append(others[p], q), append(others[q], p)
						}
					}
				}
				if life == b.Extent.At(agreed) {
					break
				}
			}
		}
	}
	return func(p party) []party { return append(slices.Clip(shown[of(p)]), others[p]...) }
}

// overlap reports whether two pairs may have seen one drift. Each shows that of an own hash at records of its own.
func (b *blame) overlap(p, q party) bool {
	within := func(p, q party) bool {
		return b.LeadsTo(q.At[q.side], p.At[p.side]) && b.LeadsTo(p.Agreed[p.side], q.At[q.side]) && b.Traced(q.At[q.side], p.At[p.side])
	}
	switch {
	case p.Kind != q.Kind:
		return false
	case p.At[p.side] == q.At[q.side]:
		return true
	}
	return p.Kind == judge.OwnDrift && (within(p, q) || within(q, p))
}

// merge makes one finding of each drift: the first to show it.
func (b *blame) merge(parties []party, overlapping func(party) []party) {
	slices.SortStableFunc(parties, func(p, q party) int { return judge.ComparePlaces(p.At[p.side], q.At[q.side]) })
	ranks := map[party]int{}
	for i, p := range parties {
		j := i
		for _, q := range overlapping(p) {
			if rank, earlier := ranks[q]; earlier && q.Finding != p.Finding && len(q.Sightings) > 0 {
				j = min(j, rank)
			}
		}
		ranks[p] = i
		if j < i {
			for _, s := range p.Sightings {
				b.BySplit[s.Split] = parties[j].Finding
			}
			parties[j].Sightings, p.Sightings = append(parties[j].Sightings, p.Sightings...), nil
		}
	}
	b.All = slices.DeleteFunc(b.All, func(found *Finding) bool { return len(found.Sightings) == 0 })
}

// keptItsState reports whether a lineage came from one place to another by snapshots of known source, none of which it changed.
// One that changed its own state, as by a migration, is no witness against another's.
func (b *blame) keptItsState(from, to history.Place) bool {
	loader, err := b.ChangedLoadBetween(from, to)
	return b.Traced(from, to) && loader == nil && err == nil // nothing unread convicts
}

// voices returns the replicas for which one side of a split speaks.
func (b *blame) voices(p party) []string {
	if p.Kind == judge.UnequalStart {
		return foundedAlike(b.Extent.At(p.At[p.side]))
	}
	return []string{p.At[p.side].Replica}
}

// foundedAlike returns the replicas whose logs open with a life's snapshot, before the room's first event. Only they have a voice on how it began.
// Equal snapshots from later on may be copies of one, and the start of a log with no restore is a guess.
func foundedAlike(life *lineage.Life) []string {
	opensItsLog := life != nil && life.Start == timeline.Restored && life.Base == 1
	if !opensItsLog || life.Blind() || facts.AwaitsSource(life) {
		return nil
	}
	replicas := []string{life.Begins.Replica}
	for _, next := range life.Copies {
		if next.Inferred && next.From == life.Begins {
			replicas = append(replicas, foundedAlike(next)...)
		}
	}
	return replicas
}

// Outvotes reports whether a drift that some record shows is put down to its replica.
func (b *blame) Outvotes(accused history.Place) bool {
	return slices.ContainsFunc(b.All, func(found *Finding) bool {
		shows := func(s Sighting) bool { return s.Faulty != judge.Neither && s.At[s.Faulty] == accused }
		if Kinds[found.Kind] != report.Drift || found.Blamed != accused && !slices.ContainsFunc(found.Sightings, shows) {
			return false
		} else if found.Kind != judge.Drift {
			return found.Blamed.Replica == accused.Replica
		}
		convicted, err := b.Convicts(found)
		return convicted && err == nil // nothing unread convicts
	})
}

// NamedByVote reports whether only the other replicas' agreement can put a drift down to one replica.
func (b *blame) NamedByVote(found *Finding) bool {
	oddLoad := found.Load != nil && found.Load.Standing == Outvoted
	oddFind := found.IsCold() && !slices.Contains(b.selfConvicted, found.Blamed)
	return found.Side == judge.Neither || oddLoad || oddFind || b.GuessUnder(found) != nil
}
