package wire

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// A client with an old cluster file tries a replaced node's old address, while
// another node tells it of the new one.
func TestOldAddressCostsNothingOnceTheMapIsKnown(t *testing.T) {
	for name, oldAddress := range map[string]func(context.Context) error{
		"refuses":   func(context.Context) error { return errors.New("refused") },
		"is silent": func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() },
	} {
		t.Run("it "+name, func(t *testing.T) {
			withRig(t, func(r *rig) {
				r.serve()
				client := r.client(r.admin, ClientOptions{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
					if addr == "a:1" {
						return nil, oldAddress(ctx)
					}
					return r.dial(ctx, addr)
				}})
				began := time.Now()
				_ = client.Peer("a").Go(r.t.Context(), echo, nil, func([]byte, error) {})
				synctest.Wait()

				next := r.admin.Map.Next()
				next.Nodes[0].Addr = "a:2"
				if err := r.admin.Authority.Sign(next); err != nil {
					r.t.Fatal(err)
				}
				if err := client.View().Adopt(next.Signed()); err != nil {
					r.t.Fatal(err)
				}
				r.want(client.Peer("a"), echo, 1, nil)
				if waited := time.Since(began); waited >= minBackoff {
					r.t.Errorf("the call waited %v", waited)
				}
			})
		})
	}
}
