package verdict_test

import (
	"encoding/json"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/reducer"
)

// Each test has two pasts that leave the same records and need different answers.

func sameRecords(t *testing.T, x, y *play) {
	t.Helper()
	for i, a := range x.actors {
		Equal(t, "the records of "+a.name, string(Must(json.Marshal(a.records))), string(Must(json.Marshal(y.actors[i].records))))
	}
}

// In one past b counts x twice before its capture begins, and then ignores y. In the other it is healthy, and gets y again.
func TestAnErrorThatCancelsAnUncapturedOneLeavesTheRecordsOfARedelivery(t *testing.T) {
	past := func(healthy bool) *play {
		p, a, b := newPlay()
		run(1, "n+1", a, b)
		beginCapture(a)
		x, y := a.make("k+1"), a.make("k+1")
		if healthy {
			b.apply(x, y)
		} else {
			b.botch(x, "k+2")
		}
		beginCapture(b)
		b.botch(y, "k+0")
		run(4, "k+1", a, b)
		return p
	}
	sameRecords(t, past(false), past(true))
	p := past(true)
	p.wantDoubts(t, "earlier")
	checkAll(p.actors...)
	p.want(t, "agree")
}

// In one past the room is healthy. In the other no move ever lists a card in col0, and a's snapshot has it there all the same.
// No record names that key, so a reducer that answers only with the keys that it is given answers alike in both.
//
// Limit: A healthy room is refused as `earlier` while a late log is behind, if the reducer hides writes to keys that it wasn't
// given. What to do: ask once it has caught up.
func TestAHiddenWriteLeavesTheRecordsOfASpoiledSnapshot(t *testing.T) {
	healthy := moves([]int{2, 3, 0, 4}, "hash", [2][]int{{1, 2, 0}, {0, 3, 1, 2}}, [2]int{2, 0})
	spoiled, a, b := newPlay()
	spoiled.rule = func(event reducer.Event, state reducer.State) error {
		if words(event)[0] == "col0" {
			return moveCard(event, withoutKey{state, "col0"})
		}
		return moveCard(event, state)
	}
	move := func(origin, payload string) deed {
		return deed{id: history.ID{Origin: origin, Seq: 1}, payload: payload}
	}
	u := []deed{move("u0", "col2 1"), move("u1", "col3 2"), move("u2", "col0 3"), move("u3", "col4 4")}
	a.apply(u[1], u[2])
	a.state["col0"] = []byte(`"card"`)
	beginCapture(a)
	a.log("restore", "hash")
	a.apply(u[0])
	b.apply(u[0], u[3], u[1], u[2])
	sameRecords(t, healthy, spoiled)
	for _, p := range []*play{healthy, spoiled} {
		p.want(t, "earlier", verdict.Query{Reducer: hidesWrites{p.reducer()}})
	}
}

// withoutKey drops the writes to one key.
type withoutKey struct {
	reducer.State
	key string
}

func (s withoutKey) Set(key string, value []byte) {
	if key != s.key {
		s.State.Set(key, value)
	}
}
