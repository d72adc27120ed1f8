package pump

import (
	"time"

	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/format/field"
)

// label is what a queue's label says of its run:
//
//	room | replica | count, members | prior | count, relistings: number, age, digest
//
// It ends early where the rest is empty. Older recorders ignore the relistings.
type label struct {
	id         protocol.LogID
	members    []string
	prior      uint64 // the tag of the log's run before, until that is sent
	relistings []protocol.Relisting
}

// label needs l.mu.
func (l *Log) label() []byte { return label{l.id, l.members, l.prior, l.relistings}.encode() }

func (l label) encode() []byte {
	b := field.Uints(field.Text(field.Text(nil, l.id.Room), l.id.Replica), uint64(len(l.members)))
	for _, member := range l.members {
		b = field.Text(b, member)
	}
	if len(l.relistings) > 0 {
		b = field.Uints(b, l.prior, uint64(len(l.relistings)))
	} else if l.prior != 0 {
		b = field.Uints(b, l.prior)
	}
	for _, r := range l.relistings {
		b = field.Uints(b, r.Number, uint64(r.Age), uint64(r.Dropped))
	}
	return b
}

func readLabel(b []byte) (l label) {
	in := field.NewReader(b)
	l.id.Room, l.id.Replica = in.Text(), in.Text()
	for range in.Count() {
		l.members = append(l.members, in.Text())
	}
	if !in.Done() {
		l.prior = in.Uint()
	}
	if in.Done() {
		return l
	}
	for range in.Count() {
		l.relistings = append(l.relistings, protocol.Relisting{Number: in.Uint(), Age: time.Duration(in.Uint()), Dropped: protocol.NameDigest(in.Uint())})
	}
	return l
}
