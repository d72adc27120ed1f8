package judge

import (
	"cmp"
	"slices"
	"strings"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/debug/timeline"
)

// compareOwns compares the product's own hashes wherever both sides held the same events.
func (c *comparison) compareOwns() {
	theirs := c.sides[1].Owns
	for _, x := range c.sides[0].Owns {
		for len(theirs) > 0 && theirs[0].Size < x.Size {
			theirs = theirs[1:]
		}
		if len(theirs) == 0 || theirs[0].Size != x.Size || theirs[0].Digest != x.Digest || c.sight() >= Attached {
			continue
		}
		y, open := theirs[0], c.pair.on(ownKey)
		at, seen := [2]history.Place{x.At, y.At}, [2]uint64{x.N, y.N}
		switch {
		case len(open) > 0:
			if open[0].Seen, open[0].By = seen, at; x.Hash == y.Hash {
				c.healed = append(c.healed, open[0])
				c.pair.damage(open[0], nil)
			}
		case x.Hash != y.Hash && x.Sum == y.Sum:
			split := &Split{Kind: OwnDrift, Side: Neither, At: at, Witnessed: true}
			if c.pair.Agreed[0].Replica == "" && c.sight() > Plain {
				split.Kind = Earlier
			}
			for side := range at {
				split.Since[side], split.Agreed[side] = c.since(c.pair.Agreed[side], at[side]), cmp.Or(c.pair.Agreed[side], c.sides[side].Root.At)
			}
			c.open(split, []string{ownKey}, Incident{Seen: seen})
		}
		if x.Hash == y.Hash && (x.At != y.At || c.pair.Agreed[0].Replica == "") { // a record that both share comes before they parted
			c.pair.Agreed = at
		}
	}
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
	// A log with no opening restore may show by a check that it began as the other's restore did.
	if begun := c.pair.on(stateKey); len(begun) > 0 && len(begun[0].Splits) == 1 && begun[0].Residue == totals[1]-totals[0] {
		c.pair.Incidents = slices.DeleteFunc(c.pair.Incidents, func(i *Incident) bool { return i == begun[0] })
		return
	}
	c.hidden = totals
	for side := range hidden {
		hidden[side] = slices.DeleteFunc(hidden[side], func(h Hidden) bool {
			// The other side's records put a key to the very same change.
			twin := slices.IndexFunc(c.pair.Incidents, func(i *Incident) bool {
				return !i.Healed() && len(i.Splits) == 1 && i.Splits[0].Kind == Drift && i.Splits[0].Side == 1-side && i.Splits[0].Change == h.Change
			})
			if twin >= 0 {
				c.dismiss(c.pair.Incidents[twin])
				totals[side] -= h.Change
			}
			return twin >= 0
		})
	}
	for side, own := range hidden {
		for _, h := range own {
			explained := func(step *Step) bool { return step.Kind == Seen && step.At == h.At }
			if c.inherits(1-side, h.At) || slices.ContainsFunc(c.sides[1-side].Steps, explained) || slices.ContainsFunc(hidden[1-side], h.twins) || totals[0] == totals[1] && len(hidden[1-side]) > 0 {
				continue
			}
			split := &Split{Kind: Drift, Side: side, Change: h.Change, Witnessed: true}
			if split.At[side], split.Since[side] = h.At, h.Since; h.Unsure || c.sides[1-side].blind() && !c.rooted(side) {
				split.Kind = Earlier
			}
			c.excuse(split)
			c.provisional[split] = c.sides[1-side].blind()
			incident := Incident{Splits: []*Split{split}, Damage: []string{stateKey}}
			incident.Seen[side], incident.By[side] = own[len(own)-1].N, own[len(own)-1].At
			if totals[side] == 0 || totals[0] == totals[1] || c.agreedSince(side, h.At) {
				incident.Damage = nil
			}
			c.healed = append(c.healed, &incident)
			break
		}
	}
}

// agreedSince reports whether the own hashes were equal after a side's record.
func (c *comparison) agreedSince(side int, at history.Place) bool {
	f, agreed := c.forest(), c.pair.Agreed[side]
	return f != nil && agreed != at && f.At(agreed).Through(agreed.Pos, at)
}

// compareSums looks for a difference that is older than a blind root, in keys that no record has touched since.
func (c *comparison) compareSums() {
	lasting := func(i *Incident) bool { return !i.Healed() && !i.Splits[0].Aside && !c.provisional[i.Splits[0]] }
	if slices.ContainsFunc(c.pair.Incidents, lasting) || slices.ContainsFunc(c.healed, lasting) || c.unsure || c.sides[0].Whole || c.sides[1].Whole || c.sight() >= Attached || !c.pair.Unseen && (c.sides[0].Root.At == c.sides[1].Root.At || !c.blind()) {
		for split, provisional := range c.provisional {
			if provisional && (len(split.Keys) > 0 || !c.followsRoot(split)) {
				split.Kind = Earlier
			}
		}
		return
	}
	sums := c.moved
	for side, s := range c.sides {
		sums[side] += s.Sum + c.pair.Drifted[side] + c.earlyDrifts(side) + c.hidden[side] - change(s.Steps)
	}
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

// followsRoot reports whether a hidden change came after an event that the other side lacked at its root, and so can't be in that.
func (c *comparison) followsRoot(split *Split) bool {
	f, at, lost := c.forest(), split.At[split.Side], c.sides[1-split.Side].Lost
	if f == nil || f.At(at) == nil || split.Since[split.Side] <= max(c.sides[split.Side].Root.At.Pos, f.At(at).Log.Expired) {
		return false
	}
	since, err := f.At(at).Log.ProgressAt(split.Since[split.Side])
	c.fail(err)
	return err == nil && since.Cut.Size() > 0 && (lost == nil || !lost.Contains(since.Cut))
}

// earlyDrifts adds up a side's drifts that came before events which the other has lost. That reads as much
// as two logs' retention differs by. Any other root may begin very late, and by then a third has seen them.
func (c *comparison) earlyDrifts(side int) (sum uint64) {
	const late = 1 << 16
	f, at, other := c.forest(), c.sides[side].At, c.sides[1-side]
	if f == nil || other.Lost == nil || f.At(other.Root.At) == nil || f.At(at) == nil {
		return 0
	}
	ahead := other.Lost.Intersect(c.sides[side].Cut)
	if lost := c.sides[side].Lost; lost != nil {
		ahead = ahead.Without(lost)
	}
	state, taken, left := f.Beginning(at), history.NewCut(c.Origins), ahead.Size()
	if left > late && f.At(other.Root.At).Start != timeline.AfterExpiry {
		return 0
	}
	shown := map[string]uint64{} // since each key's last event
	for e, err := range f.Between(history.Place{}, at) {
		if c.fail(err); err != nil || left == 0 {
			break
		}
		state.Take(e, func(key string, was, found uint64) { shown[strings.Clone(key)] += found - was })
		if e.Kind != history.Event || taken.Has(e.Dot) || c.sides[side].Lost != nil && c.sides[side].Lost.Has(e.Dot) {
			continue
		}
		if taken.Add(e.Dot); ahead.Has(e.Dot) {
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
