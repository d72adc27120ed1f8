package node_test

import (
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/recorder"
	"example.com/splitpoint/reducer/kv"
)

// These are also the records of a replica that got its parent on a server which was cut off, and then sealed.
func TestAMemberThatClosedInAYoungHoleIsBlamedOnlyOnceNoRunningPeerListsIt(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		home, parent := r.recorder("home"), history.ID{Origin: "parent", Seq: 1}
		Must(home.Log("r", "a", "a", "b"))
		b := Must(home.Log("r", "b", "a", "b"))
		Check(b.Restore(&recorder.State{Cut: map[string]uint64{}}))
		addFirstOf(home, "a", "root")
		addFirstOf(home, "b", "root")
		addFirstOf(home, "a", "parent", history.ID{Origin: "root", Seq: 1})
		addFirstOf(home, "a", "child", parent)
		addFirstOf(home, "b", "child", parent)
		Check(b.Close())
		sweeper := visit.NewSweeper(r.reader, nil, kv.Reducer{})
		listed := func() (most int) {
			for range 3 {
				time.Sleep(11 * time.Second)
				most = max(most, len(Must(sweeper.Sweep(r.soon(), "r")).Splits))
			}
			return most
		}

		Equal(r.T, "the splits that are listed", listed(), 0)
		Equal(r.T, "the answer", r.answer(r.reader), "refused unflushed")
		Equal(r.T, "an export", r.answer(r.exported()), "refused unflushed")
		refusal := Must(verdict.Bisect(r.soon(), r.reader, verdict.Query{Room: "r", Reducer: kv.Reducer{}}))
		Equal(r.T, "a suspect and no lead", refusal.Suspect != nil && refusal.Lead == nil, true)

		Must(home.Log("r", "a", "a"))
		r.flush(home)
		Equal(r.T, "the splits once it has left", listed(), 1)
		Equal(r.T, "the answer then", r.answer(r.reader), "skipped on b")
	})
}
