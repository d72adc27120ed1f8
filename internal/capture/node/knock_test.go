package node_test

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"sync"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/format/source"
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

func TestARecorderOfAnotherVersionMayHoldAnyRoom(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.retain(time.Hour)
		r.unload("a", "b")
		r.kill(r.names()...)
		stop := r.knock(cluster.RoleRecorder)
		time.Sleep(time.Minute + time.Millisecond)
		r.start(r.names()...)
		Equal(r.T, "before its first try", errors.Is(r.reader.CallRoll(r.soon(), "r"), source.ErrCutOff), true)
		time.Sleep(time.Minute)
		Equal(r.T, "while it runs", r.answer(r.reader), "refused unflushed")
		_, err := r.reader.Head(r.soon(), "new")
		Equal(r.T, "a room that only it may have", errors.Is(err, source.ErrUnheard), true)
		stop()
		Equal(r.T, "once it has stopped", r.answer(r.reader), "agree ")
		defer r.knock(cluster.RoleReader)()
		time.Sleep(time.Second)
		Equal(r.T, "with a debugger of that version", r.answer(r.reader), "agree ")
	})
}
