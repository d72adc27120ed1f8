package node_test

import (
	"errors"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/format/pack/packtest"
)

func bundleOf(rooms ...string) []byte {
	var packs [][]byte
	for _, room := range rooms {
		packs = append(packs, packtest.Pack(packtest.NewLog(room, "a", 1, 1).Run(1, 1, 1)))
	}
	return packtest.Bundle(packs...)
}

func TestEverySectionOfABundleKeepsToThePrefix(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		node := r.clientFor("b/").Wire().Peer("n0")
		Must(node.Call(r.soon(), protocol.Append, bundleOf("b/1", "b/2")))
		_, err := node.Call(r.soon(), protocol.Append, bundleOf("b/1", "a/1", "b/2"))
		Equal(r.T, "it is denied", errors.Is(err, wire.ErrDenied), true)
	})
}
