package leisure

import (
	"testing"
	"testing/synctest"
	"time"

	. "example.com/splitpoint/internal/base/expect"
)

func TestLeisureGivesWayWhilePacksAreSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p Pressure
		l := NewGate(&p, Brisk)
		stepAfterPacksOf := func(took time.Duration) time.Duration {
			for range 1000 {
				p.Note(time.Now().Add(-took))
			}
			began := time.Now()
			Check(l.Do(t.Context(), func() error { time.Sleep(time.Millisecond); return nil }))
			return time.Since(began)
		}
		Equal(t, "brisk", stepAfterPacksOf(20*time.Millisecond), time.Millisecond)
		Equal(t, "slow", stepAfterPacksOf(160*time.Millisecond), 4*time.Millisecond)
		Equal(t, "overloaded", stepAfterPacksOf(time.Minute), 16*time.Millisecond)
		time.Sleep(2 * time.Second)
		Equal(t, "pressure with no packs", p.Felt(), time.Duration(0))
	})
}
