package wire

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/splitpoint/internal/cluster"
)

// Level returns the highest level that the client's program knows. It may be lower than the cluster's.
func (s *Session) Level() cluster.Level { return s.link.remoteLevel }

// greeting is the first frame of a connection: a heartbeat whose code is the sender's level.
func (l *link) greeting() []byte {
	return appendFrame(nil, frameHeartbeat, uint8(l.level), 0, nil)
}

// levelOf reads the other end's level from its first frame. Programs of level 0 send no greeting.
func levelOf(first header) cluster.Level {
	if first.kind != frameHeartbeat {
		return 0
	}
	return cluster.Level(first.code)
}

var (
	errOldNode = errors.New("it runs an older release")
	// errTooOld answers each call of a program below the map's OldestServed. To a recorder it is like any denial: it spools, and tries again.
	errTooOld = fmt.Errorf("%w: this program is of a release that the nodes no longer serve: upgrade it, and keep a recorder's spool", ErrDenied)
)

// checkLevel refuses a node that doesn't know the cluster's level, which then counts as down.
// Its own folder can't be relied on to stop it, since an empty one has no version.
func (l *link) checkLevel() error {
	if l.remote.Role&cluster.RoleNode == 0 {
		return nil
	}
	m := l.view.Map()
	level := max(m.Level, cluster.OldestLevel)
	if l.view.Config().Role&cluster.RoleNode != 0 { // a client has no part in bundles, and must be able to learn that they are off
		level = max(level, m.OldestServed())
	}
	if l.remoteLevel < level {
		return fmt.Errorf("%w, of level %d, and needs an upgrade to one of level %d or more", errOldNode, l.remoteLevel, level)
	}
	return nil
}

// checkAge refuses a call of a program that is too old.
func (s *Session) checkAge(r *route) error {
	if s.Level() >= s.link.view.Map().OldestServed() {
		return nil
	}
	if tell := s.server.OnTooOld; tell != nil && r != nil {
		tell(Caller{s.Identity, s.Host, time.Now()}, r.Method)
	}
	return errTooOld
}

// isRepeat reports whether a connection's end needn't be logged. An old node tries again ten times a second.
func (s *Server) isRepeat(cause error) bool {
	if !errors.Is(cause, errOldNode) {
		return false
	}
	minute := time.Now().Unix() / 60
	return s.oldNodeMinute.Swap(minute) == minute
}

// Outdated counts the open connections on which a program of a lower level than the server's has called m.
func (s *Server) Outdated(m Method) int { return int(s.routes[m.ID].outdated.Load()) }

// noteCall counts the session for Outdated, until it ends. Only the reader calls it.
func (s *Session) noteCall(r *route) {
	if s.Level() >= cluster.TopLevel || s.called[r.ID] {
		return
	}
	s.called[r.ID] = true
	r.outdated.Add(1)
	context.AfterFunc(s.Context(), func() { r.outdated.Add(-1) })
}
