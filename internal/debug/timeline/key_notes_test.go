package timeline

import (
	"fmt"
	"testing"

	"github.com/zeebo/xxh3"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/expect"
)

func TestASearchPassesOverOnlyWhatIsNotedToLackItsKeys(t *testing.T) {
	l := &Log{Room: new(Room)}
	note := func(from, to history.Pos, key string) {
		keys := NewKeyFilter(100)
		keys.Add(xxh3.HashString(key))
		l.NoteKeys(history.Interval{From: from, To: to}, keys)
	}
	note(31, 40, "z")
	note(11, 20, "x")
	note(21, 30, "y")
	note(15, 25, "w") // it overlaps
	note(51, 60, "z")
	note(85, 90, "u")
	note(81, 99, "v") // it lies on both sides of that
	for _, c := range []struct {
		key      string
		from, to history.Pos
		want     history.Interval
	}{
		{"x", 1, 40, history.Interval{From: 11, To: 20}},
		{"y", 23, 27, history.Interval{From: 23, To: 27}},
		{"w", 1, 40, history.Interval{From: 1, To: 10}},
		{"w", 11, 40, history.Interval{}},
		{"x", 1, 60, history.Interval{From: 41, To: 50}},
		{"x", 1, 70, history.Interval{From: 61, To: 70}},
		{"x", 25, 35, history.Interval{}},
		{"x", 81, 99, history.Interval{}},
		{"v", 1, 99, history.Interval{From: 91, To: 99}},
		{"v", 1, 90, history.Interval{From: 81, To: 84}},
	} {
		expect.Equal(t, fmt.Sprint(c), l.lastBearingOn([]string{c.key}, c.from, c.to), c.want)
	}
}

func TestAKeyFilterHasItsKeysAndFewOthers(t *testing.T) {
	const keys = 20_000
	filter, others := NewKeyFilter(keys), 0
	for n := range keys {
		filter.Add(xxh3.HashString(fmt.Sprint("k", n)))
	}
	for n := range keys {
		if !filter.mayHave(xxh3.HashString(fmt.Sprint("k", n))) {
			t.Fatalf("it lacks k%d", n)
		} else if filter.mayHave(xxh3.HashString(fmt.Sprint("other", n))) {
			others++
		}
	}
	if others > keys/100 {
		t.Errorf("it takes %d of %d others for its own", others, keys)
	}
}
