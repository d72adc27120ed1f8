package calls

import (
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"

	. "example.com/splitpoint/internal/base/expect"
)

func TestSmallCallsShareAPlaceInLine(t *testing.T) {
	places := runtime.GOMAXPROCS(0) + 1
	for logs, perPlace := range map[int]int{16: 16, 256: 1, 4096: 1} {
		synctest.Test(t, func(t *testing.T) {
			line := NewLine()
			var entered atomic.Int64
			for range 20 * places {
				go func() {
					defer line.Enter(logs)()
					entered.Add(1)
					<-t.Context().Done()
				}()
			}
			synctest.Wait()
			Equal(t, "the calls that have a turn", int(entered.Load()), perPlace*places)
		})
	}
}
