package node_test

import (
	"errors"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/format/pack"
	"example.com/splitpoint/internal/format/pack/packtest"
)

func TestEveryRunOfAPackKeepsToThePrefix(t *testing.T) {
	packOf := func(rooms ...string) []byte {
		var runs []pack.Run
		for _, room := range rooms {
			runs = append(runs, packtest.NewLog(room, "a", 1, 1).Run(1, 1, 1))
		}
		return packtest.Pack(runs...)
	}
	withCluster(t, 3, func(r *rig) {
		node := r.clientFor("b/").Wire().Peer("n0")
		Must(node.Call(r.soon(), protocol.Append, packOf("b/1", "b/2")))
		_, err := node.Call(r.soon(), protocol.Append, packOf("b/1", "a/1", "b/2"))
		Equal(r.T, "it is denied", errors.Is(err, wire.ErrDenied), true)
	})
}
