package judge

import (
	"maps"
	"slices"
	"strings"

	"example.com/splitpoint/history"
)

// differs reports whether something that the records show may keep the two states apart.
func (c *comparison) differs() bool {
	return len(c.sides[0].Hidden)+len(c.sides[1].Hidden) > 0 || slices.ContainsFunc(c.pair.Incidents, func(i *Incident) bool { return !i.Healed() })
}

// compareHidden names the changes that only one side's checks have shown, and that no key explains.
func (c *comparison) compareHidden() {
	if len(c.sides[0].Hidden)+len(c.sides[1].Hidden) == 0 || c.sight() == Gapped || c.unmatched {
		return
	}
	var hidden [2][]Hidden
	var totals [2]uint64
	for side, s := range c.sides {
		for _, h := range s.Hidden {
			if h.N < c.ends[side] {
				hidden[side], totals[side] = append(hidden[side], h), totals[side]+h.Change
			}
		}
	}
	if begun := c.disprovedStart(totals); begun != nil {
		c.pair.Incidents = slices.DeleteFunc(c.pair.Incidents, func(i *Incident) bool { return i == begun })
		return
	}
	c.hidden = totals
	for side := range hidden {
		hidden[side] = slices.DeleteFunc(hidden[side], func(h Hidden) bool {
			// The other side's records put a key to the very same change.
			twin := slices.IndexFunc(c.pair.Incidents, func(i *Incident) bool {
				if i.Healed() || len(i.Splits) != 1 {
					return false
				}
				return i.Splits[0].Kind == Drift && i.Splits[0].Side == 1-side && i.Splits[0].Change == h.Change
			})
			if twin >= 0 {
				c.dismiss(c.pair.Incidents[twin])
				totals[side] -= h.Change
			}
			return twin >= 0
		})
	}
	// A check may show only the trace of a drift that was overwritten, if no record says what the key was before.
	later := laterFinds(hidden)
	equal := (totals[0] != totals[1] || later[0] != later[1]) && c.endEqual(later)
	mended := equal && c.mend(hidden)
	for side, own := range hidden {
		// To undo a change that the other side shares is to part from it.
		shared := slices.IndexFunc(own, func(h Hidden) bool { return !c.inherits(1-side, h.At) })
		net := totals[side]
		for _, h := range own[:max(shared, 0)] {
			net -= h.Change
		}
		for _, h := range own {
			explained := func(step *Step) bool { return step.Kind == Seen && step.At == h.At }
			isTwin := func(o Hidden) bool { return h.twins(o) && !c.inherits(side, o.At) } // one that both have is its own twin
			sumsAlike := totals[0] == totals[1] && len(hidden[1-side]) > 0
			otherHasIt := c.inherits(1-side, h.At) || slices.ContainsFunc(c.sides[1-side].Steps, explained) || slices.ContainsFunc(hidden[1-side], isTwin)
			if otherHasIt || sumsAlike {
				continue
			}
			split := &Split{Kind: Drift, Side: side, Change: h.Change, Witnessed: true}
			split.At[side], split.Since[side] = h.At, h.Since
			if h.Unsure || c.sides[1-side].blind() && !c.rooted(side) {
				split.Kind = Earlier
			}
			if mended && split.Kind == Earlier {
				break
			}
			c.excuse(split)
			c.provisional[split] = c.sides[1-side].blind() && c.sides[0].Root.At != c.sides[1].Root.At
			incident := Incident{Splits: []*Split{split}, Damage: []string{stateKey}}
			incident.Seen[side], incident.By[side] = own[len(own)-1].N, own[len(own)-1].At
			if equal || net == 0 || totals[0] == totals[1] || c.agreedSince(side, h.At) {
				incident.Damage = nil
			}
			c.healed = append(c.healed, &incident)
			break
		}
	}
}

// disprovedStart returns the incident of unequal roots, if a log with no opening restore shows by
// its checks' changes that it began as the other's restore did. Two restores say how both began.
func (c *comparison) disprovedStart(changes [2]uint64) *Incident {
	begun := c.pair.on(stateKey)
	if len(begun) == 0 || len(begun[0].Splits) != 1 || begun[0].Residue != changes[1]-changes[0] {
		return nil
	}
	for side, root := range begun[0].Splits[0].At {
		if root.Pos == 0 && changes[side] != 0 {
			return begun[0]
		}
	}
	return nil
}

// agreedSince reports whether the own hashes were equal after a side's record.
func (c *comparison) agreedSince(side int, at history.Place) bool {
	f, agreed := c.forest(), c.pair.Agreed[side]
	return f != nil && agreed != at && f.At(agreed).Through(agreed.Pos, at)
}

// compareSums looks for a difference that is older than a blind root, in keys that no record has touched since.
func (c *comparison) compareSums() {
	if !c.sumsMayTellMore() {
		for split, provisional := range c.provisional {
			if provisional && (len(split.Keys) > 0 || !c.followsRoot(split)) {
				split.Kind = Earlier
			}
		}
		return
	}
	sums := c.sums()
	split := &Split{Kind: Earlier, Side: Neither, At: [2]history.Place{c.sides[0].Root.At, c.sides[1].Root.At}, Witnessed: true}
	provisional := func(i *Incident) bool { return len(i.Splits) > 0 && c.provisional[i.Splits[0]] }
	// The hashes convict a side only if they differ by just what it did.
	if !c.unmatched && sums[0] != sums[1] && sums[0]-sums[1] != c.alleged+c.hidden[0]-c.hidden[1] {
		for split, provisional := range c.provisional {
			if provisional {
				split.Kind = Earlier
			}
		}
	}
	if c.unmatched || sums[0] == sums[1] {
		c.pair.Incidents, c.healed = slices.DeleteFunc(c.pair.Incidents, provisional), slices.DeleteFunc(c.healed, provisional)
	}
	if c.unmatched || sums[0] == sums[1] || slices.ContainsFunc(c.pair.Incidents, provisional) || slices.ContainsFunc(c.healed, func(i *Incident) bool { return provisional(i) && !i.Healed() }) {
		return
	}
	c.healed = append(c.healed, &Incident{Splits: []*Split{split}, Damage: []string{stateKey}})
}

// sumsMayTellMore reports whether the state hashes can show a difference that the keys haven't.
func (c *comparison) sumsMayTellMore() bool {
	lasting := func(i *Incident) bool { return !i.Healed() && !i.Splits[0].Aside && !c.provisional[i.Splits[0]] }
	switch x, y := c.sides[0], c.sides[1]; {
	case slices.ContainsFunc(c.pair.Incidents, lasting) || slices.ContainsFunc(c.healed, lasting):
		return false // they differ anyway
	case c.unsure || x.Whole || y.Whole || !c.stated():
		return false // they don't stand for the states
	case !c.gauged() && slices.Contains(slices.Collect(maps.Values(c.provisional)), true):
		return false // they may count a drift twice, which is enough to refuse on, but not to convict or clear
	case c.pair.Unseen:
		return true
	case x.Root.At == y.Root.At: // two copies of a log that had stated no hash may each have stated another since
		return x.Offset != y.Offset
	}
	return c.blind()
}

// sums returns the state hashes at the end, with every drift that is known.
func (c *comparison) sums() [2]uint64 {
	sums := c.moved
	for side, s := range c.sides {
		sums[side] += s.Sum + s.Offset + c.pair.Drifted[side] + c.earlyDrifts(s.Lineage, c.sides[1-side].Lineage) + c.hidden[side] - change(s.Steps)
	}
	return sums
}

// addToSum counts in a side's state hash a drift that only made it alike with a blind side. Its running hash misses that too.
func (c *comparison) addToSum(s *stretch, side int, d drift) {
	// A late log's first stated hash may take the drift in, unless a check has listed the value before it.
	late := c.sides[side].Root.Sight >= Attached
	switch {
	case s.last && (!late || c.listed(d.key.start[side])):
		c.moved[side] += d.found - d.left
	case !late:
		c.pair.Drifted[side] += d.found - d.left
	}
}

// listed reports whether a value is known from a check or a restore.
func (c *comparison) listed(v value) bool {
	if v.assumed || v.At.Pos == 0 {
		return false
	}
	e := c.entry(v.step, v.At)
	return e != nil && e.Kind != history.Event
}

// laterFinds adds up the drifts that each side's events have shown since its first hidden change.
func laterFinds(hidden [2][]Hidden) (later [2]uint64) {
	for side, own := range hidden {
		if len(own) > 0 {
			later[side] = own[0].Later
		}
	}
	return later
}

// endEqual reports whether the state hashes are known to be equal at the end.
// The sums count a side's later finds twice, if those were parts of its hidden change.
func (c *comparison) endEqual(later [2]uint64) bool {
	if c.unsure || c.whole() || !c.gauged() {
		return false
	}
	sums := c.sums()
	return slices.Contains([]uint64{0, later[0], -later[1], later[0] - later[1]}, sums[0]-sums[1])
}

// mend heals the pair's incidents, once changes that only checks have shown have undone just what those left.
func (c *comparison) mend(hidden [2][]Hidden) (mended bool) {
	keyed := func(i *Incident) bool { return !i.Healed() && i.Damage[0] != ownKey }
	if !slices.ContainsFunc(c.pair.Incidents, keyed) {
		return false
	}
	for _, incident := range c.pair.Incidents {
		if !keyed(incident) {
			continue
		}
		// Without marks nothing is known of an expired split, so its end is no part of the range either.
		f, shown := c.forest(), incident.Splits[0].Shown()
		for side, own := range hidden {
			if len(own) > 0 && f != nil && f.At(shown) != nil {
				incident.Seen[side], incident.By[side] = own[len(own)-1].N, own[len(own)-1].At
			}
		}
		c.pair.damage(incident, nil)
		c.healed = append(c.healed, incident)
	}
	return true
}

// compareWholes is compareSums for whole states, which any event that both sides recorded compares otherwise.
func (c *comparison) compareWholes() {
	if !c.whole() || !c.blind() {
		return
	}
	if c.sight() >= Attached || c.unmatched || c.differs() {
		return
	}
	shared, held := c.sides[0].Cut.Intersect(c.sides[1].Cut), [2]uint64{c.sides[0].Last, c.sides[1].Last}
	if c.Limit != nil {
		shared = shared.Intersect(c.Limit)
	}
	for side, s := range c.sides {
		if s.Lost != nil {
			shared = shared.Without(s.Lost)
		}
		left := false // the events that both have
		for _, step := range s.Steps {
			switch {
			case step.Floats():
			case step.Kind != Applied || left && c.inRange(c.byDot[step.Dot]):
				return // it never held just those
			case !left && !c.inRange(c.byDot[step.Dot]) && step.Use(history.WholeKey) != nil:
				left, held[side] = true, step.Use(history.WholeKey).Before
			}
		}
	}
	if shared.Size() > 0 || held[0] == 0 || held[1] == 0 || held[0] == held[1] {
		return
	}
	roots := [2]Root{c.sides[0].Root, c.sides[1].Root}
	split := &Split{Kind: Earlier, Side: Neither, At: [2]history.Place{roots[0].At, roots[1].At}, Keys: []string{history.WholeKey}, Witnessed: true}
	if c.shouldStartEqual() {
		split.Kind = UnequalStart
	}
	c.healed = append(c.healed, &Incident{Splits: []*Split{split}, Damage: split.Keys})
}

// gauged reports whether the running hashes can be made to stand for the states. Where a check
// is all that says how a lineage began, nothing says which of its drifts that takes in.
func (c *comparison) gauged() bool {
	for side, s := range c.sides {
		if s.Root.Sight == Attached && (c.drifted[side] || c.pair.Drifted[side] != 0) {
			return false
		}
	}
	return c.stated()
}

// stated reports whether each side's start, or a check since, gives the hash of its state.
func (c *comparison) stated() bool {
	for side, s := range c.sides {
		checked := s.Gauged && s.Stated <= c.ends[side]
		if s.Root.Sight == Gapped || s.Root.Sight == Attached && !checked {
			return false
		}
	}
	return true
}

// followsRoot reports whether a hidden change came after an event that the other side lacked at its root, and so can't be in that.
func (c *comparison) followsRoot(split *Split) bool {
	f, at, lost := c.forest(), split.At[split.Side], c.sides[1-split.Side].Lost
	if f == nil || f.At(at) == nil || split.Since[split.Side] <= max(c.sides[split.Side].Root.At.Pos, f.At(at).Log.Expired) {
		return false
	}
	since, err := f.At(at).Log.ProgressAt(split.Since[split.Side])
	c.fail(err)
	if err != nil || since.Cut.Size() == 0 {
		return false
	}
	return lost == nil || !lost.Contains(since.Cut)
}

// NoteEarly has a lineage remember its drifts before the events that a blind one has lost, once it has
// all of those. To find them reads it from its root, which no later query then has to.
func (j *Judge) NoteEarly(l, blind *Lineage) error {
	if _, known := l.Early[blind.Root.At]; known || blind.Lost == nil || l.Root.At == blind.Root.At || !l.Cut.Filled().Contains(blind.Lost) {
		return nil
	}
	j.err = nil
	if l.Early == nil {
		l.Early = map[history.Place]uint64{}
	}
	l.Early[blind.Root.At] = j.earlyDrifts(l, blind)
	return j.err
}

// earlyDrifts adds up a lineage's drifts that came before events which another has lost.
func (j *Judge) earlyDrifts(l, other *Lineage) (sum uint64) {
	if sum, known := l.Early[other.Root.At]; known {
		return sum
	}
	if other.Lost == nil || l.Root.Sight == Gapped || other.Root.Sight == Gapped || l.Whole {
		return 0
	}
	ahead := other.Lost.Intersect(l.Cut)
	if l.Lost != nil {
		ahead = ahead.Without(l.Lost)
	}
	at, left := l.At, ahead.Size()
	if left == 0 {
		return 0
	}
	f := j.forest()
	if f == nil || f.At(other.Root.At) == nil || f.At(at) == nil {
		return 0
	}
	state, taken := f.Beginning(at), history.NewCut(j.Origins)
	shown := map[string]uint64{} // since each key's last event
	for e, err := range f.Between(history.Place{}, at) {
		j.fail(err)
		if err != nil || left == 0 {
			break
		}
		state.Take(e, func(key string, was, found uint64) { shown[strings.Clone(key)] += found - was })
		if e.Kind != history.Event {
			continue
		}
		hadItAtItsRoot := l.Lost != nil && l.Lost.Has(e.Dot)
		if hadItAtItsRoot || taken.Has(e.Dot) {
			continue
		}
		taken.Add(e.Dot)
		if ahead.Has(e.Dot) {
			left--
		}
		for _, change := range e.Changes {
			if ahead.Has(e.Dot) {
				sum += shown[change.Key]
			}
			delete(shown, change.Key)
		}
	}
	return sum
}

// change is what some steps add to the running hash.
func change(steps []*Step) (sum uint64) {
	for _, step := range steps {
		for _, use := range step.Uses {
			sum += use.After - use.Before
		}
	}
	return sum
}

// shouldStartEqual reports whether the sides have two roots at one cut, and no missing record may explain a difference between those.
func (c *comparison) shouldStartEqual() bool {
	x, y := &c.sides[0].Root, &c.sides[1].Root
	twoAtOneCut := x.Digest == y.Digest && x.At != y.At
	return c.sight() == Plain && twoAtOneCut && c.rooted(0) && c.rooted(1)
}
