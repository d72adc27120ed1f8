package node_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/capture/store"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/format/pack"
	"example.com/splitpoint/internal/format/pack/packtest"
	"example.com/splitpoint/internal/format/source"
)

// The records rest on each other and come slowly, as from a recorder that shortened them long ago.
func TestANodeSpellsOutOnlyWhatItsReaderCannot(t *testing.T) {
	withCluster(t, 1, func(r *rig) {
		r.retain(7 * 24 * time.Hour)
		r.save(r.recorder("recorder"), "r", 1, 1, "x")
		log, s := Must(r.reader.Head(r.soon(), "r")).Logs[0], r.hosts["n0"].node.Store()
		var basis pack.Basis
		for pos := history.Pos(2); pos <= 4; pos++ {
			record := history.Record{ID: history.ID{Origin: "a", Seq: uint64(pos)}, Payload: []byte("0"), Time: 1}
			record.Changes = []history.Change{{Key: "k", Before: fmt.Append(nil, pos-1), After: fmt.Append(nil, pos)}}
			run := pack.Run{Room: "r", Replica: "a", Epoch: log.Epoch, First: pos, Contents: [][]byte{record.AppendContent(nil)}}
			run.Link(new(history.Chainer), log.Chain)
			log.Chain = run.Chain
			Equal(t, "refusals", Must(s.Append(r.soon(), packtest.PackShort(new(pack.Shortener).Shorten(&run, &basis, packtest.Start, time.Hour)))), []store.Refusal(nil))
			Check(s.Flush(r.soon()))
			time.Sleep(pack.LongestBasis + 2*time.Minute)
		}
		Must(r.reader.Head(r.soon(), "r"))
		for i, wholeReads := range []uint64{0, 0, 1} {
			pos := history.Pos(i + 2)
			spans := Must(r.reader.Read(r.soon(), "r", []source.Range{{Replica: "a", From: pos, To: pos}}))
			last := spans[len(spans)-1]
			Equal(t, "the value before", string(last.Records[pos-last.First()].Changes[0].Before), fmt.Sprint(pos-1))
			Equal(t, "reads of whole records", r.work(protocol.Read.Method).Calls, wholeReads)
		}
	})
}

func TestAQuietLogsEndIsFetchedOnceForAVisit(t *testing.T) {
	withCluster(t, 1, func(r *rig) {
		r.retain(7 * 24 * time.Hour)
		rec := r.recorder("recorder")
		for pos := 1; pos <= 100; pos++ {
			r.save(rec, "r", pos, pos, "x")
			Check(r.hosts["n0"].node.Store().Flush(r.soon()))
		}
		visit := client.ForVisit(r.soon(), "r")
		for _, from := range []history.Pos{1, 100} {
			Must(r.reader.Read(visit, "r", []source.Range{{Replica: "a", From: from, To: 100}}))
		}
		Equal(t, "calls", r.work(protocol.ReadShort.Method).Calls, uint64(1))
	})
}
