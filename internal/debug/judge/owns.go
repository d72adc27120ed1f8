package judge

import (
	"cmp"
	"iter"
	"slices"

	"example.com/splitpoint/history"
)

// Own is the product's own state hash after a record.
type Own struct {
	Applied, Skipped Events // by that record
	Hash, Sum        uint64 // the product's, and the running one
	N                uint64
	At               history.Place
	// Unlogged is the events from before a late log, once it has stated a cut, or the skipped ones whose records have expired.
	Unlogged Events `cbor:",omitzero"`
}

// Events stands for a set of events.
type Events struct {
	_            struct{} `cbor:",toarray"`
	Size, Digest uint64
}

// Add returns the union with a set that has none of the same.
func (e Events) Add(more Events) Events {
	return Events{Size: e.Size + more.Size, Digest: e.Digest + more.Digest}
}

// Sub returns the set without a part of it.
func (e Events) Sub(part Events) Events {
	return Events{Size: e.Size - part.Size, Digest: e.Digest - part.Digest}
}

// Stated is Passed, with the events from before the log.
func (o *Own) Stated() Events { return o.Passed().Add(o.Unlogged) }

// Passed returns the events that were applied or skipped.
func (o *Own) Passed() Events { return o.Applied.Add(o.Skipped) }

func (o *Own) applied() Events { return o.Applied }

// Trace is what a drift added to a state, which the running hash misses from the record that showed it on.
type Trace struct {
	_         struct{} `cbor:",toarray"`
	N, Change uint64
}

// Mismatch is own hashes that have differed at each comparison since some, while the running hashes kept one distance.
type Mismatch struct{ First, Last [2]Own }

// pairOwns lists the own hashes that two sides gave at the same events, in order. A skipped event counts as applied,
// but also as lacking while the other side lacks it too.
func pairOwns(sides [2]Side) iter.Seq[[2]Own] {
	skips := func(s Side) bool { return len(s.Owns) > 0 && s.Owns[len(s.Owns)-1].Skipped.Size > 0 }
	late := slices.ContainsFunc(sides[:], func(s Side) bool { return slices.ContainsFunc(s.Owns, followsUnlogged) })
	if !late && !slices.ContainsFunc(sides[:], skips) {
		return sameCuts(sides, (*Own).applied)
	}
	pairs := slices.AppendSeq(slices.Collect(sameCuts(sides, (*Own).applied)), sameCuts(sides, (*Own).Passed))
	if late {
		pairs = slices.AppendSeq(pairs, sameCuts(sides, (*Own).Stated))
	}
	slices.SortFunc(pairs, func(x, y [2]Own) int { return cmp.Or(cmp.Compare(x[0].N, y[0].N), cmp.Compare(x[1].N, y[1].N)) })
	return slices.Values(slices.Compact(pairs))
}

// sameCuts yields the own hashes that two sides gave at one cut, unless both are yet to be due. Where one gave more there, the other's last stands.
func sameCuts(sides [2]Side, cut func(*Own) Events) iter.Seq[[2]Own] {
	return func(yield func([2]Own) bool) {
		owns := [2][]Own{sides[0].Owns, sides[1].Owns}
		isDue := func(side int) bool { return len(owns[side]) > sides[side].Undue }
		for len(owns[0]) > 0 && len(owns[1]) > 0 && (isDue(0) || isDue(1)) {
			size := min(cut(&owns[0][0]).Size, cut(&owns[1][0]).Size)
			var at [2][]Own
			for side, all := range owns {
				n := 0
				for n < len(all) && cut(&all[n]).Size == size {
					n++
				}
				at[side], owns[side] = all[:n], all[n:]
			}
			if len(at[0]) == 0 || len(at[1]) == 0 || cut(&at[0][0]) != cut(&at[1][0]) {
				continue
			}
			for i := range max(len(at[0]), len(at[1])) {
				if !yield([2]Own{at[0][min(i, len(at[0])-1)], at[1][min(i, len(at[1])-1)]}) {
					return
				}
			}
		}
	}
}

func followsUnlogged(own Own) bool { return own.Unlogged.Size > 0 }

func distance(owns [2]Own) uint64 { return owns[0].Sum - owns[1].Sum }

// compareOwns compares the product's own hashes wherever both sides held the same events.
func (c *comparison) compareOwns() {
	if c.sight() == Gapped {
		return
	}
	p := c.pair
	for owns := range pairOwns(c.sides) {
		at, seen := [2]history.Place{owns[0].At, owns[1].At}, [2]uint64{owns[0].N, owns[1].N}
		equal, earlier := owns[0].Hash == owns[1].Hash, p.Mismatch
		p.Mismatch = nil
		switch open := p.on(ownKey); {
		case len(open) > 0:
			open[0].Seen, open[0].By = seen, at
			if equal {
				c.healed = append(c.healed, open[0])
				p.damage(open[0], nil)
			}
		case equal:
		case !p.agreed() && c.sight() == Attached: // only a stated cut says that they began with the same events
			if slices.ContainsFunc(owns[:], followsUnlogged) && owns[0].Stated() == owns[1].Stated() {
				p.Mismatch = &Mismatch{owns, owns}
			}
		case distance(owns) == p.Offset:
			c.openOwn(owns, owns)
		case earlier != nil && distance(earlier.First) == distance(owns):
			p.Mismatch = &Mismatch{earlier.First, owns}
		default:
			p.Mismatch = &Mismatch{owns, owns}
		}
		if equal && (at[0] != at[1] || !p.agreed()) { // a record that both share comes before they parted
			p.Agreed, p.AgreedN, p.Offset = at, seen, distance(owns)
			for side, traces := range p.Traces {
				p.Traces[side] = slices.DeleteFunc(traces, func(t Trace) bool { return t.N <= seen[side] })
			}
		}
	}
	if c.final && p.Mismatch != nil {
		c.settleMismatch(p.Mismatch)
	}
}

// settleMismatch opens a split for own hashes that differ to the end, unless the recorded states do too.
// That has to wait for the end, since a drift is found only once its stretch has closed.
func (c *comparison) settleMismatch(m *Mismatch) {
	apart := distance(m.Last) - c.pair.Offset
	for side, traces := range c.pair.Traces {
		for _, t := range traces {
			if t.N <= m.Last[side].N {
				apart += [2]uint64{t.Change, -t.Change}[side]
			}
		}
	}
	neverEqual := !c.pair.agreed() && c.sight() == Attached // so the running hashes have no known distance
	if (apart == 0 || neverEqual) && !c.differs() {
		c.openOwn(m.First, m.Last)
		return
	}
	startIsKnown := c.pair.agreed() || !c.blind()
	atBothEnds := m.Last[0].At == c.sides[0].At && m.Last[1].At == c.sides[1].At
	if startIsKnown && atBothEnds && !c.differs() {
		c.openOwn(m.Last, m.Last)
	}
}

func (c *comparison) openOwn(first, last [2]Own) {
	split := &Split{Kind: OwnDrift, Side: Neither, At: [2]history.Place{first[0].At, first[1].At}, Witnessed: true}
	if !c.pair.agreed() && c.sight() > Plain {
		split.Kind = Earlier
	}
	for side, agreed := range c.pair.Agreed {
		split.Since[side], split.Agreed[side] = c.since(agreed, split.At[side]), cmp.Or(agreed, c.sides[side].Root.At)
		split.Lacking[side] = first[0].Applied != first[1].Applied && first[side].Skipped.Size > 0
	}
	c.open(split, []string{ownKey}, Incident{Seen: [2]uint64{last[0].N, last[1].N}})
}

// trace notes a drift for settleMismatch. Those before a side's first own hash need only their sum.
func (c *comparison) trace(side int, d drift) {
	t, traces := Trace{N: d.step.N, Change: d.found - d.left}, &c.pair.Traces[side]
	switch {
	case c.whole() || t.N <= c.pair.AgreedN[side]:
	case !c.sides[side].Owned && len(*traces) > 0:
		(*traces)[0].Change += t.Change
	default:
		*traces = append(*traces, t)
	}
}

func (p *Pair) agreed() bool { return p.Agreed[0].Replica != "" }
