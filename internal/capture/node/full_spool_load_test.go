package node_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/send/feed"
	"example.com/splitpoint/internal/send/uplink"
	"example.com/splitpoint/recorder"
)

func TestOpenBugAFullSpoolHoldsUpNoLoad(t *testing.T) {
	OpenBug(t, "full-spool-fails-every-registered-load")
	withProduct(t, func(p *product) {
		p.cut("away", "*")
		config := Must(p.admin.Authority.Issue("away", cluster.RoleRecorder, p.admin.Map))
		in, writer := io.Pipe()
		replies, out := io.Pipe()
		ctx, stop := context.WithCancel(p.Context())
		done, ignore := make(chan struct{}), func(error) {}
		go func() {
			defer close(done)
			options := recorder.Options{Name: "away", Registry: p.table, Spool: p.TempDir(), SpoolBytes: 8 << 20}
			_ = feed.Run(ctx, uplink.Cluster(config, p.dialer("away")), options, feed.Writer{Lines: in, Replies: out, OnError: ignore, OnWarning: ignore})
		}()
		defer func() { p.heal(); Check(writer.Close()); stop(); <-done; Check(out.Close()) }()
		var opened atomic.Int32
		go func() {
			for lines := bufio.NewScanner(replies); lines.Scan(); {
				if strings.Contains(lines.Text(), `"opened":true`) {
					opened.Add(1)
				}
			}
		}()
		go func() {
			const opens = `{"room":%q,"replica":"a","open":true}` + "\n"
			restore := fmt.Sprintf(`{"room":"busy","replica":"a","restore":{"cut":{},"state":{"k":%q}}}`+"\n", strings.Repeat("x", 100_000))
			_, _ = fmt.Fprintf(writer, opens+"%s"+opens, "busy", strings.Repeat(restore, 200), "r") // it fails once the test is over
		}()
		time.Sleep(10 * time.Second)
		Equal(p.T, "the loads that were answered", opened.Load(), 2)
	})
}
