package cluster

import (
	"testing"
	"testing/synctest"
	"time"

	. "example.com/splitpoint/internal/base/expect"
)

func TestWhatHasExpiredStaysSoUnderALongerRetention(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &Map{Level: TopLevel, Retention: time.Hour}
		for _, step := range []struct{ retention, wait, want time.Duration }{
			{10 * time.Hour, time.Hour, 2 * time.Hour},
			{20 * time.Hour, time.Hour, 3 * time.Hour},
			{20 * time.Hour, 30 * time.Hour, 20 * time.Hour},
			{time.Hour, 0, time.Hour},
			{5 * time.Hour, time.Hour, 2 * time.Hour},
		} {
			before := m
			m = m.Next()
			m.Retention = step.retention
			m.Follow(before)
			time.Sleep(step.wait)
			Equal(t, "what is retained", time.Since(m.RetainedSince(time.Now())), step.want)
		}
		early := m.Lengthened.At.Add(-3 * time.Hour)
		Equal(t, "what is retained by a clock that is behind the admin's", early.Sub(m.RetainedSince(early)), time.Hour)
	})
}
