package store

import (
	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/recent"
)

// milestonePositions is how often a log reports that it is still growing.
const milestonePositions = 1024

// milestones lists the rooms in which a log has lately passed a round position.
// The feed says only that a room changed, which quiet rooms do all the time too.
type milestones struct{ recent.Names }

// note takes in a log's new positions.
func (m *milestones) note(room string, from, to history.Pos) {
	if (from-1)/milestonePositions != to/milestonePositions {
		m.Add(room)
	}
}

// Busy lists rooms that may be getting many records. Any room that does is among them.
func (s *Store) Busy() []string { return s.ingest.milestones.List() }
