package wire

import (
	"context"
	"testing"
	"testing/synctest"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
)

func TestACallLastsUntilItsLongReplyHasLeft(t *testing.T) {
	withRig(t, func(r *rig) {
		handled, readOn := make(chan context.Context, 1), make(chan struct{})
		r.server.Handle(custom, func(ctx context.Context, _ *Session, _ []byte) ([]byte, error) {
			handled <- ctx
			return make([]byte, 4*partLen), nil
		})
		r.serve()
		peer := r.peer(cluster.RoleReader)
		Check(peer.Go(OnLongReply(r.t.Context(), func() { <-readOn }), custom, nil, func([]byte, error) {}))
		call := <-handled
		expect := func(when string, lasts bool) {
			synctest.Wait()
			_, unfinished := peer.Streaming()
			Equal(r.t, "the reply is unfinished "+when, unfinished, lasts)
			Equal(r.t, "the handler's context lasts "+when, call.Err() == nil, lasts)
		}
		expect("while the client doesn't read", true)
		close(readOn)
		expect("once it has", false)
	})
}
