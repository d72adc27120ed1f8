package store

import (
	"fmt"
	"testing"

	. "example.com/splitpoint/internal/expect"
)

func TestAFrequentReaderOfTheFeedCostsARareOneNothing(t *testing.T) {
	s, rooms := new(Store), make([]room, 1000)
	for i := range rooms {
		rooms[i].name = fmt.Sprint(i)
		s.feed.note(&rooms[i])
	}
	_, rare, _ := s.Changed(Cursor{})
	for round, frequent := 0, rare; round < 100; round++ {
		for i := range 100 {
			s.feed.note(&rooms[round+i])
		}
		var changed []string
		changed, frequent, _ = s.Changed(frequent)
		Equal(t, "rooms for the frequent reader", len(changed), 100)
	}
	changed, _, complete := s.Changed(rare)
	if !complete || len(changed) != 199 || len(s.feed.changes) > 2*len(rooms)+1 {
		t.Errorf("the rare reader gets %d rooms, of %d changes kept", len(changed), len(s.feed.changes))
	}
}
