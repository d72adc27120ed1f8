package wire

import (
	"context"
	"strings"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
)

func (r *rig) limitedPeer(limits cluster.Limits) *Peer {
	return r.client(Must(r.admin.Authority.IssueLimited("test", cluster.RoleReader, limits, r.admin.Map)), ClientOptions{}).Peer("a")
}

func TestAnExpiryEndsOpenConnectionsAndTheirCalls(t *testing.T) {
	withRig(t, func(r *rig) {
		limits := cluster.Limits{Expires: time.Now().Add(61 * time.Second)}
		r.server.Handle(custom, func(context.Context, *Session, []byte) ([]byte, error) {
			time.Sleep(time.Until(limits.Expires))
			return []byte("too late"), nil
		})
		r.serve()
		idle, busy, waiting := r.limitedPeer(limits), r.limitedPeer(limits), r.limitedPeer(limits)
		r.want(idle, echo, 1, nil)
		time.Sleep(time.Minute)
		r.want(busy, echo, 1, nil)

		r.want(waiting, custom, 1, ErrDenied)
		r.want(busy, echo, 1, ErrDenied)
		_, err := r.limitedPeer(limits).Call(r.t.Context(), echo, nil)
		Equal(r.t, "a new connection is told why", strings.HasSuffix(err.Error(), "this credential expired at 2000-01-01T00:01:01Z"), true)
		time.Sleep(2 * heartbeat)
		Equal(r.t, "connections", r.server.Stats().Sessions, 0)
	})
}

func TestAMethodIsClosedToAPrefixUnlessItKeepsToIt(t *testing.T) {
	withRig(t, func(r *rig) {
		r.serve()
		claimed := echo
		claimed.KeepsToPrefix = true // so that the client sends it
		r.want(r.limitedPeer(cluster.Limits{Prefix: "a/"}), claimed, 1, ErrDenied)
	})
}
