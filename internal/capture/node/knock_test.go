package node_test

import (
	"context"
	"crypto/tls"
	"io"
	"sync"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster"
)

// knock tries to connect as a client of an earlier release does, until it is stopped.
func (r *rig) knock(role cluster.Role) (stop func()) {
	config := Must(r.admin.Authority.Issue("old", role, r.admin.Map)).TLS()
	config.NextProtos, config.InsecureSkipVerify = []string{"splitpoint/2"}, true
	ctx, cancel := context.WithCancel(r.Context())
	var running sync.WaitGroup
	for _, node := range r.names() {
		running.Go(func() {
			for wait.For(ctx, time.Second/2) == nil {
				if conn, err := r.dialer("old")(ctx, node+":1"); err == nil {
					_, _ = io.Copy(io.Discard, tls.Client(conn, config))
					_ = conn.Close()
				}
			}
		})
	}
	return func() { cancel(); running.Wait() }
}

func TestARecorderThatIsTurnedAwayIsSilentUntilItIsSealedOrReplaced(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.retain(time.Hour)
		r.unload("a", "b")
		defer r.knock(cluster.RoleReader)()
		time.Sleep(3 * time.Second)
		Equal(r.T, "with a debugger of that version", r.answer(r.reader), "agree ")
		stop := r.knock(cluster.RoleRecorder)
		time.Sleep(time.Minute)
		Equal(r.T, "while it runs", r.answer(r.reader), "refused unflushed")
		stop()
		time.Sleep(time.Minute)
		Equal(r.T, "once it is paused, or has stopped", r.answer(r.reader), "refused unflushed")
		r.sealGone(r.reader)
		Equal(r.T, "after a seal", r.answer(r.reader), "agree ")
		stop = r.knock(cluster.RoleRecorder)
		time.Sleep(3 * time.Second)
		stop()
		time.Sleep(time.Second)
		r.recorder("elsewhere")
		Equal(r.T, "once it has tried again", r.answer(r.reader), "refused unflushed")
		r.recorder("old")
		Equal(r.T, "once it has a successor", r.answer(r.reader), "agree ")
	})
}
