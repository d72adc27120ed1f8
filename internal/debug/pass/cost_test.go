package pass_test

import (
	"fmt"
	"testing"

	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/pass"
	"example.com/splitpoint/internal/lab/script"
)

func TestThinningManyKeysReadsAPartitionAFewTimes(t *testing.T) {
	const events, keys = 8000, 26
	room := script.NewRoom("")
	for replica, origins := range map[string][]string{"a": {"p", "q"}, "b": {"q", "p"}} {
		for _, origin := range origins {
			for n := range events {
				if replica == "a" && origin == "q" && n >= events-keys { // b has yet to get these, so no key has a match
					room.Play(fmt.Sprintf("a: r:%d %c+1", n+1-(events-keys), 'a'+n%keys))
				}
				room.Play(fmt.Sprintf("%s: %s:%d %c+1", replica, origin, n+1, 'a'+n%keys))
			}
		}
	}
	read := func(cacheBytes int) int64 {
		s := newSession(room, script.Calculator, pass.Options{Pace: 256, Patience: 256, Growing: true})
		before := room.Source().BytesRead()
		s.forest = room.ForestWithCache(t.Context(), cacheBytes)
		expect.Check(s.Bind(s.forest))
		expect.Check(s.run())
		expect.Equal(t, "whether most steps are thinned out", s.Pending() < events, true)
		return room.Source().BytesRead() - before
	}
	if once, got := read(1<<30), read(1<<20); got > 4*once {
		t.Errorf("with a small cache it read the room %d times", got/once)
	}
}
