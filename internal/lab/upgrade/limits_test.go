package upgrade

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
)

func TestAnOldNodeGrantsNothingToACredentialWithLimits(t *testing.T) {
	f := startFleet(t, nil)
	f.admin(f.now, 2, "admin upgrade", "issue", "x.json", "--role", "reader", "--prefix", "acme/")

	// Its holder may still pair it with an old map, and meet a node that was put back with an old folder.
	admin := Must(cluster.Load(filepath.Join(f.dir, "c/admin.json")))
	upgraded := admin.Map.Next()
	upgraded.Level = 1
	for _, limits := range []cluster.Limits{{Prefix: "acme/"}, {Expires: time.Now().Add(time.Hour)}} {
		config := Must(admin.Authority.IssueLimited("x", cluster.RoleReader, limits, upgraded)).WithMap(admin.Map)
		nodes := wire.NewClient(cluster.NewView(config), wire.ClientOptions{})
		defer nodes.Close()
		var err error
		f.await(func() string {
			_, err = protocol.Rooms.Call(t.Context(), nodes.Peer("n1"), protocol.RoomsRequest{})
			if errors.Is(err, wire.ErrUnreachable) {
				return err.Error()
			}
			return ""
		})
		if !errors.Is(err, wire.ErrDenied) || !strings.HasPrefix(err.Error(), "node n1: ") {
			t.Errorf("with %+v the node gave %v", limits, err)
		}
	}
}
