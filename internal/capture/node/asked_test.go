package node_test

import (
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/format/source"
)

func TestANodeTellsOfQuestionsButNotOfASweepersOwnReads(t *testing.T) {
	withCluster(t, 1, func(r *rig) {
		Must(r.reader.Mark(r.soon(), "visited", "k", 0))
		Must(r.reader.Mark(source.ForQuestion(r.soon(), nil), "asked", "k", 0))
		Equal(t, "rooms", r.hosts["n0"].node.Asked(), []string{"asked"})
		time.Sleep(5 * time.Second)
		Equal(t, "rooms later", len(r.hosts["n0"].node.Asked()), 0)
	})
}
