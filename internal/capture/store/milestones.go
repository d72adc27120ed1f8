package store

import (
	"sync"
	"time"

	"example.com/splitpoint/history"
)

const (
	// milestonePositions is how often a log reports that it is still growing.
	milestonePositions = 1024
	milestoneMemory    = 3 * time.Second
)

// milestones lists the rooms in which a log has lately passed a round position.
// The feed says only that a room changed, which quiet rooms do all the time too.
type milestones struct {
	mu     sync.Mutex
	passed []milestone // oldest first
}

type milestone struct {
	room string
	at   time.Time
}

// note takes in a log's new positions.
func (m *milestones) note(room string, from, to history.Pos) {
	if (from-1)/milestonePositions == to/milestonePositions {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.forget()
	m.passed = append(m.passed, milestone{room, time.Now()})
}

func (m *milestones) forget() {
	for len(m.passed) > 0 && time.Since(m.passed[0].at) > milestoneMemory {
		m.passed = m.passed[1:]
	}
}

// Busy lists rooms that may be getting many records. Any room that does is among them.
func (s *Store) Busy() []string { return s.admission.milestones.rooms() }

func (m *milestones) rooms() (rooms []string) {
	seen := map[string]bool{}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.forget()
	for _, passed := range m.passed {
		if !seen[passed.room] {
			seen[passed.room], rooms = true, append(rooms, passed.room)
		}
	}
	return rooms
}
