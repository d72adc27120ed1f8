package store

import (
	"fmt"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
)

func TestAFrequentReaderOfTheFeedCostsARareOneNothing(t *testing.T) {
	s, rooms := new(Store), make([]room, 1000)
	for i := range rooms {
		rooms[i].name = fmt.Sprint(i)
		s.feed.join(&rooms[i])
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
	for i := range 50 { // these leave memory, and half come back and change again
		s.feed.leave(&rooms[i])
		if again := (&room{name: rooms[i].name}); i%2 == 0 {
			s.feed.join(again)
			s.feed.note(again)
		}
	}
	s.feed.leave(&rooms[999])
	changed, rare, complete := s.Changed(rare)
	Equal(t, "rooms for the rare reader", []any{len(changed), complete}, []any{199, true})
	changed, _, _ = s.Changed(rare)
	Equal(t, "rooms once all is read", len(changed), 0)
}
