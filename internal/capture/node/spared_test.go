package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/capture/store"
)

func TestANodeThatTheRecorderSparesStillGetsItsCopy(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		rec, saved := r.recorder("recorder"), 0
		// write saves a record every 100 ms, and returns how many of them had missed n2 by then.
		write := func(d time.Duration) (missed int) {
			r.Helper()
			for end := time.Now().Add(d); time.Now().Before(end); {
				saved++
				r.save(rec, "r", saved, saved, "x")
				if holders := r.holdersOf("r", history.Pos(saved)); len(holders) < 2 {
					r.Fatalf("record %d is acknowledged, and only %v hold it", saved, holders)
				}
				if time.Sleep(100 * time.Millisecond); r.holds("n2", "r") < saved {
					missed++
				}
			}
			return missed
		}
		write(time.Second)
		for range 2 { // the second time earns it a rest
			r.cut("recorder", "n2")
			write(4 * time.Second)
			r.heal()
			write(2 * time.Second)
		}
		if write(5*time.Second) == 0 {
			r.Fatal("n2 is not being spared")
		}
		if time.Sleep(2 * time.Second); r.holds("n2", "r") != saved {
			r.Fatalf("repair has brought n2 %d of %d records", r.holds("n2", "r"), saved)
		}

		// It is needed while it rests and has holes, and soon has all the records.
		write(time.Second)
		r.kill("n0")
		write(3 * time.Second)
		r.kill("n1")
		r.start("n0")
		if held := r.holds("n2", "r"); held != saved {
			r.Fatalf("n2 holds %d of %d records", held, saved)
		}
		r.awaitReady("n0")
		r.expect("r", fmt.Sprintf("x1-%d live", saved))
	})
}

// holdersOf lists the running nodes that hold a position of a room's only run.
func (r *rig) holdersOf(room string, pos history.Pos) (names []string) {
	for name, h := range r.hosts {
		if h.node == nil {
			continue
		}
		logs := Must(h.node.Store().Room(room)).Logs
		if len(logs) > 0 && slices.ContainsFunc(logs[0].Runs[0].Extents, func(e store.Extent) bool { return e.From <= pos && pos <= e.To }) {
			names = append(names, name)
		}
	}
	return names
}
