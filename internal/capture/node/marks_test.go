package node_test

import (
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/source"
)

func TestANodeGetsTheMarksOfWhenItWasDown(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.record("r", 1, 10, "x")
		time.Sleep(2 * time.Minute)
		r.kill("n0")
		mark := source.Mark{Key: "k", Version: 1, Value: []byte("swept")}
		Check(r.reader.PutMarks(r.soon(), "r", []source.Mark{mark}))
		r.start("n0")
		r.awaitWhole()
		time.Sleep(5 * time.Second)
		Equal(t, "mark", Must(r.hosts["n0"].node.Store().Mark("r", "k")), mark)
	})
}

func TestASavedMarkOutlastsAKillOfAllNodes(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.record("r", 1, 10, "x")
		mark := source.Mark{Key: "k", Version: 1, Value: []byte("posted")}
		Equal(t, "saved", Must(r.reader.SaveMark(r.soon(), "r", mark)), true)
		r.kill(r.names()...)
		r.start(r.names()...)
		r.awaitWhole()
		Equal(t, "mark", Must(r.reader.Mark(r.soon(), "r", "k", 0)), mark)

		r.kill("n0", "n1")
		mark.Version++
		Equal(t, "saved on one node", Must(r.reader.SaveMark(r.soon(), "r", mark)), false)
	})
}
