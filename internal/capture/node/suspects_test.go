package node_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/splitpoint/history"
	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/debug/verdict"
	"example.com/splitpoint/recorder"
	"example.com/splitpoint/reducer/kv"
)

func TestWhatASilentRecorderHoldsBackIsASuspectUnlessAParentMayBeLate(t *testing.T) {
	second := history.ID{Origin: "u", Seq: 2}
	for want, goOn := range map[string]func(b func() *recorder.Log){
		"none": func(b func() *recorder.Log) {
			applyFound(b(), 3, 1, second)
			Check(b().Close())
		},
		"drift unflushed": func(b func() *recorder.Log) {
			addOne(b(), 2, 2)
			Check(b().Close())
			Check(b().Restore(counterAt(2, 50)))
			applyFound(b(), 3, 50, second)
		},
		"drift gap": func(b func() *recorder.Log) {
			addOne(b(), 2, 2)
			Check(b().Close())
			applyFound(b(), 3, 50, second)
		},
	} {
		withCluster(t, 3, func(r *rig) {
			home := r.threeHeardOfFive()['x']
			a, b := Must(home.Log("r", "a")), func() *recorder.Log { return Must(home.Log("r", "b")) }
			addOne(a, 1, 1)
			addOne(a, 2, 2)
			applyFound(a, 3, 2, second)
			addOne(b(), 1, 1)
			goOn(b)
			sweeper, got := verdict.NewSweeper(r.reader, nil, kv.Reducer{}), "none"
			for range 4 {
				time.Sleep(6 * time.Second)
				swept := Must(sweeper.Sweep(r.soon(), "r"))
				Equal(r.T, "splits", len(swept.Splits), 0)
				if swept.Suspect != nil {
					got = fmt.Sprint(swept.Suspect.Split.Kind, " ", swept.Suspect.Reason)
				}
			}
			Equal(r.T, "the suspect", got, want)
		})
	}
}
