package verdict_test

import (
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/reducer"
)

func TestAGarbledPayloadIsNamedThoughItsRejecterResyncs(t *testing.T) {
	OpenBug(t, "resync-after-a-bad-payload-refuses-the-room")
	p, a, b := newPlay()
	openEmpty(a, b)
	run(1, "n+1", a, b)
	garbled := a.make("n+1")
	garbled.payload = "nothing"
	b.apply(garbled)
	b.restores(a, "", "state", true)
	run(2, "n+1", a, b)
	strict := reducer.Func("play", func(event reducer.Event, state reducer.State) error {
		if words(event)[0] != garbled.payload {
			return compute(event, state)
		} else if event.Threw != nil {
			*event.Threw = true
		}
		return reducer.ErrRejected
	})
	r := ask(t, p.capture(), verdict.Query{Reducer: strict})
	if r.Outcome != report.Split || r.Culprit.Kind != report.Content {
		t.Errorf("got %s, want a split of content", gist(r))
	}
}
