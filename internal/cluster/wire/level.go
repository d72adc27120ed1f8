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
// Programs of level 0 send none, and take it for any other heartbeat.
func (l *link) greeting() []byte {
	if l.level == 0 {
		return nil
	}
	return appendFrame(nil, frameHeartbeat, uint8(l.level), 0, nil)
}

// levelOf reads the other end's level from its first frame.
func levelOf(first header) cluster.Level {
	if first.kind != frameHeartbeat {
		return 0
	}
	return cluster.Level(first.code)
}

var errOldNode = errors.New("it runs an older release")

// checkLevel refuses a node that doesn't know the cluster's level, which then counts as down.
// Its own folder can't be relied on to stop it, since an empty one has no version.
func (l *link) checkLevel() error {
	if level := l.view.Map().Level; l.remote.Role&cluster.RoleNode != 0 && l.remoteLevel < level {
		return fmt.Errorf("%w, of level %d, and the cluster is at level %d", errOldNode, l.remoteLevel, level)
	}
	return nil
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
