package finding

import (
	"cmp"
	"slices"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/facts"
	"example.com/splitpoint/internal/debug/judge"
	"example.com/splitpoint/internal/debug/lineage"
	"example.com/splitpoint/internal/debug/proof"
	"example.com/splitpoint/internal/debug/timeline"
)

// Two lineages that have had one state hash held the same in every key, also in those that no retained record had given.
// If they then first find different values in such a key, it has drifted on one of them since.
// The hash may be that of a snapshot which both go back to, whatever its cut, or of checks after the key's last write has expired.

// firstFinds is what a lineage's records first found in each key, as far as they have been read.
type firstFinds struct {
	keys   map[string]firstFind
	read   history.Place
	stated history.Place // the last record to give the state's hash
	hashes []uint64      // that hash, and those that were given before it
	sum    uint64        // that hash, with what events have changed since
	checks bool          // some record was a check
	done   bool          // a record is of a whole state, or a hash has shown some change
	skew   uint64        // that change
}

type firstFind struct {
	end        *facts.End
	hash       uint64 // of the value
	at, stated history.Place
	hashes     []uint64 // as in firstFinds, by then
	sum        uint64
	checks     bool
}

// beganAlike reports whether two lineages have had the same state, before they first found a key.
func beganAlike(x, y firstFind) bool {
	if len(x.hashes) == 0 || len(y.hashes) == 0 {
		return false
	}
	held := map[uint64]bool{x.sum: true}
	for _, hash := range x.hashes {
		held[hash] = true
	}
	return held[y.sum] || slices.ContainsFunc(y.hashes, func(hash uint64) bool { return held[hash] })
}

// camp is the lineages that first found one value in a key.
type camp struct {
	ends  []*facts.End
	finds []history.Place // without repeats, in order
}

// IsCold reports whether coldDrift made a finding: its evidence is another lineage's value.
func (found *Finding) IsCold() bool { return found.Kind == judge.Drift && len(found.From) > 0 }

// SideIsGuessed reports whether a drift may as well be on the other lineage: no hash and no vote has chosen between them.
func (found *Finding) SideIsGuessed() bool { return found.IsCold() && found.Shared }

// ShowsAgain reports whether a cold drift is all that its lineage's next hash found changed. The pass takes
// any other drift out of a hash's change, but has no earlier value of a cold key to do that by.
func (f *findings) ShowsAgain(keyless, cold *Finding) bool {
	if !cold.IsCold() || keyless.Kind != judge.Drift || len(keyless.Keys) > 0 || keyless.Change != cold.Change {
		return false
	}
	noHashBetween := cold.Since[cold.Side] == keyless.Since[keyless.Side]
	return noHashBetween && f.LeadsTo(cold.Blamed, keyless.Blamed)
}

// coldDrift returns a difference whose key has no earlier record as it is, unless the two lineages began alike.
// Then it is a drift of the one that a later hash convicts, or else of the one with fewer on its side.
func (c *collector) coldDrift(split *judge.Split, incident *judge.Incident) (*judge.Split, error) {
	ofAStart := split.ID.Seq == 0 && split.Side == judge.Neither
	ofACheck := split.Kind == judge.Earlier && split.ID.Seq == 0 && !ofAStart
	if split.Kind == judge.Earlier && split.ID.Seq != 0 || len(split.Keys) != 1 || split.Aside {
		return split, nil
	}
	key := split.Keys[0]
	all, err := c.firstFindsOf(key)
	if err != nil {
		return nil, err
	}
	if drift, err := c.driftFromAbsent(key, incident, all); err != nil || drift != nil && (!ofACheck || drift.At == split.At) {
		return drift, err
	} else if ofACheck {
		return split, nil
	}
	finds := [2]firstFind{c.findIn(incident, 0, all), c.findIn(incident, 1, all)}
	if !beganAlike(finds[0], finds[1]) || finds[0].hash == finds[1].hash {
		return split, nil
	}
	side, err := c.convictedByNextHash(finds, all)
	if err != nil {
		return nil, err
	} else if side != judge.Neither {
		c.selfConvicted = append(c.selfConvicted, finds[side].at)
		return c.driftAgainst(key, side, finds)
	}
	camps := campsOf(slices.DeleteFunc(all, func(find firstFind) bool { return !beganAlike(find, finds[0]) && !beganAlike(find, finds[1]) }))
	x, y := camps[finds[0].hash], camps[finds[1].hash]
	side = facts.Count(cmp.Or(cmp.Compare(len(y.finds), len(x.finds)), judge.ComparePlaces(x.finds[0], y.finds[0])) < 0)
	drift, err := c.driftAgainst(key, side, finds)
	if err == nil {
		wrong, right := camps[finds[side].hash], camps[finds[1-side].hash]
		drift.Shared = len(camps) > 2 || len(wrong.finds) > 1 || !c.twoVoices(right, finds[side].at) || !c.RoomOutvotes(finds[side].at)
	}
	return drift, err
}

// driftFromAbsent returns the drift of a key that no earlier record gives, or nil. One side's hash has changed by just
// what its next record of the key finds, so that had been absent. The other side must first find it absent too.
func (c *collector) driftFromAbsent(key string, incident *judge.Incident, all []firstFind) (*judge.Split, error) {
	for side := range incident.Sides {
		if other := c.findIn(incident, 1-side, all); other.end == nil || other.hash != 0 || !c.Extent.Intact() {
			continue
		}
		for _, e := range c.Extent.Ends {
			if s := c.finds[e]; s == nil || s.skew == 0 || s.keys[key].end != nil || !c.Holds(e, incident, side) {
				continue
			} else if drift, err := c.driftBehindSkew(key, e, side); drift != nil || err != nil {
				return drift, err
			}
		}
	}
	return nil, nil
}

// driftBehindSkew is that for one lineage, which has been read up to the hash that shows a change.
func (c *collector) driftBehindSkew(key string, e *facts.End, side int) (*judge.Split, error) {
	s := c.finds[e]
	drift := &judge.Split{Kind: judge.Drift, Side: side, Keys: []string{key}, Change: s.skew, Witnessed: true}
	for r, err := range c.Extent.Between(s.read, e.Place()) {
		switch {
		case err != nil:
			return nil, err
		case drift.At[side].Pos == 0 && (r.Kind != history.Check || r.Log.Replica != s.stated.Replica):
			return nil, nil
		case drift.At[side].Pos == 0:
			drift.At[side], drift.Since[side] = history.Place{Replica: r.Log.Replica, Pos: r.Pos}, s.stated.Pos
		}
		if r.Change(key) != nil {
			if lineage.Hash(key, proof.ValueFound(r, key)) != s.skew {
				break
			}
			return drift, nil
		}
	}
	return nil, nil
}

// firstFindsOf returns a key's first find by each lineage that gives it, and starts from a snapshot or where retention begins.
func (c *collector) firstFindsOf(key string) (finds []firstFind, _ error) {
	for _, e := range c.Extent.Ends {
		start := e.Life.Root().Start
		if start != timeline.AfterExpiry && (start != timeline.Restored || !c.Extent.Intact()) {
			continue
		}
		find, err := c.firstFind(e, key)
		if err != nil {
			return nil, err
		} else if find.end != nil {
			finds = append(finds, find)
		}
	}
	return finds, nil
}

// findIn returns the find that one side of an incident made while that lasted, or nothing.
func (c *collector) findIn(incident *judge.Incident, side int, finds []firstFind) firstFind {
	through := incident.Sides[side]
	if incident.Healed() {
		through = cmp.Or(incident.By[side], through)
	}
	for _, find := range finds {
		if c.Holds(find.end, incident, side) && c.Descends(through, find.at) {
			return find
		}
	}
	return firstFind{}
}

// campsOf groups some finds by their values.
func campsOf(finds []firstFind) map[uint64]*camp {
	camps := map[uint64]*camp{}
	for _, find := range finds {
		c := cmp.Or(camps[find.hash], new(camp))
		c.ends, c.finds, camps[find.hash] = append(c.ends, find.end), append(c.finds, find.at), c
	}
	for _, c := range camps {
		slices.SortFunc(c.finds, judge.ComparePlaces)
		c.finds = slices.Compact(c.finds)
	}
	return camps
}

// convictedByNextHash returns the side whose next hash shows just its difference from the other, or whose opponent's shows no change.
// Any lineage that goes on from a side's record may give that hash.
func (c *collector) convictedByNextHash(finds [2]firstFind, all []firstFind) (int, error) {
	for side, shown := range finds {
		for _, find := range all {
			if find.at != shown.at || !find.checks { // with no checks it would be read to its end
				continue
			}
			clean := func(s *firstFinds) bool { return s.stated != find.stated }
			switch s, err := c.readFirstFinds(find.end, clean); {
			case err != nil:
				return 0, err
			case clean(s):
				return 1 - side, nil
			case s.skew == find.hash-finds[1-side].hash:
				return side, nil
			}
		}
	}
	return judge.Neither, nil
}

// driftAgainst makes a drift of what one side first found in a key, from what the other did.
func (c *collector) driftAgainst(key string, side int, finds [2]firstFind) (*judge.Split, error) {
	own, other := finds[side], finds[1-side]
	shown, err := c.Extent.Entry(own.at)
	if err != nil {
		return nil, err
	}
	theirs, err := c.Extent.Entry(other.at)
	if err != nil {
		return nil, err
	}
	drift := &judge.Split{Kind: judge.Drift, Side: side, Keys: []string{key}, Change: own.hash - other.hash, Witnessed: true}
	drift.From = []judge.Given{{Key: key, Value: slices.Clone(proof.ValueFound(theirs, key))}}
	drift.At[side], drift.Since[side] = own.at, min(own.stated.Pos, own.at.Pos-1)
	if shown.Kind == history.Event {
		drift.ID = c.Origins.ID(shown.Dot)
	}
	return drift, nil
}

// twoVoices reports whether two replicas of a camp can't have one drift between them: neither is a copy of what the other did apart from some record's lineage.
func (c *collector) twoVoices(voters *camp, against history.Place) bool {
	var first *facts.End
	for _, e := range voters.ends {
		if e.Life.Begins.Replica == against.Replica {
			continue
		} else if first == nil {
			first = e
		} else if e.Life.Log != first.Life.Log && c.partedAt(e, against) != c.partedAt(first, against) {
			return true
		}
	}
	return false
}

// partedAt returns the life in which a lineage applied its first event that another record's lineage has no part in.
func (c *collector) partedAt(e *facts.End, other history.Place) (parted *lineage.Life) {
	for life, through := e.Life, e.Pos; life != nil; life, through = life.Source, life.From.Pos {
		if through > life.Base && !c.Descends(other, life.Place(through)) {
			parted = life
		}
	}
	return parted
}

// firstFind returns nothing if a lineage never gives a key, or if a hash has shown a change before it does.
func (c *collector) firstFind(e *facts.End, key string) (firstFind, error) {
	s, err := c.readFirstFinds(e, func(s *firstFinds) bool { return s.keys[key].end != nil })
	return s.keys[key], err
}

// readFirstFinds reads on in a lineage until enough is known, or a hash has shown a change.
func (c *collector) readFirstFinds(e *facts.End, enough func(*firstFinds) bool) (*firstFinds, error) {
	if c.finds[e] == nil {
		c.finds[e] = &firstFinds{keys: map[string]firstFind{}}
	}
	s := c.finds[e]
	for r, err := range c.Extent.Between(s.read, e.Place()) {
		if err != nil || s.done || enough(s) {
			return s, err
		}
		s.take(e, r)
	}
	return s, nil
}

func (s *firstFinds) take(e *facts.End, r *timeline.Entry) {
	at, states := history.Place{Replica: r.Log.Replica, Pos: r.Pos}, r.Kind != history.Event
	if states && len(s.hashes) > 0 {
		s.skew = r.Extra.State.Lo - s.sum
	}
	if r.Whole() || s.skew != 0 {
		s.done = true
		return
	}
	if states {
		s.stated, s.sum, s.hashes = at, r.Extra.State.Lo, append(s.hashes, r.Extra.State.Lo)
		s.checks = s.checks || r.Kind == history.Check
	}
	find := firstFind{end: e, at: at, stated: s.stated, hashes: s.hashes, sum: s.sum, checks: s.checks}
	for _, c := range r.Changes {
		find.hash = lineage.Hash(c.Key, proof.ValueFound(r, c.Key))
		if _, known := s.keys[c.Key]; !known {
			s.keys[strings.Clone(c.Key)] = find
		}
		s.sum += lineage.Hash(c.Key, c.After) - find.hash
	}
	s.read = at
}
