package node_test

import (
	"slices"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/cluster/membership"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/recorder"
)

// No muster waits for a recorder that has taken leave, so its absence from one is no vouch.
func TestACensusTakesNoVouchFromBeforeItBegan(t *testing.T) {
	withProduct(t, func(p *product) {
		options := recorder.Options{Name: "home", Spool: p.TempDir()}
		killed := p.hostWith(options)
		give(killed, "r", 1, 3, "a")
		time.Sleep(3 * time.Second)
		crash(killed)
		heir := p.hostWith(options)
		time.Sleep(5 * time.Second)
		Check(heir.Stop(p.soon()))
		time.Sleep(time.Second)
		census, _, err := p.reader.TakeCensus(p.soon(), "", time.Now())
		Check(err)
		Equal(p.T, "the tail in a census", Must(census.FreshHead(p.soon(), "r", nil)).Logs[0].Tail, source.Silent)
		Equal(p.T, "the tail without one", Must(p.reader.FreshHead(p.soon(), "r", nil)).Logs[0].Tail, source.Silent)
	})
}

func TestACensusWithAnOldFileGoesByTheNewestMap(t *testing.T) {
	withCluster(t, 5, func(r *rig) {
		r.record("r", 1, 10, "x")
		r.change(func(m *cluster.Map) { Check(membership.SetState("n4", cluster.Leaving)(m)) })
		r.awaitWhole()
		r.change(func(m *cluster.Map) {
			m.Nodes = slices.DeleteFunc(m.Nodes, func(n cluster.Node) bool { return n.Name == "n4" })
		})
		r.kill("n4")
		r.awaitWhole()
		r.kill("n3")
		_, _, err := r.client(r.admin).TakeCensus(r.soon(), "", time.Now())
		Equal(t, "its failure", err, nil)
		_, whole := (&client.KeepsakeReader{Client: r.client(r.admin)}).All(r.soon())
		Equal(t, "all kept incidents are listed", whole, true)
		for _, room := range []string{"r", "s", "t", "u"} {
			_, whole = r.client(r.admin).Keepsakes(r.soon(), room)
			Equal(t, "and those of "+room, whole, true)
		}
	})
}
