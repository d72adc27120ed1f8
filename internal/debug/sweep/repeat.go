package sweep

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.com/splitpoint/internal/base/wait"
)

// Alertmanager keeps alerts only in memory, and its instances don't pass them on. Its API asks
// clients to send each one again while it fires, and for five minutes after it has resolved.
const (
	alertFor    = time.Hour
	resolvedFor = 5 * time.Minute
	repeatEvery = 30 * time.Second
)

// needsRepeats reports whether a finding was posted as an alert that still fires, or has only just resolved.
func (f *Finding) needsRepeats() bool { return f != nil && time.Since(f.FiresUntil) < resolvedFor }

// repeat keeps one receiver told of the alerts in our share, until ctx ends. It needs no node, and no other receiver.
func (s *Sweeper) repeat(ctx context.Context, receiver int) {
	for wait.For(ctx, repeatEvery) == nil {
		for alerts := range slices.Chunk(s.alertsToRepeat(), maxPosted) {
			s.postInParts(ctx, receiver, alerts)
		}
	}
}

func (s *Sweeper) alertsToRepeat() (alerts []Finding) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, f := range s.files {
		for _, alert := range f.alerts {
			if alert.needsRepeats() {
				alerts = append(alerts, *alert)
			}
		}
	}
	return alerts
}

// postInParts halves a post until it is small enough. Any other failure is left to the next repeat.
func (s *Sweeper) postInParts(ctx context.Context, receiver int, alerts []Finding) {
	if err := s.postTo(ctx, receiver, alerts); errors.Is(err, errTooLarge) && len(alerts) > 1 {
		s.postInParts(ctx, receiver, alerts[:len(alerts)/2])
		s.postInParts(ctx, receiver, alerts[len(alerts)/2:])
	}
}
