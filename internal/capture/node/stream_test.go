package node_test

import (
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/protocol"
)

func TestANodeThatIsCutOffFromItsPeersServesNoStream(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		serves := func(name string) bool {
			_, err := protocol.Stream.Call(r.soon(), r.reader.Wire().Peer(name), protocol.StreamRequest{})
			return err == nil
		}
		r.cut("n0", "n1", "n2")
		time.Sleep(protocol.MaxLag + 2*time.Second)
		Equal(r.T, "it and a peer serve", [2]bool{serves("n0"), serves("n1")}, [2]bool{false, true})
		r.heal()
		time.Sleep(protocol.MaxLag)
		Equal(r.T, "once it is back", serves("n0"), true)
	})
}
