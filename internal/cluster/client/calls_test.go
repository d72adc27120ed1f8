package client

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestANodeThatAnswersOtherCallsIsHedgedLaterButNotNever(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p pace
		began, patience := time.Now(), p.patience()
		for step := 1; step <= 4; step++ {
			time.Sleep(patience)
			p.observe("busy", 0, nil)
			if busy, silent := p.patienceLeft("busy", began), p.patienceLeft("silent", began); busy > 0 != (step < 4) || silent > 0 {
				t.Errorf("after %v, %v are left for a busy node and %v for a silent one", time.Since(began), busy, silent)
			}
		}
	})
}
