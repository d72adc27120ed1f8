package node_test

import (
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
)

func TestASealThatRecordsHaveUndoneStaysUndone(t *testing.T) {
	for _, before := range []int{0, 5} {
		withCluster(t, 3, func(r *rig) {
			r.retain(time.Hour)
			rec := r.recorder("recorder")
			r.save(rec, "r", 1, before, "x")
			r.cut("recorder", "*")
			time.Sleep(15 * time.Second)
			r.seal()
			r.heal()
			r.save(rec, "r", before+1, 10, "x")
			for _, node := range []string{"n0", "n1"} { // so it declares its run's end
				r.awaitWhole()
				r.wipe(node)
				r.awaitReady(node)
			}
			time.Sleep(15 * time.Second)
			Equal(r.T, "the declared end", int(Must(r.reader.Logs(r.soon(), "r"))[0].Newest().End), 10)
			r.expect("r", "x1-10 live")
			r.cut("recorder", "*")
			time.Sleep(15 * time.Second)
			r.expect("r", "x1-10 silent")
			r.seal()
			r.expect("r", "x1-10 sealed")
		})
	}
}

func TestALogWhoseSealWasUndoneIsListedWhenItsRecorderDies(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		rec := r.recorder("recorder")
		r.save(rec, "r", 1, 5, "x")
		r.cut("recorder", "*")
		time.Sleep(15 * time.Second)
		r.seal()
		time.Sleep(15 * time.Second)
		r.heal()
		time.Sleep(time.Minute)
		r.save(rec, "r", 6, 10, "x")
		r.expectSilent(0, 0, 0)
		r.awaitWhole()
		crash(rec)
		time.Sleep(30 * time.Second)
		r.expectSilent(1, 20*time.Second, time.Minute)
		r.seal()
		time.Sleep(15 * time.Second)
		r.expectSilent(0, 0, 0)
	})
}
