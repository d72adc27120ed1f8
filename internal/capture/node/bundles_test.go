package node_test

import (
	"errors"
	"strings"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/format/pack"
	"example.com/splitpoint/internal/format/pack/packtest"
)

func bundleOf(rooms ...string) []byte {
	var sections []pack.Section
	for _, room := range rooms {
		sections = append(sections, packtest.Section("n1", 1, packtest.NewLog(room, "a", 1, 1).Run(1, 1, 1)))
	}
	return pack.AppendBundle(nil, sections...)
}

func TestEverySectionOfABundleKeepsToThePrefix(t *testing.T) {
	withClusterAs(t, 3, func(m *cluster.Map) { m.Bundles = true }, func(r *rig) {
		node := r.clientFor("b/").Wire().Peer("n0")
		Must(node.Call(r.soon(), protocol.Append, bundleOf("b/1", "b/2")))
		_, err := node.Call(r.soon(), protocol.Append, bundleOf("b/1", "a/1", "b/2"))
		Equal(r.T, "it is denied", errors.Is(err, wire.ErrDenied), true)
	})
}

func TestNoBundleIsLoggedBeforeTheUpgrade(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.edit(func(m *cluster.Map) error { m.Level = 0; return nil })
		_, err := r.clientFor("").Wire().Peer("n0").Call(r.soon(), protocol.Append, bundleOf("r"))
		Equal(r.T, "it names the command", err != nil && strings.Contains(err.Error(), "admin upgrade"), true)
	})
}
