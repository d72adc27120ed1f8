package node_test

import (
	"fmt"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
)

func TestOneNodesTroubleMakesNoOthersCutOff(t *testing.T) {
	withCluster(t, 4, func(r *rig) {
		problems := func() (all []string) {
			time.Sleep(2100 * time.Millisecond)
			for _, n := range Must(r.reader.Health(r.soon(), time.Minute)).Nodes[:3] {
				all = append(all, n.Problem)
			}
			return all
		}
		r.awaitWhole()
		r.hosts["n3"].full.Store(true)
		Equal(t, "beside a full disk", problems(), []string{"", "", ""})
		r.kill("n3")
		const lacks = "can't compare itself with "
		Equal(t, "beside a dead node", problems(), []string{lacks + "n3", lacks + "n3", lacks + "n3"})
		r.cut("n0", "n1")
		Equal(t, "and with a cut", problems(), []string{lacks + "n1, n3", lacks + "n0, n3", lacks + "n3"})
	})
}

func TestTheClusterIsNotCalledWholeWhileRepairRests(t *testing.T) {
	withCluster(t, 3, func(r *rig) {
		r.cut("recorder", "n2")
		rec := r.recorder("recorder")
		for i := range 3000 { // which makes the rests long
			give(rec, fmt.Sprint("room", i), 1, 1, "x")
		}
		r.flush(rec)
		r.awaitWhole()
		r.save(rec, "r", 1, 10, "x")
		Equal(t, "whole", Must(r.reader.HealthNow(r.soon(), time.Minute)).Whole, true)
		Equal(t, "the third copy by then", r.holds("n2", "r"), 10)
	})
}
