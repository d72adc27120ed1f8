package verdict_test

import (
	"testing"

	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/reducer"
)

// The replicas' build has a bonus as a constant, and the reducer reads it from a key that their records don't list.
func TestAReplayThatLackedAKeyConvictsOnlyOnceItHasThat(t *testing.T) {
	for without, want := range map[string]string{"k+1": "disputed a:1 [k]", "k+3": "misapplied a:1 on b [k]"} {
		p, a, b := newPlay()
		run(1, "bonus+2", a, b)
		run(5, "n+1", a, b)
		b.botch(a.make("k+3"), "k+1")
		reading := reducer.Func("play", func(event reducer.Event, state reducer.State) error {
			if words(event)[0] == "k+3" && state.Get("bonus") == nil {
				event.Payload = []byte(`"` + without + `"`)
			}
			return compute(event, state)
		})
		if got := gist(ask(t, p.capture(), verdict.Query{Reducer: reading})); got != want {
			t.Errorf("where it gives %s without the key: got %s, want %s", without, got, want)
		}
	}
}
