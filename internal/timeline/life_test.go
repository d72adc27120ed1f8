package timeline

import (
	"testing"

	"example.com/splitpoint/history"
	"example.com/splitpoint/internal/expect"
	"example.com/splitpoint/internal/source/memory"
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
