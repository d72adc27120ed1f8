package node

import (
	"context"
	"slices"
	"time"

	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
)

// The roll is kept in memory, so a node that starts takes each peer's before it counts that peer as heard.
// The sessions that have long been unheard are also stored, for when all nodes stop at once. The others will call again.

const absentKey = "absent"

// storedRoll is the absent sessions, and the store's time when they were listed.
type storedRoll struct {
	At     int64
	Absent []protocol.Enrolled
}

// list returns the roll, or only those who are absent: long unheard, or known to have been so before.
func (v *vouches) list(absent bool, known []protocol.Enrolled) (roll []protocol.Enrolled) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.excuseSucceeded()
	now := v.now()
	for id, s := range v.sessions {
		if s.first > 0 && (!absent || (!s.excused && !s.connected() && (now-s.last > protocol.MaxLag || slices.ContainsFunc(known, func(e protocol.Enrolled) bool { return e.Session == id })))) {
			roll = append(roll, protocol.Enrolled{Session: id, Spool: s.spool, Idle: now - s.touched, Excused: s.excused})
		}
	}
	return roll
}

// enrol adds the sessions that have not called this node. Each is forgotten when it would have been where it was listed.
func (v *vouches) enrol(roll []protocol.Enrolled, age time.Duration) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, theirs := range roll {
		s := v.sessions[theirs.Session]
		if s == nil {
			s = v.session(theirs.Session)
			s.touched -= theirs.Idle + age
		}
		if s.first == 0 { // it came before any that calls in this life
			s.first, s.last, s.spool = 1, 1, theirs.Spool
		}
		s.excused = s.excused || (theirs.Excused && s.connection == nil)
	}
}

func (n *Node) listRoll(context.Context, *wire.Session, protocol.None) ([]protocol.Enrolled, error) {
	return n.vouches.list(false, nil), nil
}

func (n *Node) copyRoll(ctx context.Context, peer *wire.Peer) error {
	roll, err := ask(ctx, peer, protocol.ListRoll, protocol.None{})
	n.vouches.enrol(roll, 0)
	return err
}

// loadRoll takes in the stored sessions, and returns a function that stores them whenever they have changed.
func (n *Node) loadRoll() (keep func()) {
	stored, _ := loadMeta[storedRoll](n.store, absentKey) // without it there are still the peers
	n.vouches.enrol(stored.Absent, max(n.store.Now().Sub(time.Unix(0, stored.At)), 0))
	return func() {
		now := storedRoll{n.store.Now().UnixNano(), n.vouches.list(true, stored.Absent)}
		slices.SortFunc(now.Absent, func(a, b protocol.Enrolled) int { return slices.Compare(a.Session[:], b.Session[:]) })
		same := slices.EqualFunc(now.Absent, stored.Absent, func(a, b protocol.Enrolled) bool { return a.Session == b.Session })
		if !same && saveMeta(n.store, absentKey, now) == nil {
			stored = now
		}
	}
}
