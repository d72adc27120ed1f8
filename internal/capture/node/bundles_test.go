package node_test

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
	"example.com/splitpoint/internal/cluster/wire"
	"example.com/splitpoint/internal/format/pack"
	"example.com/splitpoint/internal/format/pack/packtest"
)

func bundleOf(rooms ...string) []byte {
	var sections []pack.Section
	for _, room := range rooms {
		sections = append(sections, packtest.Section("n1", 1, packtest.NewLog(room, "a", 1, 1).Run(1, 1, 1)))
	}
	return pack.AppendBundle(nil, sections...)
}

func TestEverySectionOfABundleKeepsToThePrefix(t *testing.T) {
	withClusterAs(t, 3, func(m *cluster.Map) { m.Bundles = true }, func(r *rig) {
		node := r.clientFor("b/").Wire().Peer("n0")
		Must(node.Call(r.soon(), protocol.Append, bundleOf("b/1", "b/2")))
		_, err := node.Call(r.soon(), protocol.Append, bundleOf("b/1", "a/1", "b/2"))
		Equal(r.T, "it is denied", errors.Is(err, wire.ErrDenied), true)
	})
}

func TestNoBundleIsLoggedBeforeTheUpgrade(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.edit(func(m *cluster.Map) error { m.Level = 0; return nil })
		_, err := r.clientFor("").Wire().Peer("n0").Call(r.soon(), protocol.Append, bundleOf("r"))
		Equal(r.T, "it names the command", err != nil && strings.Contains(err.Error(), "admin upgrade"), true)
	})
}

func TestAFaultyLeadHoldsUpOneRoundOfSaving(t *testing.T) {
	const rooms, hedge = 40, 150 * time.Millisecond
	for _, size := range []int{3, 6} {
		for _, fault := range []string{"dead", "paused", "slow disk"} {
			t.Run(fmt.Sprint(fault, " of ", size), func(t *testing.T) {
				withClusterAs(t, size, func(m *cluster.Map) { m.Bundles = true }, func(r *rig) {
					var slow atomic.Bool
					lead := r.order("room 0")[0]
					r.kill(lead)
					r.hosts[lead].wrap = func(fs vfs.FS) vfs.FS {
						return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
							if op.Kind == errorfs.OpFileSyncData && slow.Load() {
								time.Sleep(500 * time.Millisecond)
							}
							return nil
						}))
					}
					r.start(lead)
					r.awaitWhole()
					rec, pos := r.recorder("recorder"), 0
					round := func() time.Duration {
						time.Sleep(100 * time.Millisecond)
						pos++
						began := time.Now()
						for i := range rooms {
							give(rec, fmt.Sprint("room ", i), pos, pos, "x")
						}
						r.flush(rec)
						return time.Since(began)
					}
					round()
					usual := round() + 10*time.Millisecond // a commit may wait for the one before
					switch fault {
					case "dead":
						r.kill(lead)
					case "paused":
						r.cut(lead, "*")
					default:
						slow.Store(true)
					}
					for i := range 120 {
						if took := round(); took > usual+hedge || (i > 0 && took > usual) {
							r.Errorf("round %d took %v", i, took)
						}
					}
					slow.Store(false)
					r.expect("room 0", fmt.Sprintf("x1-%d live", pos))
				})
			})
		}
	}
}
