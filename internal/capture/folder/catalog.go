package folder

import (
	"cmp"
	"slices"
	"sort"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/field"
	"example.com/splitpoint/internal/format/frame"
)

// A commit is a list of items, each a kind, a room, a replica, and then:
const (
	claimItem = 1 // a stored protocol.Claim, as text
	// first, last, the block's offset and size, first checkpoint, last time, latest time, chain, restores.
	// Only version 1 wrote it, in which a span always continued its log and belonged to the newest run.
	oldSpanItem = 2
	spanItem    = 3 // the same, and then epoch, gap and the chain hash before it
)

// catalog is what the commits so far say.
type catalog struct {
	rooms     map[string]map[string]log
	blocksEnd int64
}

// log is one replica's runs, in order of epoch.
type log []run

// run is what the folder holds of a run. Its spans continue each other.
type run struct {
	protocol.Run
	spans   []span
	checked int // the first so many spans have been read, and any damage is noted
}

type span struct {
	first, last history.Pos
	checkpoint  history.Pos // its first, or zero
	latest      int64
	at          location
}

type location struct {
	offset int64
	size   int
}

func appendItem(b []byte, kind byte, room, replica string) []byte {
	return field.Text(field.Text(append(b, kind), room), replica)
}

func appendClaim(b []byte, id protocol.LogID, claim protocol.Claim) []byte {
	return field.Text(appendItem(b, claimItem, id.Room, id.Replica), protocol.EncodeClaim(claim))
}

func appendSpan(b []byte, room string, e *block.Extent, at location) []byte {
	var checkpoint history.Pos
	if len(e.Checkpoints) > 0 {
		checkpoint = e.Checkpoints[0]
	}
	b = field.Uints(appendItem(b, spanItem, room, e.Replica), uint64(e.First), uint64(e.Last), uint64(at.offset), uint64(at.size),
		uint64(checkpoint), uint64(e.LastTime), uint64(e.MaxTime-e.LastTime))
	b = field.Uints(append(b, e.Chain[:]...), uint64(len(e.Restores)))
	for _, pos := range e.Restores {
		b = field.Uints(b, uint64(pos))
	}
	return append(field.Uints(b, e.Epoch, e.Gap), e.Prev[:]...)
}

// apply takes in a commit.
func (c *catalog) apply(commit []byte) error {
	in := field.NewReader(commit)
	for len(in.Rest()) > 0 {
		kind, room, replica := in.Byte(), in.Bytes(), in.Bytes()
		l, ok := c.rooms[string(room)][string(replica)], false
		runs := len(l)
		switch kind {
		case claimItem:
			ok = l.addClaim(in.Bytes())
		case oldSpanItem, spanItem:
			ok = c.addSpan(&l, &in, kind, func() history.ChainHash { return history.ChainStart(string(room), string(replica)) })
		}
		if !ok {
			return ErrDamaged
		} else if len(l) == runs { // it has changed in place
			continue
		}
		if c.rooms[string(room)] == nil {
			c.rooms[string(room)] = map[string]log{}
		}
		c.rooms[string(room)][string(replica)] = l
	}
	if !in.Done() {
		return ErrDamaged
	}
	return nil
}

func (l *log) addClaim(stored []byte) bool {
	claim, err := protocol.DecodeClaim(stored)
	if err != nil {
		return false
	}
	if claim.Fencing && l.find(claim.Epoch) == nil { // version 1 left the base unsaid
		for _, r := range *l {
			if tip := r.tip(); tip.Pos > claim.Base.Pos {
				claim.Base = tip
			}
		}
	}
	r := l.add(claim.Epoch)
	r.Claim = r.Claim.Merge(claim)
	return true
}

func (c *catalog) addSpan(l *log, in *field.Reader, kind byte, start func() history.ChainHash) bool {
	pos := func() history.Pos { return history.Pos(in.Uint()) }
	s := span{first: pos(), last: pos(), at: location{int64(in.Uint()), int(in.Uint())}, checkpoint: pos()}
	e := protocol.Extent{From: s.first, To: s.last, Time: int64(in.Uint())}
	s.latest, e.Chain = e.Time+int64(in.Uint()), in.Hash()
	var restores []history.Pos
	for range in.Count() {
		restores = append(restores, pos())
	}
	var r *run
	if kind == spanItem {
		r, e.Gap, e.Prev = l.add(in.Uint()), in.Uint(), in.Hash()
	} else if len(*l) > 0 {
		r = &(*l)[len(*l)-1]
		e.Gap, e.Prev = uint64(s.first-r.tip().Pos-1), cmp.Or(r.tip().Chain, start())
	}
	if r == nil || s.first <= r.tip().Pos || s.last < s.first || s.last > history.MaxPos || s.at.offset < 0 || uint(s.at.size) > 2*block.MaxContentBytes {
		return false
	}
	if last := len(r.Extents) - 1; last >= 0 && e.Gap == 0 {
		r.Extents[last].To, r.Extents[last].Chain, r.Extents[last].Time = e.To, e.Chain, e.Time
	} else {
		r.Extents = append(r.Extents, e)
	}
	r.spans, r.Restores = append(r.spans, s), append(r.Restores, restores...)
	c.blocksEnd = max(c.blocksEnd, s.at.offset+frame.HeadSize+int64(s.at.size))
	return true
}

func (l log) search(epoch uint64) (int, bool) {
	return slices.BinarySearchFunc(l, epoch, func(r run, epoch uint64) int { return cmp.Compare(r.Claim.Epoch, epoch) })
}

// find returns the run of an epoch, or nil.
func (l log) find(epoch uint64) *run {
	if i, found := l.search(epoch); found {
		return &l[i]
	}
	return nil
}

// add is find, and adds the run if need be.
func (l *log) add(epoch uint64) *run {
	i, found := l.search(epoch)
	if !found {
		*l = slices.Insert(*l, i, run{Run: protocol.Run{Claim: protocol.Claim{Epoch: epoch}}})
	}
	return &(*l)[i]
}

// tip is the run's last record, or else its base.
func (r *run) tip() protocol.Base {
	if len(r.Extents) == 0 {
		return r.Claim.Base
	}
	last := r.Extents[len(r.Extents)-1]
	return protocol.Base{Pos: last.To, Chain: last.Chain, Epoch: r.Claim.Epoch}
}

// within returns the spans that reach into a range.
func (r *run) within(from, to history.Pos) []span {
	spans := r.spans[sort.Search(len(r.spans), func(i int) bool { return r.spans[i].last >= from }):]
	return spans[:sort.Search(len(spans), func(i int) bool { return spans[i].first > to })]
}
