package store

import (
	"slices"
	"sync"
	"time"
)

// withheld is the rooms whose drafts a listing has left out, since they will be shipped. The peer's cursor has
// passed them, and it may miss the shipped block too. So each enters the feed again when a draft of it is filed.
type withheld struct {
	mu    sync.Mutex              // taken after a room's
	rooms map[*room]time.Duration // the uptime at which its oldest draft was begun
}

// add takes a locked room, and returns the age of its oldest draft.
func (w *withheld) add(r *room, now time.Duration) time.Duration {
	begun := now
	for _, d := range r.drafts {
		if d.records > 0 {
			begun = min(begun, d.begun)
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.rooms[r] = begun
	return now - begun
}

// offer moves a locked room to the feed, if it is withheld.
func (w *withheld) offer(r *room, to *feed) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if _, is := w.rooms[r]; is {
		to.note(r)
		delete(w.rooms, r)
	}
}

// RoomLessLed is RoomIn, but shows only what is in blocks if one of the room's drafts will be shipped.
// It also returns the age of the oldest record that it has so left out.
func (s *Store) RoomLessLed(m *RoomMemory, name string) (_ Room, age time.Duration, _ error) {
	if r := s.rooms.resident(name, false); r != nil {
		if slices.ContainsFunc(r.drafts, (*draft).isLed) && !s.options.Erased(name) {
			defer r.mu.Unlock()
			return m.summarizePart(r.runs, func(r *run) *Holding { return &r.filed }), s.withheld.add(r, s.clock.uptime()), nil
		}
		r.mu.Unlock()
	}
	room, err := s.RoomIn(m, name)
	return room, 0, err
}

// Withheld lists the rooms of which RoomLessLed has left something out, and that have yet to enter
// the feed for that. It also returns the age of the oldest such record. Call it before Changed.
func (s *Store) Withheld() (rooms []string, age time.Duration) {
	s.withheld.mu.Lock()
	defer s.withheld.mu.Unlock()
	now := s.clock.uptime()
	for r, begun := range s.withheld.rooms {
		rooms, age = append(rooms, r.name), max(age, now-begun)
	}
	return rooms, age
}
