package uplink

import (
	"crypto/rand"
	"maps"

	"example.com/splitpoint/internal/cluster/protocol"
)

// session is what the recorder vouches under. A vouch says that all is saved, and names no positions.
// That is no longer known once as many nodes have lost their disks as save a record, so a new session
// begins then. Only the runs that are declared again under it, with their ends, read as live.
type session struct {
	id           protocol.Session
	began, known protocol.Incarnations // nil until a node has answered
}

func newSessionID() (id protocol.Session) {
	rand.Read(id[:])
	return id
}

// Session returns the present one.
func (l *Link) Session() protocol.Session {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.session.id
}

// noteIncarnations reports whether they have ended the session.
func (l *Link) noteIncarnations(named protocol.Incarnations) (ended bool) {
	enough := l.to.Map().SaveCount()
	l.mu.Lock()
	defer l.mu.Unlock()
	s, lost := &l.session, 0
	if s.known == nil {
		s.known = protocol.Incarnations{}
	}
	for node, incarnation := range named {
		s.known[node] = max(s.known[node], incarnation)
	}
	for node := range s.known {
		if s.began != nil && s.known.Outdate(node, s.began) {
			lost++
		}
	}
	if ended = lost >= enough; ended {
		s.id = newSessionID()
	}
	if ended || s.began == nil {
		s.began = maps.Clone(s.known)
	}
	return ended
}
