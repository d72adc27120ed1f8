package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/recorder"
)

// snug is a disk on which others take all that is freed, but for a megabyte beyond the reserve.
type snug struct{ vfs.FS }

func (snug) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 100 << 20, AvailBytes: 11 << 20}, nil
}

func TestABacklogThatFitsNoDiskAtOnceIsSavedInParts(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.kill(r.names()...)
		for _, h := range r.hosts {
			h.wrap = func(fs vfs.FS) vfs.FS { return snug{fs} }
		}
		r.start(r.names()...)
		r.awaitReady(r.names()...)
		rec := r.recorder("web")
		give := func(from, to history.Pos) {
			for room := range 30 {
				log := Must(rec.Log(fmt.Sprint("room-", room), "a"))
				for pos := from; pos <= to; pos++ {
					Check(log.Append(&recorder.Event{Pos: pos, ID: history.ID{Origin: "a", Seq: uint64(pos)}, Payload: soakPayload(room, pos)}))
				}
			}
		}
		give(1, 1)
		Check(rec.Flush(r.soon()))
		r.cut("web", r.names()...)
		give(2, 2) // so that the rest gathers behind these
		time.Sleep(time.Second)
		give(3, 12)
		r.heal()
		Check(rec.Flush(r.soon()))
	})
}
