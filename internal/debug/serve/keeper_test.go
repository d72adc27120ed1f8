package serve

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/debug/sweep"
)

func TestAListIsNeverOlderThanWasAskedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var takes atomic.Int64
		takes.Store(int64(200 * time.Millisecond))
		k := newKeeper(func(ctx context.Context) (sweep.Summary, error) {
			summary := sweep.Summary{Splits: []sweep.Finding{{Found: time.Now()}}}
			return summary, wait.For(ctx, time.Duration(takes.Load()))
		})
		go k.run(t.Context())
		for range 50 {
			time.Sleep(2050 * time.Millisecond) // so that a listing is under way
			asked := time.Now()
			listed := Must(k.get(t.Context(), pageListAge)).Splits[0].Found
			Equal(t, "a page's wait", time.Since(asked), time.Duration(0))
			Equal(t, "a page's list is recent", asked.Sub(listed) <= pageListAge, true)
			Equal(t, "a bot's list is older than its question", Must(k.get(t.Context(), 0)).Splits[0].Found.Before(asked), false)
		}
		takes.Store(int64(time.Hour))
		time.Sleep(time.Minute)
		_, err := k.get(t.Context(), pageListAge)
		Equal(t, "an old list is withheld", errors.Is(err, errNotListed), true)
	})
}
