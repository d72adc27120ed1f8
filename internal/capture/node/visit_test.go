package node_test

import (
	"testing"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/format/source"
)

func TestAVisitsSmallReadsOfOneBlockTakeOneCall(t *testing.T) {
	withCluster(t, 1, func(r *rig) {
		r.record("r", 1, 10, "x")
		Check(r.hosts["n0"].node.Store().Flush(r.soon()))
		visit, before := client.ForVisit(r.soon(), "r"), r.work(protocol.ReadShort.Method).Calls
		Check(wait.Each([]history.Pos{1, 3, 5, 7, 9}, func(pos history.Pos) error {
			spans, err := r.reader.Read(visit, "r", []source.Range{{Replica: "a", From: pos, To: pos}})
			if err == nil && (len(spans) != 1 || spans[0].First() > pos || spans[0].Last() < pos) {
				t.Errorf("position %d came as %d spans, or not at all", pos, len(spans))
			}
			return err
		}))
		Equal(t, "calls", r.work(protocol.ReadShort.Method).Calls-before, uint64(1))
		Equal(t, "records", client.RecordsFetched(visit, "r"), 10)
	})
}
