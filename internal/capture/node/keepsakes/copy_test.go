package keepsakes

import (
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/capture/store"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
)

func TestANodeCopiesNoCaseThatItsBudgetWouldDrop(t *testing.T) {
	_, nodes, err := cluster.Create(&cluster.Map{Nodes: []cluster.Node{{Name: "n", Addr: "n:1"}}})
	Check(err)
	nodes[0].Map.KeepCases = time.Hour
	k := &Keeper{Store: Must(store.Open(store.Options{Dir: t.TempDir()})), View: cluster.NewView(nodes[0]), Now: time.Now}
	defer k.Store.Close()
	label := func(room string, age int64, size int) protocol.KeepsakeLabel {
		id := protocol.KeepsakeID{Room: room, Incident: "i", IsCase: true}
		return protocol.KeepsakeLabel{KeepsakeID: id, Version: 1, Found: time.Now().Unix() - age, Size: size}
	}
	Check(k.put(label("held", 10, 0).With(make([]byte, 1000))))
	for age, copied := range map[int64]int{20: 0, 5: 1} {
		offered := []protocol.Keepsake{{KeepsakeLabel: label("offered", age, protocol.CasesBudget-500)}}
		Equal(t, "copied", len(k.worthCopying(offered)), copied)
	}
}
