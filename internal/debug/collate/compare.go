package collate

import (
	"slices"
	"strings"

	"example.com/splitpoint/internal/format/block"
)

// compare demands that any two lanes are equal at each of their matches on a key just if they began so.
func (c *Collator) compare(id int32, leaf *Leaf) Alarm {
	k, lanes := &c.keys[id], len(c.room.lanes)
	if k.untied {
		c.fillUnlisted(k, leaf)
	}
	var start, end [Lanes]uint64
	damaged := false
	for i := range lanes {
		start[i], end[i] = c.outline.Hash(c.strands[k.from[i]].before), c.outline.Hash(c.strands[k.to[i]-1].after)
		damaged = damaged || start[i] != start[0]
	}
	switch {
	case k.untied && damaged:
		return Untied
	case k.untied && !c.untiedMatchesAreEqual(id), !k.untied && !c.matchesAreAsBegun(id, &start):
		return Unequal
	case !damaged && slices.Max(end[:lanes]) != slices.Min(end[:lanes]):
		return Unequal
	case !damaged:
		leaf.Equal = append(leaf.Equal, Value{k.hash, end[0]})
		return Calm
	}
	d := Damage{Key: strings.Clone(k.name), Start: start, End: end}
	for i := range lanes {
		d.Last[i] = c.recordOf(c.strands[k.to[i]-1].event, i).pos
	}
	leaf.Damaged = append(leaf.Damaged, d)
	k.damage = int32(len(leaf.Damaged))
	return Calm
}

// matchesAreAsBegun is for a key whose events all lanes list, so that two can match only after as many.
func (c *Collator) matchesAreAsBegun(id int32, start *[Lanes]uint64) bool {
	k := &c.keys[id]
	var values, digests [Lanes]uint64
	for n := range k.to[0] - k.from[0] {
		for i := range c.room.lanes {
			s := &c.strands[k.from[i]+n]
			values[i], digests[i] = c.outline.Hash(s.after), digests[i]+s.digest()
			for j := range i {
				changed := (values[i] == values[j]) != (start[i] == start[j])
				if changed && digests[i] == digests[j] && c.isMatch(id, [2]int{i, j}, [2]int32{k.from[i] + n, k.from[j] + n}) {
					return false
				}
			}
		}
	}
	return true
}

// fillUnlisted takes a lane that doesn't list a key to have held what it next finds, or else what another does. That is a claim.
func (c *Collator) fillUnlisted(k *key, leaf *Leaf) {
	var starts [Lanes]*entry
	some, assumed := block.Absent, false
	for lane := range c.room.lanes {
		strand := c.strand(k, lane)
		first := slices.IndexFunc(strand, func(s entry) bool { return s.listed })
		if assumed = assumed || first != 0; first >= 0 {
			starts[lane], some = &strand[first], strand[first].before
		}
	}
	for lane := range c.room.lanes {
		now, strand := some, c.strand(k, lane)
		if starts[lane] != nil {
			now = starts[lane].before
		}
		for i := range strand {
			if !strand[i].listed {
				strand[i].before, strand[i].after = now, now
			}
			now = strand[i].after
		}
	}
	if assumed {
		at := Place{0, c.recordOf(c.strands[k.from[0]].event, 0).pos}
		leaf.Claims = append(leaf.Claims, Claim{at, strings.Clone(k.name), c.outline.Hash(some), true})
	}
}

// untiedMatchesAreEqual goes pair by pair, since an event is on a key only for those of which one lists it.
func (c *Collator) untiedMatchesAreEqual(id int32) bool {
	for i := range c.room.lanes {
		for j := range i {
			if !c.pairsMatchesAreEqual(id, [2]int{i, j}) {
				return false
			}
		}
	}
	return true
}

func (c *Collator) pairsMatchesAreEqual(id int32, pair [2]int) bool {
	k, apart := &c.keys[id], uint64(0)
	for at := [2]int32{k.from[pair[0]], k.from[pair[1]]}; ; at[0], at[1] = at[0]+1, at[1]+1 {
		for side, lane := range pair {
			for at[side] < k.to[lane] && !c.concerns(pair, side, id, at[side]) {
				at[side]++
			}
		}
		if at[0] >= k.to[pair[0]] {
			return true
		}
		x, y := &c.strands[at[0]], &c.strands[at[1]]
		if apart += x.digest() - y.digest(); apart == 0 && c.outline.Hash(x.after) != c.outline.Hash(y.after) && c.isMatch(id, pair, at) {
			return false
		}
	}
}

// concerns reports whether either of a pair lists a key for the event of one side's entry.
func (c *Collator) concerns(pair [2]int, side int, key, at int32) bool {
	if c.strands[at].listed {
		return true
	}
	e := &c.events[c.strands[at].event]
	return c.strands[c.slotsOf(e, pair[1-side])[slices.Index(c.keysOf(e), key)]].listed
}

// isMatch is for two lanes that have the same events on a key through some entries.
// That is a match unless one of those events follows a later one, by way of another key.
func (c *Collator) isMatch(key int32, pair [2]int, through [2]int32) bool {
	if !c.keys[key].tied {
		return true
	}
	c.stamp++
	c.queue = append(c.queue[:0], c.strands[through[0]].event)
	for n := 0; n < len(c.queue); n++ {
		e := &c.events[c.queue[n]]
		for side, lane := range pair {
			for i, at := range c.slotsOf(e, lane) {
				switch id := c.keysOf(e)[i]; {
				case !c.concerns(pair, side, id, at):
				case id == key && at > through[side]:
					return false
				default:
					c.queuePrevious(pair, side, id, at)
				}
			}
		}
	}
	return true
}

// queuePrevious adds to the search the event before an entry, on one side's strand of a key.
func (c *Collator) queuePrevious(pair [2]int, side int, key, at int32) {
	for at--; at >= c.keys[key].from[pair[side]]; at-- {
		if !c.concerns(pair, side, key, at) {
			continue
		}
		if id := c.strands[at].event; c.events[id].stamp != c.stamp {
			c.events[id].stamp, c.queue = c.stamp, append(c.queue, id)
		}
		return
	}
}
