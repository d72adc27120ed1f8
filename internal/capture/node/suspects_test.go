package node_test

import (
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/visit"
	"example.com/splitpoint/recorder"
	"example.com/splitpoint/reducer/kv"
)

func TestASilentLogsHoleIsASuspectOnlyIfItsRecordsShowItToLast(t *testing.T) {
	for age, want := range map[time.Duration]bool{8 * time.Second: false, 12 * time.Second: true} {
		withCluster(t, 3, func(r *rig) {
			home, away := r.recorder("home"), r.recorder("away")
			both := func(origin, parent string) {
				addFirstOf(home, "a", origin, history.ID{Origin: parent, Seq: 1})
				addFirstOf(away, "b", origin, history.ID{Origin: parent, Seq: 1})
			}
			Check(Must(away.Log("r", "b")).Restore(&recorder.State{Cut: map[string]uint64{}}))
			addFirstOf(home, "a", "root")
			addFirstOf(away, "b", "root")
			addFirstOf(home, "a", "parent", history.ID{Origin: "root", Seq: 1})
			both("child", "parent")
			time.Sleep(age)
			both("last", "child")
			r.cut("away", "*")
			time.Sleep(15 * time.Second)

			sweeper, suspected := visit.NewSweeper(r.reader, nil, kv.Reducer{}), false
			for range 6 {
				listing := Must(sweeper.Sweep(r.soon(), "r")).Listing
				Equal(r.T, "the splits that are listed", len(listing.Splits), 0)
				suspected = suspected || listing.Suspect != nil
				time.Sleep(11 * time.Second)
			}
			Equal(r.T, "a suspect for a hole of "+age.String(), suspected, want)
		})
	}
}
