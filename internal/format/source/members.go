package source

import (
	"slices"
	"time"

	"example.com/splitpoint/history"
)

// Drop is where a log's list of members was replaced by one without some replica.
type Drop struct {
	After history.Pos `json:"after"`       // the log's last record before that
	At    time.Time   `json:"at,omitzero"` // by the nodes' clocks; zero if it was by opening a new run
}

// ListedSince reports whether a log is known to have listed a replica when it was given some record, or later.
func (l *Log) ListedSince(pos history.Pos, replica string) bool {
	return slices.Contains(l.Members, replica) || pos <= l.Dropped[replica].After
}

// Omits reports whether a log has outlasted another, and lists neither that one's replica nor a member.
func (l *Log) Omits(other *Log, member string) bool {
	return l.Outlasts(other) && len(l.Members) > 0 && !slices.Contains(l.Members, other.Replica) && !slices.Contains(l.Members, member)
}

// Outlasts reports whether a log runs, or was given a record after another's last.
func (l *Log) Outlasts(other *Log) bool { return l.Running || l.Given.After(other.Given) }

// HasDropped is Omits, unless the list may be from before those two joined. So it must have been
// given after the other log's last record, or have dropped that one's replica since it last opened.
func (l *Log) HasDropped(other *Log, member string) bool {
	return l.Omits(other, member) && (l.Listed.After(other.Given) || l.Dropped[other.Replica].At.After(other.Opened))
}
