package sweep

import (
	"errors"

	"example.com/splitpoint/internal/cluster/monitor"
)

// Measure implements monitor.Subject.
func (s *Sweeper) Measure(m monitor.Sample) {
	status := s.Status()
	m.Flag("sweeper_starting", "It has taken rooms over, and not yet looked at each.", status.Starting)
	m.Gauge("sweeper_lag_seconds", "Age of the oldest change that it has not swept.", status.Lag.Seconds())
	m.Gauge("sweeper_waiting_rooms", "Rooms with changes that it has not swept.", float64(status.Waiting))
	m.Gauge("sweeper_failing_rooms", "Rooms whose last visit failed.", float64(status.Failing))
	m.Gauge("sweeper_split_rooms", "Rooms of its share that have split.", float64(status.Splits))
	m.Counter("sweeper_new_splits_total", "Splits that it was the first to find.", float64(status.NewSplits))
	m.Counter("sweeper_visits_total", "Visits to rooms.", float64(status.Visits))
	m.Counter("sweeper_failures_total", "Visits that failed.", float64(status.Failures))
	m.Counter("sweeper_events_total", "Events examined, once for each pair of replicas.", float64(status.Events))
	m.Counter("sweeper_skims_total", "Visits that took the short way, since nothing was amiss.", float64(status.Skims))
	m.Counter("sweeper_skimmed_events_total", "The events of those visits.", float64(status.SkimmedEvents))
	m.Counter("sweeper_replayed_total", "Calls of the reducer.", float64(status.Replayed))
	m.Counter("sweeper_webhook_failures_total", "Failed calls of the webhook.", float64(status.WebhookFailures))
}

// Healthy implements monitor.Subject.
func (s *Sweeper) Healthy() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stuck > maxStuck {
		return errors.New("too many visits are stuck: the reducer may hang")
	}
	return nil
}

// Ready implements monitor.Subject.
func (s *Sweeper) Ready() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, f := range s.followers {
		if f.answers() {
			return nil
		}
	}
	return errors.New("no node answers")
}
