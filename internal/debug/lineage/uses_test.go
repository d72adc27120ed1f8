package lineage_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/lab/script"
)

// The questions move on as a pass's do, and some look back. So they meet no index, one that is too short, and one that goes past them.
func TestSearchesFindTheLastUseWhileAnIndexGrows(t *testing.T) {
	const events, moveAt = 2400, 1000
	random, room := rand.New(rand.NewPCG(1, 1)), script.NewRoom("")
	anyKey := func() string { return fmt.Sprintf("%c", 'a'+int(min(3*random.ExpFloat64(), 25))) }
	places, keys := make([]history.Place, events), make([]string, events)
	for n := range events {
		if places[n] = (history.Place{Replica: "a", Pos: history.Pos(n + 1)}); n >= moveAt {
			places[n] = history.Place{Replica: "b", Pos: history.Pos(n - moveAt + 2)}
		}
		if n == moveAt {
			room.Play(fmt.Sprint("b: restore a:", moveAt))
		}
		keys[n] = anyKey()
		room.Play(fmt.Sprintf("%s: p:%d %s+1", places[n].Replica, n+1, keys[n]))
	}
	forest := room.ForestWithCache(t.Context(), 0)
	ask := func(key string, n int) {
		var want history.Place
		for i := range n + 1 {
			if keys[i] == key {
				want = places[i]
			}
		}
		if n >= moveAt && want.Replica != "b" { // the restore lists every key
			want = history.Place{Replica: "b", Pos: 1}
		}
		expect.Equal(t, fmt.Sprint("the last use of ", key, " through ", places[n]), expect.Must(forest.Left(key, places[n])).At, want)
	}
	for n := 0; n < events; n += 3 {
		ask(anyKey(), n)
		ask("z", n)
		ask(anyKey(), random.IntN(n+1))
	}
	before := room.Source().BytesRead()
	ask("y", moveAt-1)
	ask("y", events-3)
	expect.Equal(t, "the bytes read once all is indexed", room.Source().BytesRead()-before, int64(0))
}
