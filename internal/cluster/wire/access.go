package wire

import (
	"fmt"

	"example.com/splitpoint/internal/base/trail"
	"example.com/splitpoint/internal/cluster"
)

// CheckRoom denies a room outside the credential's prefix, and logs that.
func (s *Session) CheckRoom(room string) error {
	if s.Prefix.Covers(room) {
		return nil
	}
	s.Note(trail.Denied, room)
	return fmt.Errorf("%w: this credential is only for rooms that start with %q", ErrDenied, s.Prefix)
}

// Note is trail.Trail.Note for the client.
func (s *Session) Note(action trail.Action, room string) {
	s.server.trail.Note(s.visitor, action, room)
}

// NoteChange is trail.Trail.Change for the client, unless that is a node, which only passes changes on or logs its own.
func (s *Session) NoteChange(action trail.Action, details ...any) {
	if s.Role&cluster.RoleNode == 0 {
		s.server.trail.Change(s.visitor, action, details...)
	}
}

func (l *link) visitor() trail.Visitor {
	// An admin has the sweeper's role too, but is a person.
	isService := l.remote.Role&(cluster.RoleSweeper|cluster.RoleNode) != 0 && l.remote.Role&cluster.RoleAdmin == 0
	return trail.Visitor{Name: l.remote.Name, ID: l.remote.ID, Addr: l.raw.RemoteAddr().String(), Sweeps: isService}
}
