package schedule

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	. "example.com/splitpoint/internal/base/expect"
)

func TestAStepThatWaitsGoesOnceTheLoadFalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var queue atomic.Int64
		queue.Store(int64(time.Minute))
		s := New(func() Load { return Load{Queue: time.Duration(queue.Load())} })
		gate := s.Reading(Merge)
		Check(gate.Do(t.Context(), func() error { time.Sleep(time.Hour); return nil })) // which uses up its floor

		impatient, cancel := context.WithTimeout(t.Context(), 100*ms)
		defer cancel()
		Equal(t, "a step that gives up", gate.Do(impatient, func() error { return nil }), context.DeadlineExceeded)
		Equal(t, "steps in line", s.Uses()[Merge].Waiting, 0)

		began := time.Now()
		time.AfterFunc(101*ms, func() { queue.Store(0) })
		Check(gate.Do(t.Context(), func() error { return nil }))
		Equal(t, "the next one's wait", time.Since(began), 100*ms+lookEvery)
	})
}
