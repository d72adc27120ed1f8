package history

import (
	"encoding/binary"
	"fmt"
	"iter"
	"math/bits"
	"slices"
)

// Cut is a set of events: those that a replica has applied. For each origin it
// keeps the highest number that it has heard of, as an event or as a parent,
// and the holes: numbers up to that one that were not applied. Under causal
// delivery there are no holes.
type Cut struct {
	origins *Origins
	top     []uint64
	holes   map[uint32]holeList
	holed   uint64 // has bit origin%64 of each origin with holes, to save most looks in the map
	weight  int
}

// NewCut returns an empty cut.
func NewCut(origins *Origins) *Cut { return &Cut{origins: origins} }

// Origins returns the numbering that the cut's dots use.
func (c *Cut) Origins() *Origins { return c.origins }

// Clone returns an independent copy.
func (c *Cut) Clone() *Cut {
	clone := &Cut{origins: c.origins, top: slices.Clone(c.top), weight: c.weight}
	for origin, holes := range c.holes {
		clone.setHoles(origin, holes.clone(), 0)
	}
	return clone
}

// Reaches reports whether the event is in the cut or is one of its holes.
func (c *Cut) Reaches(d Dot) bool { return d.Seq <= c.Top(d.Origin) }

// Has reports whether the event is in the cut.
func (c *Cut) Has(d Dot) bool {
	return c.Reaches(d) && (!c.mayHaveHoles(d.Origin) || !c.inHole(d))
}

func (c *Cut) mayHaveHoles(origin uint32) bool { return c.holed>>(origin%64)&1 != 0 }

func (c *Cut) inHole(d Dot) bool {
	_, _, in := c.holes[d.Origin].find(d.Seq)
	return in
}

// Add puts an event in the cut, and reports whether it was new.
func (c *Cut) Add(d Dot) bool {
	if int(d.Origin) < len(c.top) && d.Seq == c.top[d.Origin]+1 && d.Seq > 1 {
		c.top[d.Origin]++
		return true
	}
	if !c.Reaches(d) {
		c.Mention(Dot{Origin: d.Origin, Seq: d.Seq - 1})
		c.setTop(d)
		return true
	}
	holes := c.holes[d.Origin]
	added, inHole := holes.fill(d.Seq)
	if inHole {
		c.setHoles(d.Origin, holes, added)
	}
	return inHole
}

// Apply is Add, and also mentions the parents of an event that is new.
func (c *Cut) Apply(d Dot, parents []Dot) bool {
	if !c.Add(d) {
		return false
	}
	for _, parent := range parents {
		c.Mention(parent)
	}
	return true
}

// AddEvent is Apply for an event's record.
func (c *Cut) AddEvent(r *Record) bool {
	if !c.Add(c.origins.Dot(r.ID)) {
		return false
	}
	for _, parent := range r.Parents {
		c.Mention(c.origins.Dot(parent))
	}
	return true
}

// AddThrough puts an event in the cut, with all its origin's earlier ones.
func (c *Cut) AddThrough(d Dot) {
	var kept holeList
	old := c.holes[d.Origin]
	for h := range old.all() {
		if h.to > d.Seq {
			kept.append(hole{max(h.from, d.Seq+1), h.to})
		}
	}
	if c.setHoles(d.Origin, kept, kept.len()-old.len()); !c.Reaches(d) {
		c.setTop(d)
	}
}

// Mention notes that an event exists. If it is not in the cut, it is a hole.
func (c *Cut) Mention(d Dot) {
	if top := c.Top(d.Origin); d.Seq > top {
		c.appendHole(d.Origin, hole{top + 1, d.Seq})
		c.setTop(d)
	}
}

// Size counts the events in the cut, up to 2^63. That leaves room to count a log's further events.
func (c *Cut) Size() uint64 {
	var size, wraps, carry uint64
	for _, top := range c.top {
		size, carry = bits.Add64(size, top, 0)
		wraps += carry
	}
	for first, last := range c.Holes() {
		size, carry = bits.Sub64(size, last-first.Seq+1, 0)
		wraps -= carry
	}
	if wraps > 0 {
		return 1 << 63
	}
	return min(size, 1<<63)
}

// HasHoles reports whether the cut has heard of an event that it lacks.
func (c *Cut) HasHoles() bool { return len(c.holes) > 0 }

// Holes yields the first event and the last number of each hole, in no fixed order.
func (c *Cut) Holes() iter.Seq2[Dot, uint64] {
	return func(yield func(Dot, uint64) bool) {
		for origin, holes := range c.holes {
			for h := range holes.all() {
				if !yield(Dot{Origin: origin, Seq: h.from}, h.to) {
					return
				}
			}
		}
	}
}

// Tops yields the highest event heard of from each origin.
func (c *Cut) Tops() iter.Seq[Dot] {
	return func(yield func(Dot) bool) {
		for origin, top := range c.top {
			if top > 0 && !yield(Dot{Origin: uint32(origin), Seq: top}) {
				return
			}
		}
	}
}

// Filled returns the cut with its holes filled in.
func (c *Cut) Filled() *Cut {
	filled := &Cut{origins: c.origins, top: slices.Clone(c.top), weight: c.weight}
	for _, holes := range c.holes {
		filled.weight -= holes.len()
	}
	return filled
}

// Union returns the events in either cut.
func (c *Cut) Union(other *Cut) *Cut {
	return c.combine(other, func(a, b uint64) uint64 { return max(a, b) }, func(a, b bool) bool { return a || b })
}

// Intersect returns the events in both cuts.
func (c *Cut) Intersect(other *Cut) *Cut {
	return c.combine(other, func(a, b uint64) uint64 { return min(a, b) }, func(a, b bool) bool { return a && b })
}

// Without returns the events in c that are not in other.
func (c *Cut) Without(other *Cut) *Cut {
	return c.combine(other, func(a, _ uint64) uint64 { return a }, func(a, b bool) bool { return a && !b })
}

// Contains reports whether every event of other is in c.
func (c *Cut) Contains(other *Cut) bool {
	for range other.outside(c) {
		return false
	}
	return true
}

// Equal reports whether two cuts have the same events.
func (c *Cut) Equal(other *Cut) bool { return c.Contains(other) && other.Contains(c) }

// CountOutside counts the events in c that are not in other.
func (c *Cut) CountOutside(other *Cut) (count uint64) {
	for events := range c.outside(other) {
		count += events
	}
	return count
}

// outside yields the length of each run of events that are in c and not in other.
func (c *Cut) outside(other *Cut) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for i, top := range c.top {
			origin := uint32(i)
			if !c.mayHaveHoles(origin) && !other.mayHaveHoles(origin) {
				if theirs := other.Top(origin); top > theirs && !yield(top-theirs) {
					return
				}
				continue
			}
			for run, in := range c.runs(other, origin, top) {
				if in[0] && !in[1] && !yield(run.to+1-run.from) {
					return
				}
			}
		}
	}
}

// runs cuts an origin's numbers, through some last one, wherever either cut begins or ceases to have them.
func (c *Cut) runs(other *Cut, origin uint32, last uint64) iter.Seq2[hole, [2]bool] {
	return func(yield func(hole, [2]bool) bool) {
		mine, theirs := walk{rest: c.holes[origin], top: c.Top(origin)}, walk{rest: other.holes[origin], top: other.Top(origin)}
		for from := uint64(1); from <= last; {
			x, xTo := mine.at(from)
			y, yTo := theirs.at(from)
			to := min(xTo, yTo, last)
			if !yield(hole{from, to}, [2]bool{x, y}) {
				return
			}
			from = to + 1
		}
	}
}

func (c *Cut) combine(other *Cut, pickTop func(a, b uint64) uint64, keep func(a, b bool) bool) *Cut {
	out, unbroken := &Cut{origins: c.origins, top: make([]uint64, max(len(c.top), len(other.top)))}, keep(true, true)
	for i := range out.top {
		origin := uint32(i)
		out.setTop(Dot{Origin: origin, Seq: pickTop(c.Top(origin), other.Top(origin))})
		if unbroken && !c.mayHaveHoles(origin) && !other.mayHaveHoles(origin) {
			continue // a union or an intersection of two unbroken runs is one too
		}
		var holes holeList
		added := 0
		for run, in := range c.runs(other, origin, out.top[i]) {
			if !keep(in[0], in[1]) {
				added += holes.append(run)
			}
		}
		out.setHoles(origin, holes, added)
	}
	return out
}

// Weight is the number of entries that the cut takes to store: its origins and its holes.
func (c *Cut) Weight() int { return c.weight }

// Limits on a log's cut, which its recorder holds in the host's memory, and every checkpoint repeats.
const (
	MaxCutWeight   = 1 << 21
	MaxOriginBytes = 32 << 20 // all the names together
)

// CheckLimits fails for a cut that may grow no further.
func (c *Cut) CheckLimits() error {
	switch {
	case c.weight > MaxCutWeight:
		return fmt.Errorf("the log has over %d origins and holes in their numbers: each origin must number its events 1, 2, 3", MaxCutWeight)
	case c.origins.nameBytes() > MaxOriginBytes:
		return fmt.Errorf("the names of the log's origins take over %d MiB", MaxOriginBytes>>20)
	default:
		return nil
	}
}

// AppendBinary appends the cut's one encoding: a count, the origins' names in
// order, and then for each its top, a count, and its holes as distances.
func (c *Cut) AppendBinary(b []byte) ([]byte, error) {
	if len(c.top) == 0 {
		return append(b, 0), nil
	}
	heard := slices.DeleteFunc(slices.Clone(c.origins.inOrder(len(c.top))), func(origin uint32) bool { return c.Top(origin) == 0 })
	b = c.origins.appendNames(binary.AppendUvarint(b, uint64(len(heard))), heard)
	for _, origin := range heard {
		var holes holeList
		if c.mayHaveHoles(origin) {
			holes = c.holes[origin]
		}
		b = binary.AppendUvarint(binary.AppendUvarint(b, c.top[origin]), uint64(holes.len()))
		next := uint64(1)
		for h := range holes.all() {
			b = binary.AppendUvarint(binary.AppendUvarint(b, h.from-next), h.to-h.from)
			next = h.to + 2
		}
	}
	return b, nil
}

// Bytes returns the cut's encoding.
func (c *Cut) Bytes() []byte {
	b, _ := c.AppendBinary(nil)
	return b
}

// ReadCut decodes a cut. No bytes are the empty cut.
func ReadCut(origins *Origins, encoded []byte) (*Cut, error) {
	c, in := NewCut(origins), newReader(encoded)
	if len(encoded) == 0 {
		return c, nil
	}
	names := make([]string, in.Count())
	for i := range names {
		if names[i] = in.View(); i > 0 && names[i] <= names[i-1] {
			return nil, ErrMalformed
		}
	}
	numbers := make([]uint32, len(names))
	origins.Many(func(dot func(ID) Dot) {
		for i, name := range names {
			numbers[i] = dot(ID{Origin: name}).Origin
		}
	})
	c.top = make([]uint64, 0, len(names))
	for _, origin := range numbers {
		top := Dot{Origin: origin, Seq: in.Uint()}
		if top.Seq > MaxPos {
			return nil, ErrMalformed
		}
		c.setTop(top)
		next := uint64(1)
		for n := in.Count(); n > 0; n-- {
			skip, extent := in.Uint(), in.Uint()
			if skip > MaxPos || extent > MaxPos || next+skip+extent > top.Seq {
				return nil, ErrMalformed
			}
			c.appendHole(top.Origin, hole{next + skip, next + skip + extent})
			next += skip + extent + 2
		}
	}
	return c, in.finish()
}

// Top returns the highest number that the cut has heard of from an origin.
func (c *Cut) Top(origin uint32) uint64 {
	if int(origin) < len(c.top) {
		return c.top[origin]
	}
	return 0
}

func (c *Cut) setTop(d Dot) {
	if lack := int(d.Origin) + 1 - len(c.top); lack > 0 {
		c.top = append(c.top, make([]uint64, lack)...)
	}
	if c.top[d.Origin] == 0 && d.Seq > 0 {
		c.weight++
	}
	c.top[d.Origin] = d.Seq
}

func (c *Cut) appendHole(origin uint32, h hole) {
	holes := c.holes[origin]
	added := holes.append(h)
	c.setHoles(origin, holes, added)
}

func (c *Cut) setHoles(origin uint32, holes holeList, added int) {
	if c.weight += added; len(holes) == 0 {
		if delete(c.holes, origin); len(c.holes) == 0 {
			c.holed = 0
		}
		return
	}
	if c.holes == nil {
		c.holes = map[uint32]holeList{}
	}
	c.holes[origin], c.holed = holes, c.holed|1<<(origin%64)
}

// Firsts yields each origin's first event in the cut.
func (c *Cut) Firsts() iter.Seq[Dot] {
	return func(yield func(Dot) bool) {
		for top := range c.Tops() {
			first := Dot{Origin: top.Origin, Seq: 1}
			for h := range c.holes[top.Origin].all() {
				if h.from == 1 {
					first.Seq = h.to + 1
				}
				break
			}
			if first.Seq <= top.Seq && !yield(first) {
				return
			}
		}
	}
}
