package holdings

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/capture/store"
)

func TestARunWhoseFloorRisesWhileItIsDescribedKeepsItsChain(t *testing.T) {
	s := Must(store.Open(store.Options{Dir: "data", FS: vfs.NewMem()}))
	defer func() { Check(s.Close()) }()
	chainAt := func(pos history.Pos) history.ChainHash { return history.ChainHash{byte(pos)} }
	expire := func(pos history.Pos) {
		Check(s.Expire("r", store.Floors{{Room: "r", Replica: "a", Epoch: 1}: {{Pos: pos, Chain: chainAt(pos)}}}))
	}
	expire(5)
	stale := Must(s.Room("r"))
	expire(10)
	run := Must(Describe(s, "r", stale, nil)).Logs[0].Runs[0]
	Equal(t, "the chain at its floor", run.Extents[0].Chain, chainAt(run.Expired))
}
