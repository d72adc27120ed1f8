package node_test

import (
	"errors"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/source"
)

// Each node expires records by when it got them. So a read may say "expired" of what the next head has.
func TestTheEdgeOfRetentionGoesBackWhenANodeReturns(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.record("r", 1, 10, "x")
		r.awaitWhole()
		r.stopUnnoticed("n2", retention*14/10)
		all := []source.Range{{Replica: "a", From: 1, To: 10}}
		_, err := r.reader.Read(r.soon(), "r", all)
		lacked, isMissing := errors.AsType[*source.MissingError](err)
		Equal(t, "the read says expired", isMissing && lacked.Missing[0].Reason == source.Expired, true)

		r.start("n2")
		r.awaitReady("n2")
		time.Sleep(10 * time.Second) // until the reader calls it again
		Equal(t, "the next head's edge", Must(r.reader.Head(r.soon(), "r")).Logs[0].Expired, history.Pos(0))
		read := 0
		for _, span := range Must(r.reader.Read(r.soon(), "r", all)) {
			read += len(span.Records)
		}
		Equal(t, "records read", read, 10)
	})
}
