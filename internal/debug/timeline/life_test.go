package timeline

import (
	"context"
	"sync/atomic"
	"testing"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/lab/memory"
)

func TestLocateIsNotMisledByARunThatIsDeliveredAgain(t *testing.T) {
	const run = 3000
	src := &memory.Source{}
	for pos := range uint64(2 * run) {
		expect.Check(src.Append("r", "a", history.Record{ID: history.ID{Origin: "a", Seq: pos%run + 1}, Payload: []byte("1")}))
	}
	room, err := Open(t.Context(), src, "r")
	expect.Check(err)
	for _, hint := range []history.Pos{1, 2000, run + 2000, 2 * run} {
		pos, found, err := room.Logs[0].Lives(2 * run)[0].Locate(history.ID{Origin: "a", Seq: 2000}, hint, false)
		if pos != 2000 || !found || err != nil {
			t.Errorf("from %d: the event is at %d (%v, %v), not 2000", hint, pos, found, err)
		}
	}
}

type countingCheckpoints struct {
	*memory.Source
	asked atomic.Int64
}

func (s *countingCheckpoints) Checkpoint(ctx context.Context, room, replica string, pos history.Pos) (history.Checkpoint, error) {
	s.asked.Add(1)
	return s.Source.Checkpoint(ctx, room, replica, pos)
}

func TestACutIsFoundFromAFarHintInFewProbes(t *testing.T) {
	const end = 200_000
	src := &countingCheckpoints{Source: &memory.Source{}}
	for seq := uint64(1); seq <= end; seq++ {
		expect.Check(src.Append("r", "a", history.Record{ID: history.ID{Origin: "a", Seq: seq}, Payload: []byte("1")}))
	}
	life := expect.Must(Open(t.Context(), src, "r")).Logs[0].Lives(end)[0]
	cut := expect.Must(life.Log.ProgressAt(end / 2)).Cut
	outside, _, err := life.FirstOutside(cut, end)
	expect.Check(err)
	inside, _, err := life.LastInside(cut, end/20)
	if outside != end/2+1 || inside != end/2 || err != nil || src.asked.Load() > 8 {
		t.Errorf("the cut ends at %d, and is left at %d, after %d probes: %v", inside, outside, src.asked.Load(), err)
	}
}
