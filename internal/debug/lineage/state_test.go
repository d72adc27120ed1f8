package lineage_test

import (
	"fmt"
	"testing"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/lab/script"
)

func TestAStateGoesOnOnlyFromOneOfItsOwnLineage(t *testing.T) {
	room := script.NewRoom("")
	play := func(replica, origin string, from, to int) {
		for n := from; n <= to; n++ {
			room.Play(fmt.Sprintf("%s: %s:%d %c+1", replica, origin, n, 'a'+n%20))
		}
	}
	play("a", "p", 1, 12000)
	room.Play("b: restore a:6000")
	play("b", "q", 1, 5000)
	forest := room.ForestWithCache(t.Context(), 0)
	read := func(replica string, pos history.Pos) int64 {
		at := history.Place{Replica: replica, Pos: pos}
		want := forest.Beginning(at)
		expect.Check(want.Advance(forest, at))
		before := room.Source().BytesRead()
		got := expect.Must(forest.StateAt(at))
		expect.Equal(t, fmt.Sprint("the state at ", at), got.Values, want.Values)
		clear(got.Values) // which is its caller's to change
		return room.Source().BytesRead() - before
	}
	read("a", 5000)
	whole := read("a", 11000)
	read("b", 5001)
	read("b", 10)
	read("a", 4000)
	if again := read("a", 11500); again > whole/2 {
		t.Errorf("500 records past a known state took %d bytes, and 6,000 took %d", again, whole)
	}
}
