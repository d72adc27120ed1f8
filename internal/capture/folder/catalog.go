package folder

import (
	"slices"
	"sort"
	"time"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/field"
	"example.com/splitpoint/internal/format/frame"
	"example.com/splitpoint/internal/format/source"
)

// A commit is a list of items, each a kind, a room, a replica, and then:
const (
	claimItem = 1 // a protocol.Claim, as text
	spanItem  = 2 // first, last, the block's offset and size, first checkpoint, last time, latest time, chain, restores
)

// catalog is what the commits so far say.
type catalog struct {
	rooms     map[string]map[string]*log
	blocksEnd int64
}

// log is one replica's records. The folder has one writer, which takes only
// what continues a log, so no record is ever superseded.
type log struct {
	claim    protocol.Claim // of the newest run, with the last Members that any gave
	spans    []span
	restores []history.Pos
	chain    history.ChainHash
	time     int64
	declared history.Pos // positions up to here exist, captured or not
	// The first so many spans have been read, and these of them are damaged.
	checked int
	damaged []span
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
	return field.Text(appendItem(b, claimItem, id.Room, id.Replica), protocol.Encode(claim))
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
	return b
}

// apply takes in a commit.
func (c *catalog) apply(commit []byte) error {
	in := field.NewReader(commit)
	pos := func() history.Pos { return history.Pos(in.Uint()) }
	for len(in.Rest()) > 0 {
		kind, l := in.Byte(), c.add(in.Bytes(), in.Bytes())
		switch kind {
		case claimItem:
			var claim protocol.Claim
			if protocol.Decode(in.Bytes(), &claim) != nil {
				return ErrDamaged
			}
			l.addClaim(claim)
		case spanItem:
			s := span{first: pos(), last: pos(), at: location{int64(in.Uint()), int(in.Uint())}, checkpoint: pos()}
			if s.first <= l.tip() || s.last < s.first || s.at.offset < 0 || uint(s.at.size) > 2*block.MaxContentBytes {
				return ErrDamaged
			}
			l.time = int64(in.Uint())
			s.latest, l.chain = l.time+int64(in.Uint()), in.Hash()
			for range in.Count() {
				l.restores = append(l.restores, pos())
			}
			l.spans, c.blocksEnd = append(l.spans, s), max(c.blocksEnd, s.at.offset+frame.HeadSize+int64(s.at.size))
		default:
			return ErrDamaged
		}
	}
	if !in.Done() {
		return ErrDamaged
	}
	return nil
}

func (c *catalog) add(room, replica []byte) *log {
	l := c.rooms[string(room)][string(replica)]
	if l == nil {
		if c.rooms[string(room)] == nil {
			c.rooms[string(room)] = map[string]*log{}
		}
		l = new(log)
		c.rooms[string(room)][string(replica)] = l
	}
	return l
}

func (l *log) addClaim(claim protocol.Claim) {
	members := l.claim.Members
	if claim.Epoch > l.claim.Epoch {
		l.claim = protocol.Claim{}
	}
	if l.claim = l.claim.Merge(claim); len(l.claim.Members) > 0 {
		members = l.claim.Members
	}
	l.claim.Members, l.declared = members, max(l.declared, claim.End)
}

// tip is the position of the last record.
func (l *log) tip() history.Pos {
	if len(l.spans) == 0 {
		return 0
	}
	return l.spans[len(l.spans)-1].last
}

func (l *log) end() history.Pos { return max(l.tip(), l.declared) }

// reaching returns the index of the first span that ends at pos or later.
func (l *log) reaching(pos history.Pos) int {
	return sort.Search(len(l.spans), func(i int) bool { return l.spans[i].last >= pos })
}

// missing lists what can't be read of a range.
func (l *log) missing(r source.Range) (missing []source.Missing) {
	note := func(from, to history.Pos, reason source.Reason) {
		from, to = max(from, r.From), min(to, r.To)
		if last := len(missing) - 1; last >= 0 && from <= to && missing[last].Reason == reason && missing[last].To+1 == from {
			missing[last].To = to
		} else if from <= to {
			missing = append(missing, source.Missing{Range: source.Range{Replica: r.Replica, From: from, To: to}, Reason: reason})
		}
	}
	next, damaged := r.From, l.damaged
	for _, s := range l.spans[l.reaching(r.From):] {
		if next > r.To {
			break
		}
		note(next, s.first-1, source.Gap)
		for ; len(damaged) > 0 && damaged[0].first <= s.first; damaged = damaged[1:] {
			note(damaged[0].first, damaged[0].last, source.Chain)
		}
		next = s.last + 1
	}
	note(next, l.end(), source.Gap)
	note(l.end()+1, r.To, source.Unflushed)
	return missing
}

// describe returns the log as a reader sees it, Silent unless it is closed.
func (l *log) describe(replica string) source.Log {
	described := source.Log{
		Replica: replica, End: l.end(), Chain: l.chain, Restores: slices.Clip(l.restores),
		Missing: l.missing(source.Range{Replica: replica, From: 1, To: l.end()}),
	}
	if len(l.spans) > 0 {
		described.Time = time.Unix(0, l.time)
	}
	if l.claim.Closed {
		described.Tail = source.Closed
	}
	return described
}
