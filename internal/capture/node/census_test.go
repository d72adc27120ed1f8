package node_test

import (
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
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
