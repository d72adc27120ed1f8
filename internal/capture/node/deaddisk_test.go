package node_test

import (
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/inspect"
	"example.com/splitpoint/internal/debug/timeline"
)

// The node goes on answering from its memory, and is soon the only one to have the start of what is retained.
func TestANodeWhoseDiskHasDiedHoldsUpNoVerdict(t *testing.T) {
	for name, hangs := range map[string]bool{"it fails": false, "it hangs": true} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, 3, func(r *rig) {
				var dead atomic.Bool
				defer dead.Store(false)
				r.kill("n0")
				r.hosts["n0"].wrap = func(fs vfs.FS) vfs.FS {
					return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
						for hangs && op.Kind == errorfs.OpFileReadAt && dead.Load() {
							time.Sleep(time.Second)
						}
						if !hangs && dead.Load() {
							return syscall.EIO
						}
						return nil
					}))
				}
				r.start("n0")
				rec, n := r.recorder("recorder"), 0
				write := func(d time.Duration) {
					for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(20 * time.Second) {
						n++
						addOne(Must(rec.Log("r", "a")), n, n)
						addOne(Must(rec.Log("r", "b")), n, n)
					}
				}
				write(retention * 14 / 10)
				dead.Store(true)
				write(retention * 3 / 10)
				expired := func(name string) uint64 {
					return uint64(Must(r.hosts[name].node.Store().Room("r")).Logs[0].Runs[0].Expired)
				}
				// Each node expires at moments of its own, so this one may have been ahead when its disk died.
				for end := time.Now().Add(2 * history.Period(retention)); time.Now().Before(end) && expired("n0") >= min(expired("n1"), expired("n2")); {
					write(time.Second)
				}
				Equal(r.T, "it keeps more than the others", 0 < expired("n0") && expired("n0") < min(expired("n1"), expired("n2")), true)
				fresh := r.client(r.admin) // as each command is, and most don't begin again as a verdict does
				log := Must(inspect.Open(r.soon(), fresh, "r")).Logs[0]
				Equal(r.T, "where the log begins", uint64(log.Expired), min(expired("n1"), expired("n2")))
				Check(inspect.Walk(log, log.Expired+1, log.End, func(*timeline.Entry, history.StateHash) error { return nil }))
				Equal(r.T, "the verdict", r.answer(r.reader), "agree ")
			})
		})
	}
}
