package succession

import (
	"cmp"
	"slices"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster/protocol"
)

// Run is one run, as all the nodes together hold it. Its positions are its own.
type Run struct {
	protocol.Claim
	Copies []Copy
	Held   Set             // readable on some node
	Last   protocol.Extent // the one that reaches furthest; zero if there are no records
	Tail   protocol.Tail   // if a node has told it, which spares Begin its reads

	gaps       Set
	damaged    Set
	restores   []history.Pos
	links      []link
	askedTwice bool // it has left a claim under a lower epoch
	pinned     bool // it is the log's oldest, as in protocol.Spent
	dormant    bool // it lies before that one, and has nothing past it, but may yet bring more
	yielded    Set  // its expired positions that another run is proved to have too
	layout
}

// layout is a run's place in its log.
type layout struct {
	limit    history.Pos // its records past this are superseded
	built    history.Pos // a later run has gone on from this record
	shift    history.Pos // the log's positions less its own, modulo 2^64
	gapAfter history.Pos // the log's position that stands for its unknown end, if it is Followed
	supplies Set         // in the log's positions
	revived  bool        // it is the first release's, and a spool has brought records past its limit
	pushed   bool        // it is that release's too, and follows one whose positions were automatic
	rivalled bool        // its host wrote on after the next run's had begun
}

// Copy is the part of a run that one node can serve.
type Copy struct {
	Node    string
	Held    Set
	Expired history.Pos

	damaged Set
}

// link is someone's word on the chain hash after a position.
type link struct {
	pos   history.Pos
	chain history.ChainHash
}

func (r *Run) add(node string, held *protocol.Run) {
	r.Claim = r.Merge(held.Claim)
	readable := Readable(held)
	r.Copies = append(r.Copies, Copy{Node: node, Held: readable, Expired: held.Expired, damaged: held.Damaged})
	r.Held = r.Held.Union(readable)
	r.damaged = r.damaged.Union(held.Damaged)
	r.restores = append(r.restores, held.Restores...)
	for _, e := range held.Extents {
		before := e.From - 1 - history.Pos(e.Gap)
		r.gaps = append(r.gaps, Between(before+1, e.From-1)...)
		for _, k := range []link{{before, e.Prev}, {e.To, e.Chain}} {
			if k.chain != (history.ChainHash{}) { // zero is unknown, and contradicts nothing
				r.links = append(r.links, k)
			}
		}
		if e.To > r.Last.To {
			r.Last = e
		}
	}
	for _, j := range held.Claim.Jumps {
		if gap := Between(j.From, min(j.To, history.MaxPos)); len(gap) > 0 {
			r.gaps, r.links = append(r.gaps, gap...), append(r.links, link{j.From - 1, j.Prev})
		}
	}
	r.gaps = SetOf(r.gaps)
	// A recorder may die between declaring After and spooling it. The next may then get a lower one, which the records follow.
	if r.counts() && len(r.Held) > 0 && r.Held[0].From > r.Base.Pos {
		r.After = min(r.After, r.Held[0].From-1)
	}
}

// linkAt returns the chain hash after one of its positions, if that is known with no reading.
func (r *Run) linkAt(pos history.Pos) (chain history.ChainHash, known bool) {
	if i := slices.IndexFunc(r.links, func(k link) bool { return k.pos == pos }); i >= 0 {
		return r.links[i].chain, true
	}
	return chain, false
}

// begun reports whether the run's writer has done more than claim it.
func (r *Run) begun() bool {
	return max(r.Last.To, r.Base.Pos, r.After, r.End) > 0 || r.Closed || r.Drained
}

// Ended reports whether the run is known to bring no more. One that no node knows of won't.
func (r *Run) Ended() bool {
	return r.Closed || r.SealCovers(r.Last.To) || len(r.Copies) == 0
}

// EndsAtSeal reports whether only a seal has ended the run.
func (r *Run) EndsAtSeal() bool { return r.Sealed && !r.Closed && r.Ended() }

// counts reports whether the run's positions are automatic. One with no Tag is from before runs could move.
func (r *Run) counts() bool { return (r.Tag != 0 && !r.Numbered) || r.pushed }

// clockSlack is well above the error of a clock that the nodes have corrected.
const clockSlack = time.Second

// outlasts reports whether a run was given records after the next one was opened, though that
// begins with no restore, and so claims to go on from this one's last state.
func (r *Run) outlasts(next *Run) bool {
	first := next.start() + 1
	if !r.counts() || !next.counts() || r.Began == 0 || !next.Held.Has(first) || slices.Contains(next.restores, first) {
		return false
	}
	began := protocol.EpochPlus(cmp.Or(next.Began, next.Epoch), clockSlack)
	// It lies right behind a run whose time it found to be in the future, and then their clocks prove nothing.
	pushed := began < r.Epoch && next.Epoch < protocol.EpochPlus(r.Epoch, time.Millisecond)
	return !pushed && protocol.EpochPlus(r.Began, r.Lasted) > began
}

// ceasedBefore reports whether a run's last record bears a time between its opening and, by some margin, another's.
func (r *Run) ceasedBefore(next *Run) bool {
	last, began := time.Unix(0, r.Last.Time), protocol.TimeOf(cmp.Or(r.Began, r.Epoch))
	due := protocol.TimeOf(cmp.Or(next.Began, next.Epoch)).Add(-clockSlack)
	return last.After(began.Add(-clockSlack)) && last.Before(due) && began.Add(r.Lasted).Before(due)
}

// start is the position after which the run's records may lie.
func (r *Run) start() history.Pos {
	return max(r.origin(), r.Base.Pos)
}

// origin is the position from which the run counts, or zero.
func (r *Run) origin() history.Pos {
	switch {
	case r.pushed:
		return r.Base.Pos
	case r.counts():
		return r.After
	}
	return 0
}

// reach is the last position that the run is known to have, or zero.
func (r *Run) reach() history.Pos {
	if r.dormant {
		return 0
	}
	if reach := max(min(max(r.Last.To, r.built), r.limit), r.End); !r.counts() || reach > r.start() {
		return reach
	}
	return 0
}

// held is Held in the log's positions.
func (r *Run) held() Set { return r.Held.Intersect(Between(r.start()+1, history.MaxPos)).Plus(r.shift) }

// contradictsItself reports whether the run's copies, and the runs that go on from it, are not one chain.
func (r *Run) contradictsItself() bool {
	slices.SortFunc(r.links, func(a, b link) int { return cmp.Compare(a.pos, b.pos) })
	for i := 1; i < len(r.links); i++ {
		if a, b := r.links[i-1], r.links[i]; a.pos == b.pos && a.chain != b.chain {
			return r.limit > 0
		}
	}
	return false
}

// holes returns the positions in a range that were captured, but that no node can serve.
func (r *Run) holes(from, to history.Pos) Set {
	return Between(from, to).Without(r.Held).Without(r.gaps)
}

// Expired is the run's last position past retention. It keeps as much as the nodes still can serve, since they expire records
// at different moments, and by clocks that may be wrong.
func (r *Run) Expired() history.Pos {
	latest := r.ExpiredAnywhere()
	switch {
	case r.pinned && latest == 0 && r.start() > 0: // the runs before it may be forgotten
		return r.Last.To
	case r.pinned:
		return latest
	}
	earliest := latest
	for _, c := range r.Copies {
		if c.Expired < earliest && len(r.holes(max(c.Expired, r.Base.Pos)+1, latest)) == 0 {
			earliest = c.Expired
		}
	}
	return earliest
}

// ExpiredAnywhere is the last position that some node has expired.
func (r *Run) ExpiredAnywhere() (latest history.Pos) {
	for _, c := range r.Copies {
		latest = max(latest, c.Expired)
	}
	return latest
}

// retains reports whether any of its records can be read, and are not past their own retention.
func (r *Run) retains() bool { return len(r.Held) > 0 && r.Held[len(r.Held)-1].To > r.Expired() }

// scarce returns those of the given positions that fewer than so many nodes hold.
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
