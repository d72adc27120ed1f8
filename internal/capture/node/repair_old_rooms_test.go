package node_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/recorder"
)

func TestRepairComparesOnlyTheRunsOfAnOldRoomThatGrow(t *testing.T) {
	listed := func(ended int) (bytes uint64) {
		withCluster(t, 3, func(r *rig) {
			old := r.recorder("old")
			for i := range ended {
				Check(Must(old.Log("r", fmt.Sprint("pod", i))).Append(&recorder.Event{Pos: 1, ID: history.ID{Origin: "o", Seq: 1}, Payload: []byte("1")}))
			}
			Check(old.Close(r.soon()))
			rec, tap := r.tappedRecorder()
			sent := func() (bytes uint64) {
				for _, h := range r.hosts {
					for _, m := range h.server.Stats().Methods {
						if m.Name == protocol.Inventory.Name {
							bytes += m.BytesOut
						}
					}
				}
				return bytes
			}
			for pos := 1; pos <= 20; pos++ {
				if r.save(rec, "r", pos, pos, "x"); pos == 5 {
					bytes = sent()
				}
				time.Sleep(time.Second)
			}
			bytes = sent() - bytes
			tap.withhold("n2", func() { r.save(rec, "r", 21, 30, "x") })
			time.Sleep(3 * time.Second)
			Equal(t, "records on the node that missed some", r.holds("n2", "r"), ended+30)
		})
		return bytes
	}
	if few, many := listed(70), listed(700); many > few*6/5 {
		t.Errorf("peers send %d bytes beside 70 logs, and %d beside 700", few, many)
	}
}
