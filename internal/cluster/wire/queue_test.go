package wire

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
)

func job(finish func() []byte) Job {
	return Job{Finish: func(context.Context) ([]byte, error) { return finish(), nil }}
}

func TestAStuckCallHoldsUpOnlyItsOwnSession(t *testing.T) {
	for _, c := range []struct {
		name         string
		size, behind int
		want         time.Duration
	}{
		{name: "a bulky one", size: bulkyBytes, behind: 100},
		{name: "any other, once that shows", size: 1, want: queuePatience},
	} {
		withRig(t, func(r *rig) {
			release := make(chan struct{})
			r.server.HandleQueued(custom, func(_ *Session, request []byte) (Job, error) {
				if len(request) == 0 {
					return job(func() []byte { return nil }), nil
				}
				return job(func() []byte { <-release; return nil }), nil
			})
			r.serve()
			peer := r.peer(cluster.RoleRecorder)
			var calls sync.WaitGroup
			calls.Go(func() { Must(peer.Call(r.t.Context(), custom, make([]byte, c.size))) })
			synctest.Wait()
			for range c.behind {
				calls.Go(func() { Must(peer.Call(r.t.Context(), custom, nil)) })
			}
			synctest.Wait()
			began := time.Now()
			r.want(r.peer(cluster.RoleRecorder), custom, 0, nil)
			took := time.Since(began)
			close(release)
			calls.Wait()
			Equal(r.t, "another session's wait behind "+c.name, took, c.want)
		})
	}
}

func TestAQueuedCallThatFailsGivesItsMemoryBack(t *testing.T) {
	withRig(t, func(r *rig) {
		const size = bulkyBytes / 2
		r.server.HandleQueued(custom, func(_ *Session, request []byte) (Job, error) {
			switch len(request) - size {
			case 0:
				return Job{}, errors.New("refused")
			case 1:
				panic("as it begins")
			}
			return job(func() []byte { panic("as it ends") }), nil
		})
		r.serve()
		peer := r.peer(cluster.RoleRecorder)
		for call := range 3 * (maxLentBytes/size + 1) {
			r.want(peer, custom, size+call%3, ErrFailed)
		}
	})
}

func TestAPreferredSessionsCallsPassTheOthersInTheirOrder(t *testing.T) {
	withRig(t, func(r *rig) {
		var sessions sync.Map
		var order []byte
		release := make(chan struct{})
		r.server.HandleQueued(custom, func(from *Session, request []byte) (Job, error) {
			name := request[0]
			sessions.Store(name, from)
			return job(func() []byte { <-release; order = append(order, name); return nil }), nil
		})
		r.serve()
		other, awaited := r.peer(cluster.RoleRecorder), r.peer(cluster.RoleRecorder)
		var calls sync.WaitGroup
		for _, name := range []byte("abXcY") {
			peer := map[bool]*Peer{true: other, false: awaited}[name >= 'a']
			calls.Go(func() { Must(peer.Call(r.t.Context(), custom, []byte{name})) })
			synctest.Wait()
		}
		session, _ := sessions.Load(byte('X'))
		defer session.(*Session).Prefer()()
		close(release)
		calls.Wait()
		Equal(r.t, "the order", string(order), "aXYbc")
	})
}
