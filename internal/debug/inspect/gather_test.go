package inspect

import (
	"fmt"
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/replay"
	"example.com/splitpoint/internal/lab/memory"
	"example.com/splitpoint/reducer"
)

// A key appears on b. The first event reads it, and no later one does, so b's running hash lacks it.
func TestAStateHasTheKeyThatAnEventOnlyFound(t *testing.T) {
	apply := func(event reducer.Event, state reducer.State) error {
		if event.ID.Seq == 1 {
			state.Get("lock")
		}
		state.Set("n", fmt.Append(nil, event.ID.Seq))
		return nil
	}
	f := &fixture{t: t, src: &memory.Source{}}
	for replica, state := range map[string]reducer.Map{"a": {}, "b": {"lock": []byte("1")}} {
		for n := range uint64(2 * firstStride) {
			event := reducer.Event{ID: history.ID{Origin: "u", Seq: n + 1}, Payload: []byte("0")}
			Check(f.src.Append("room", replica, history.Record{ID: event.ID, Payload: event.Payload, Changes: Must(reducer.Track(state, event, apply))}))
		}
	}
	points := Must(Match(f.logs(), replay.New(reducer.Func("test", apply))))
	Equal(t, "b's state", fmt.Sprintf("%s", Must(State(points[1], StateQuery{}))), "[{lock 1} {n 512}]")
	Equal(t, "the differences", fmt.Sprintf("%s", Must(Diff(points[0], points[1], StateQuery{}))), "[{lock [ 1] [ 1]}]")
}
