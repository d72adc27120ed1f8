package node_test

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/debug/ask"
	"example.com/splitpoint/internal/debug/report"
	"example.com/splitpoint/internal/format/source"
	"example.com/splitpoint/internal/send/hook"
	"example.com/splitpoint/internal/send/uplink"
	"example.com/splitpoint/recorder"
	"example.com/splitpoint/reducer/kv"
)

// trip is what each call from afar takes, on the rig's clock.
const trip = 10 * time.Millisecond

// farConn delivers what is written to it a trip later.
type farConn struct {
	net.Conn
	last chan struct{} // closed once the last write has arrived
}

func (c *farConn) Write(b []byte) (int, error) {
	sent, before, arrived := slices.Clone(b), c.last, make(chan struct{})
	c.last = arrived
	time.AfterFunc(trip, func() {
		defer close(arrived)
		if before != nil {
			<-before
		}
		_, _ = c.Conn.Write(sent) // the reader meets any failure
	})
	return len(b), nil
}

func (r *rig) farDialer(from string) wire.Dialer {
	return func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := r.dialer(from)(ctx, addr)
		return &farConn{Conn: conn}, err
	}
}

// fromAfar gives the rig a new reader that has yet to connect.
func (r *rig) fromAfar(file *cluster.Config) {
	far := client.New(wire.NewClient(cluster.NewView(file), wire.ClientOptions{Dial: r.farDialer("reader")}))
	r.Cleanup(func() { _ = far.Close() })
	r.reader = far
}

// A busy node takes tens of milliseconds over each. The counts include one for TLS, and the reader's file has an old map.
func TestAPageMakesFewTripsInARow(t *testing.T) {
	for form, most := range map[string]int{"hashes": 4, "live": 4, "bare": 6} {
		t.Run(form, func(t *testing.T) {
			withProduct(t, func(p *product) {
				file := p.admin.WithMap(p.reader.Map())
				p.crowd()
				a, b := p.load(p.host("x"), "a", firstStored), p.load(p.host("y"), "b", firstStored)
				if form != "bare" { // whose roll call gives a silent node half a second
					p.cut("n1", "*")
				}
				a.apply(2, 0)
				b.apply(2, 0)
				time.Sleep(15 * time.Second)
				a.apply(3, 0)
				b.apply(3, 0)
				time.Sleep(trip)
				a.apply(4, 0)
				b.apply(4, 50)
				q := ask.Question{Room: "r", Live: form == "live"}
				if form == "hashes" {
					q.Hashes = []string{"a=" + a.hash(), "b=" + b.hash()}
				}
				p.fromAfar(file)
				asker, asked := ask.Asker{Source: p.reader, OnCluster: true, Reducer: kv.Reducer{}}, time.Now()
				Equal(p.T, form, Must(asker.Bisect(p.soon(), q)).Outcome, report.Split)
				if trips := int(time.Since(asked) / trip); trips > most {
					p.Errorf("%s: %d trips in a row, want at most %d", form, trips, most)
				}
			})
		})
	}
}

// A wait's later heads must show what has happened meanwhile.
func TestAFlushThatWasForeseenServesOnce(t *testing.T) {
	withProduct(t, func(p *product) {
		a := p.load(p.host("x"), "a", firstStored)
		time.Sleep(5 * time.Second)
		question := source.ForQuestion(p.soon(), nil)
		Must(p.reader.Head(question, "r"))
		for n, foreseen := range []bool{false, true} {
			flushing := source.ForeseeFlush(question, p.reader, "r", nil)
			time.Sleep(trip)
			later := question
			if foreseen {
				Must(p.reader.FreshHead(flushing, "r", nil))
				later = flushing
			}
			a.apply(2+n, 0)
			Equal(p.T, "the log's end", int(Must(p.reader.FreshHead(later, "r", nil)).Logs[0].End), 2+n)
		}
	})
}

// An incident brings several questions at once. Each needs a token of its own, and so the echo of the last.
func TestAFlushWaitsForNoEarlierOne(t *testing.T) {
	withProduct(t, func(p *product) {
		server := Must(hook.Open(uplink.Cluster(Must(p.admin.Authority.Issue("far", cluster.RoleRecorder, p.admin.Map)), p.farDialer("far")), recorder.Options{Spool: p.TempDir(), TrackCuts: true}))
		p.Cleanup(func() { crash(server) })
		a := p.load(server, "a", firstStored)
		time.Sleep(5 * time.Second)
		a.apply(2, 0)
		time.Sleep(3 * trip) // by which that is saved, and the next round is far off
		a.apply(3, 0)
		go func() { _, _ = p.reader.FreshHead(p.soon(), "r", nil) }()
		time.Sleep(trip / 2)
		p.takesUnder(2*trip, "the second flush", func() { Equal(p.T, "its end", int(Must(p.reader.FreshHead(p.soon(), "r", nil)).Logs[0].End), 3) })
	})
}

// The replica that has left has the roll called up to some seconds ago, and the running ones up to now.
func TestAHealthyRoomReadsTheRegistryOnce(t *testing.T) {
	withProduct(t, func(p *product) {
		p.crowd()
		home := p.host("home")
		a, b, c := p.load(home, "a", firstStored), p.load(home, "b", firstStored), p.load(home, "c", firstStored)
		c.unload()
		time.Sleep(15 * time.Second)
		a.apply(2, 0)
		b.apply(2, 0)
		p.cut("bystander 0", "*")
		time.Sleep(15 * time.Second)
		p.fromAfar(p.admin.WithMap(p.reader.Map()))
		var reads atomic.Int64
		counting := wire.Traced(p.soon(), func(call wire.Trip) {
			if call.Name == protocol.ReadRegistry.Name {
				reads.Add(1)
			}
		})
		asker := ask.Asker{Source: p.reader, OnCluster: true, Reducer: kv.Reducer{}}
		Equal(p.T, "the outcome", Must(asker.Bisect(counting, ask.Question{Room: "r"})).Outcome, report.Agree)
		Equal(p.T, "its reads", int(reads.Load()), 1)
	})
}
