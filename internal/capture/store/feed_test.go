package store

import (
	"fmt"
	"strings"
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

func TestTheFeedOfManyLongNamesStaysSmall(t *testing.T) {
	s, name := new(Store), strings.Repeat("r", 4000)
	_, absent, _ := s.Changed(Cursor{})
	for i, frequent := 0, absent; i < 70_000; i++ { // more than a message holds
		r := &room{name: fmt.Sprint(name, i)}
		s.feed.join(r)
		s.feed.note(r)
		if s.feed.leave(r); i%1000 == 999 {
			changed, next, complete := s.Changed(frequent)
			Equal(t, "for a reader that keeps up", []any{len(changed), complete}, []any{1000, true})
			frequent = next
		}
		if i == 20_000-1 {
			changed, _, complete := s.Changed(absent)
			Equal(t, "for one that is 80 MB behind", []any{len(changed), complete}, []any{0, false})
		}
	}
	Equal(t, "it remembers under 140 MB", len(s.feed.departed)*len(name) < 140e6, true)
}
