package wire

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
)

func (r *rig) setLevel(level cluster.Level) {
	m := r.view.Map().Next()
	m.Level = level
	Check(r.admin.Authority.Sign(m))
	Check(r.view.Adopt(m.Signed()))
}

func TestAClientOfALowerLevelIsServedAndCounted(t *testing.T) {
	withRig(t, func(r *rig) {
		r.server.Handle(custom, func(_ context.Context, from *Session, _ []byte) ([]byte, error) {
			return []byte{byte(from.Level())}, nil
		})
		r.serve()
		old := r.client(r.credential(cluster.RoleRecorder), ClientOptions{Level: cluster.OldestLevel})
		for range 2 {
			Equal(r.t, "an old program's level", Must(old.Peer("a").Call(r.t.Context(), custom, nil)), []byte{byte(cluster.OldestLevel)})
			Equal(r.t, "this one's", Must(r.peer(cluster.RoleRecorder).Call(r.t.Context(), custom, nil)), []byte{byte(cluster.TopLevel)})
		}
		Equal(r.t, "outdated callers", []int{r.server.Outdated(custom), r.server.Outdated(echo)}, []int{1, 0})
		Check(old.Close())
		synctest.Wait()
		Equal(r.t, "once it has gone", r.server.Outdated(custom), 0)
	})
}

func TestAProgramThatIsTooOldIsRefusedAtAnyLevelOfTheMap(t *testing.T) {
	withRig(t, func(r *rig) {
		r.setLevel(0)
		var told []string
		r.server.OnTooOld = func(_ Caller, m Method) { told = append(told, m.Name) }
		r.server.Handle(custom, func(context.Context, *Session, []byte) ([]byte, error) { return nil, nil })
		r.serve()
		tooOld := ClientOptions{Level: cluster.OldestLevel - 1}
		_, err := r.client(r.credential(cluster.RoleRecorder), tooOld).Peer("a").Call(r.t.Context(), custom, nil)
		if !errors.Is(err, ErrDenied) || !strings.Contains(err.Error(), "upgrade it") {
			r.t.Errorf("got %v", err)
		}
		r.want(r.client(r.credential(cluster.RoleNode), tooOld).Peer("a"), custom, 0, ErrUnreachable)
		Equal(r.t, "the calls that it was told of", told, []string{custom.Name})
	})
}

func TestAProgramThatWouldUseBundlesIsRefused(t *testing.T) {
	withRig(t, func(r *rig) {
		r.setLevel(cluster.OldestLevel)
		m := r.view.Map().Next()
		m.Bundles = true
		Check(r.admin.Authority.Sign(m))
		Check(r.view.Adopt(m.Signed()))
		as := func(role cluster.Role, level cluster.Level) *Peer {
			return r.client(r.credential(role), ClientOptions{Level: level}).Peer("a")
		}
		r.server.Handle(custom, func(context.Context, *Session, []byte) ([]byte, error) { return nil, nil })
		r.serve()
		r.want(as(cluster.RoleRecorder, 2), custom, 0, ErrDenied)
		r.want(as(cluster.RoleNode, 2), custom, 0, ErrUnreachable)
		r.want(as(cluster.RoleRecorder, 3), custom, 0, nil)
		r.want(as(cluster.RoleNode, 3), custom, 0, nil)
	})
}

func TestANodeBelowTheLevelIsNotServed(t *testing.T) {
	withRig(t, func(r *rig) {
		r.setLevel(0)
		r.server.Handle(custom, func(context.Context, *Session, []byte) ([]byte, error) { return nil, nil })
		r.serve()
		old := r.client(r.credential(cluster.RoleNode), ClientOptions{Level: cluster.OldestLevel}).Peer("a")
		r.want(old, custom, 0, nil)
		r.setLevel(cluster.OldestLevel + 1)
		r.want(old, custom, 0, ErrUnreachable) // on the connection that it had
		r.want(old, custom, 0, ErrUnreachable) // and on a new one
	})
}

func TestANodeBelowTheLevelIsNotBelieved(t *testing.T) {
	withRig(t, func(r *rig) {
		r.serve()
		peer := r.peer(cluster.RoleReader)
		r.want(peer, echo, 1, nil)
		r.setLevel(cluster.TopLevel + 1)
		if _, err := peer.Call(r.t.Context(), echo, nil); err == nil || !strings.Contains(err.Error(), "older release") {
			r.t.Errorf("got %v", err)
		}
	})
}
