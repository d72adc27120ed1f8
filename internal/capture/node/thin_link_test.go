package node_test

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/time/rate"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/client"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/debug/archive"
	"example.com/splitpoint/internal/format/source"
)

// thinConn reads no faster than a link that it shares with others.
type thinConn struct {
	net.Conn
	link *rate.Limiter
}

func (c thinConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b[:min(len(b), c.link.Burst())])
	time.Sleep(c.link.ReserveN(time.Now(), n).Delay())
	return n, err
}

func (r *rig) laptop(bytesPerSecond rate.Limit) *client.Client {
	link := rate.NewLimiter(bytesPerSecond, 4<<10)
	dial := func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := r.dialer("laptop")(ctx, addr)
		return thinConn{conn, link}, err
	}
	c := client.New(wire.NewClient(cluster.NewView(r.admin), wire.ClientOptions{Dial: dial}))
	r.Cleanup(func() { _ = c.Close() })
	return c
}

// recordNoise saves events of 10 KB each that don't compress.
func (r *rig) recordNoise(room string, events int) {
	rec, random, noise := r.recorder("recorder"), rand.NewChaCha8([32]byte{}), make([]byte, 10_000)
	for n := 1; n <= events; n++ {
		Must(random.Read(noise))
		give(rec, room, n, n, base64.StdEncoding.EncodeToString(noise))
	}
	Check(rec.Close(r.soon()))
	r.awaitWhole()
}

func (r *rig) export(from *client.Client, room string) (archive.Summary, error) {
	return archive.Export(r.Context(), filepath.Join(r.TempDir(), "export"), from, archive.Request{Room: room})
}

// A reply takes longer here than a call to a silent node may.
func TestAThinLinkCarriesEachRecordOnce(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.recordNoise("r", 600)
		laptop := r.laptop(80_000)
		summary := Must(r.export(laptop, "r"))
		Equal(t, "records", int(summary.Records), 600)
		Equal(t, fmt.Sprint(laptop.BytesRead(), " bytes came for ", summary.Bytes), laptop.BytesRead() < summary.Bytes*5/4, true)
	})
}

func TestAnExportGoesOnAfterItsConnectionsDrop(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.recordNoise("r", 600)
		time.AfterFunc(5*time.Second, func() { r.cut("laptop", "*") })
		time.AfterFunc(80*time.Second, r.heal)
		Equal(t, "records", int(Must(r.export(r.laptop(1e6), "r")).Records), 600)
	})
}

func TestAnExportThatHasCopiedAllWaitsForAMajority(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.recordNoise("r", 600)
		time.AfterFunc(5*time.Second, func() { r.cut("laptop", "n0", "n1") })
		time.AfterFunc(100*time.Second, r.heal)
		Equal(t, "records", int(Must(r.export(r.laptop(1e6), "r")).Records), 600)
	})
}

func TestAnExportGivesUpOnNodesThatStayOutOfReach(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.recordNoise("r", 100)
		time.AfterFunc(5*time.Second, func() { r.cut("laptop", "*") })
		_, err := r.export(r.laptop(1e5), "r")
		Equal(t, fmt.Sprint("unavailable: ", err), errors.Is(err, source.ErrUnavailable), true)
	})
}

func TestAReplyThatStallsIsAskedOfAnotherNode(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.recordNoise("r", 100)
		for _, left := range r.names() { // in most turns another has begun to reply
			laptop := r.laptop(1e6)
			Must(laptop.Logs(r.soon(), "r"))
			time.AfterFunc(time.Second/2, func() { r.cut("laptop", cluster.Names(cluster.Without(r.admin.Map.Nodes, left))...) })
			ctx, cancel := context.WithTimeout(r.Context(), 5*time.Second) // sooner than a connection is given up
			Must(laptop.Read(ctx, "r", []source.Range{{Replica: "a", From: 1, To: 100}}))
			cancel()
			r.heal()
		}
	})
}

func TestARoomsSizeCountsDraftsAndBlocks(t *testing.T) {
	withCluster(t, 5, func(r *rig) {
		r.recordNoise("r", 100)
		for _, age := range []time.Duration{0, 2 * time.Minute} {
			time.Sleep(age)
			size := Must(r.reader.Size(r.soon(), "r"))
			Equal(t, fmt.Sprint(size, " bytes after ", age), size > 1_000_000 && size < 1_400_000, true)
		}
	})
}
