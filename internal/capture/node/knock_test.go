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
		time.Sleep(time.Minute)
		Equal(r.T, "once it is paused, or has stopped", r.answer(r.reader), "refused unflushed")
		r.kill(r.names()...)
		r.start(r.names()...)
		r.recorder("elsewhere")
		Equal(r.T, "after the nodes' restart, and another server's", r.answer(r.reader), "refused unflushed")
		Check(r.recorder("old").Close(r.soon()))
		Equal(r.T, "once it has a successor", r.answer(r.reader), "agree ")
		defer r.knock(cluster.RoleReader)()
		time.Sleep(time.Second)
		Equal(r.T, "with a debugger of that version", r.answer(r.reader), "agree ")
	})
}

func TestWhatEndsTheWaitForARecorderOfAnotherVersion(t *testing.T) {
	knock := func(r *rig, role cluster.Role, lasting time.Duration) {
		stop := r.knock(role)
		time.Sleep(lasting)
		stop()
		time.Sleep(time.Second)
	}
	for name, c := range map[string]struct {
		past func(r *rig)
		want string
	}{
		"it was only a debugger": {want: "agree ", past: func(r *rig) {
			for range 3 {
				knock(r, cluster.RoleRecorder|cluster.RoleReader, 700*time.Millisecond)
				time.Sleep(time.Second)
			}
		}},
		"it kept trying with a debugger's credential": {want: "refused unflushed", past: func(r *rig) {
			knock(r, cluster.RoleRecorder|cluster.RoleReader, 3*time.Second)
		}},
		"an operator has excused it": {want: "agree ", past: func(r *rig) {
			knock(r, cluster.RoleRecorder, time.Second)
			time.Sleep(time.Minute)
			r.excuseAbsent(1)
		}},
		"a neighbour was upgraded while it ran": {want: "refused unflushed", past: func(r *rig) {
			stop := r.knock(cluster.RoleRecorder)
			time.Sleep(time.Second)
			r.recorder("old")
			time.Sleep(time.Second)
			stop()
		}},
		"a successor finds a spool that has an owner": {want: "refused unflushed", past: func(r *rig) {
			knock(r, cluster.RoleRecorder, time.Second)
			spool := r.TempDir()
			r.cut("unheard", "*")
			r.recorderOn("unheard", spool)
			r.recorderOn("old", spool)
		}},
		"a successor that began beside it has sent its spool": {want: "agree ", past: func(r *rig) {
			spool, stop := r.TempDir(), r.knock(cluster.RoleRecorder)
			r.cut("unheard", "*")
			owner := r.recorderOn("unheard", spool)
			give(owner, "other", 1, 1, "x")
			r.recorderOn("old", spool)
			time.Sleep(3 * time.Second)
			stop()
			crash(owner)
		}},
		"that owner is of this version": {want: "agree ", past: func(r *rig) {
			knock(r, cluster.RoleRecorder, time.Second)
			spool := r.TempDir()
			r.recorderOn("neighbour", spool)
			r.recorderOn("old", spool)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, 3, func(r *rig) {
				r.retain(time.Hour)
				r.unload("a", "b")
				c.past(r)
				time.Sleep(time.Minute)
				Equal(r.T, "the answer", r.answer(r.reader), c.want)
			})
		})
	}
}

// A node learns only the address and the credential of a program that it can't speak with.
// A recorder that is cut off stands for the spool of the old one, which is sent in the end.
func TestNoNodeCanTellWhatKnocks(t *testing.T) {
	for name, c := range map[string]struct {
		past func(r *rig, splits bool)
		want string
	}{
		"an old debugger, or an old recorder with its credential": {want: "refused unflushed", past: func(r *rig, _ bool) {
			defer r.knock(cluster.RoleRecorder | cluster.RoleReader)()
			time.Sleep(3 * time.Second)
		}},
		"one old recorder that is replaced, or a second beside it that is paused": {want: "agree ", past: func(r *rig, splits bool) {
			stop, pause := r.knock(cluster.RoleRecorder), func() {}
			if splits {
				pause = r.knock(cluster.RoleRecorder)
			}
			time.Sleep(3 * time.Second)
			pause()
			stop()
			time.Sleep(time.Second)
			r.recorder("old")
		}},
	} {
		t.Run(name, func(t *testing.T) {
			var known [2]string
			for i, truth := range []string{"agree ", "misapplied on a"} {
				withCluster(t, 3, func(r *rig) {
					r.unload("a", "b")
					r.cut("spool", "*")
					splits := i == 1
					if splits {
						loadAndSplit(r.recorder("spool"))
					}
					c.past(r, splits)
					time.Sleep(time.Minute)
					known[i] = r.allKnown()
					Equal(r.T, "the answer", r.answer(r.reader), c.want)
					Check(r.reader.Excuse(r.soon(), Must(r.reader.Absent(r.soon(), 0))))
					r.heal()
					time.Sleep(10 * time.Second)
					Equal(r.T, "the truth", r.answer(r.reader), truth)
				})
			}
			Equal(t, "what the nodes know", known[1], known[0])
		})
	}
}
