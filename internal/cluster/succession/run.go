package succession

import (
	"cmp"
	"slices"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster/protocol"
)

// Run is one run, as all the nodes together hold it.
type Run struct {
	protocol.Claim
	Copies []Copy
	Held   Set             // readable on some node
	Last   protocol.Extent // the one that reaches furthest; zero if there are no records

	gaps     Set
	damaged  Set
	restores []history.Pos
	links    []link
}

// Copy is the part of a run that one node can serve.
type Copy struct {
	Node    string
	Held    Set
	Expired history.Pos

	damaged   Set
	base, end history.Pos // by the node's claim
}

// link is someone's word on the chain hash after a position.
type link struct {
	pos   history.Pos
	chain history.ChainHash
}

func (r *Run) add(node string, held *protocol.Run) {
	r.Claim = r.Merge(held.Claim)
	readable := Readable(held)
	r.Copies = append(r.Copies, Copy{Node: node, Held: readable, Expired: held.Expired, damaged: held.Damaged, base: held.Claim.Base.Pos, end: held.Claim.End})
	r.Held = r.Held.Union(readable)
	r.damaged = r.damaged.Union(held.Damaged)
	r.restores = append(r.restores, held.Restores...)
	for _, e := range held.Extents {
		before := e.From - 1 - history.Pos(e.Gap)
		r.gaps = append(r.gaps, Between(before+1, e.From-1)...)
		r.links = append(r.links, link{before, e.Prev}, link{e.To, e.Chain})
		if e.To > r.Last.To {
			r.Last = e
		}
	}
	r.gaps = SetOf(r.gaps)
}

// begun reports whether the run's writer has done more than claim it.
func (r *Run) begun() bool { return r.Last.To > 0 || r.Base.Pos > 0 || r.End > 0 || r.Closed }

// firstBreak returns the first position at which the run's copies are not known
// to be one chain, given that they contradict each other; or zero.
func (r *Run) firstBreak() history.Pos {
	slices.SortFunc(r.links, func(a, b link) int { return cmp.Compare(a.pos, b.pos) })
	for i := 1; i < len(r.links); i++ {
		if a, b := r.links[i-1], r.links[i]; a.pos == b.pos && a.chain != b.chain {
			return r.Base.Pos + 1
		}
	}
	return 0
}

// holes returns the positions in a range that were captured, but that no node can serve.
func (r *Run) holes(from, to history.Pos) Set {
	return Between(from, to).Without(r.Held).Without(r.gaps)
}

// expired keeps as much as the nodes still can serve, since they expire records
// at different moments, and by clocks that may be wrong.
func (r *Run) expired() history.Pos {
	var latest history.Pos
	for _, c := range r.Copies {
		latest = max(latest, c.Expired)
	}
	earliest := latest
	for _, c := range r.Copies {
		if c.Expired < earliest && len(r.holes(max(c.Expired, r.Base.Pos)+1, latest)) == 0 {
			earliest = c.Expired
		}
	}
	return earliest
}

// Scarce returns those of the given positions that fewer than so many nodes hold.
func (r *Run) Scarce(of Set, copies int) Set {
	return r.scarce(of, copies, func(c Copy) Set { return c.Held })
}

func (r *Run) scarce(of Set, copies int, held func(Copy) Set) Set {
	atLeast := make([]Set, copies+1) // by number of copies
	atLeast[0] = of
	for _, c := range r.Copies {
		for n := copies; n > 0; n-- {
			atLeast[n] = atLeast[n].Union(atLeast[n-1].Intersect(held(c)))
		}
	}
	return of.Without(atLeast[copies])
}
