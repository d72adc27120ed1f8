package serve

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	. "example.com/splitpoint/internal/base/expect"
)

func TestOnlySoManyWorkOrWaitHoweverLongTheirWorkHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const atOnce, asking = 2, 30
		var begun atomic.Int64
		read := newTurns(atOnce).limit(func(*http.Request) (answer, error) {
			begun.Add(1)
			time.Sleep(time.Hour) // deaf to its context
			panic("and then it fails")
		})
		rush := func() (refused, timedOut int) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			failures := make(chan error)
			for range asking {
				go func() {
					_, err := read(httptest.NewRequestWithContext(ctx, http.MethodGet, "/", nil))
					failures <- err
				}()
			}
			for range asking {
				if err := <-failures; errors.Is(err, errBusy) {
					refused++
				} else if errors.Is(err, context.DeadlineExceeded) {
					timedOut++
				}
			}
			return refused, timedOut
		}
		const places = atOnce * (1 + waitingPerTurn)
		// The second rush finds the first one's work still in its places, and the third finds it gone.
		for _, want := range []struct{ admitted, begun int }{{places, atOnce}, {places - atOnce, atOnce}, {places, 2 * atOnce}} {
			refused, timedOut := rush()
			Equal(t, "refused and timed out", [2]int{refused, timedOut}, [2]int{asking - want.admitted, want.admitted})
			Equal(t, "begun", int(begun.Load()), want.begun)
			time.Sleep(40 * time.Minute)
		}
		time.Sleep(time.Hour)
	})
}
