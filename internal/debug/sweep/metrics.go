package sweep

import (
	"errors"
	"fmt"
	"maps"
	"time"

	"example.com/splitpoint/internal/cluster/monitor"
)

// Measure implements monitor.Subject.
func (s *Sweeper) Measure(m monitor.Sample) {
	s.mu.Lock()
	s.takeStockIfDue() // or the gauges could lag behind what `splits` lists
	streamed, referrals, watchBytes := s.streamed, maps.Clone(s.streamed.referrals), s.watchBytes
	streamsLag, accounts := s.streamsLag(time.Now()), maps.Clone(s.accounts)
	lanes := map[string]lane{}
	for name, l := range s.lanes() {
		lanes[name] = *l
	}
	s.mu.Unlock()
	status := s.Status()
	m.Flag("sweeper_starting", "It has taken rooms over, and not yet looked at each.", status.Starting)
	m.Gauge("sweeper_lag_seconds", "Age of the oldest change that it has not swept.", status.Lag.Seconds())
	m.Gauge("sweeper_waiting_rooms", "Rooms with changes that it has not swept.", float64(status.Waiting))
	m.Flag("sweeper_stalled", "Rooms whose turn has come have had no worker for 30 seconds.", status.Stalled)
	m.Gauge("sweeper_failing_rooms", "Rooms whose last visit failed or hangs.", float64(status.Failing))
	m.Gauge("sweeper_broken_rooms", "Failing rooms that no outage of nodes explains.", float64(status.Broken))
	m.Gauge("sweeper_wrong_reducer_rooms", "Rooms in which its reducer doesn't reproduce what the replicas agree on.", float64(status.WrongReducer))
	m.Gauge("sweeper_unexplained_rooms", "Rooms whose replicas differ, though no split can be named.", float64(status.Unexplained))
	m.Gauge("sweeper_unwatched_rooms", "Rooms with a replica that can't be compared since a gap.", float64(status.Unwatched))
	m.Gauge("sweeper_behind_rooms", "Rooms in which a replica has lacked an event for minutes.", float64(status.Behind))
	m.Gauge("sweeper_newest_split_timestamp_seconds", "When the newest split in its share was first found, by any sweeper; 0 with none.", float64(max(0, status.NewestSplit.Unix())))
	m.Gauge("sweeper_webhook_queue", "Splits that await the webhook.", float64(status.Unposted))
	m.Gauge("sweeper_webhook_queue_age_seconds", "Age of the oldest of those.", status.UnpostedFor.Seconds())
	m.Gauge("sweeper_split_rooms", "Rooms of its share that have split.", float64(status.Splits))
	m.Gauge("sweeper_unkept_rooms", "Rooms with a listed split that it has yet to prove and save on the nodes.", float64(s.unkept.Load()))
	m.Gauge("sweeper_calm_rooms", "Rooms whose new blocks it compares, in place of visits.", float64(streamed.watched))
	m.Gauge("sweeper_calm_bytes", "Memory that it keeps for those comparisons.", float64(watchBytes))
	m.Counter("sweeper_streamed_records_total", "Records that it has compared in new blocks.", float64(streamed.records))
	m.Gauge("sweeper_stream_lag_seconds", "Age of the oldest block that it has yet to compare.", streamsLag.Seconds())
	for name, l := range lanes {
		m.Counter("sweeper_lane_visits_total", "Visits begun, by their lane.", float64(l.visits), "lane", name)
		m.Counter("sweeper_lane_seconds_total", "The time that those have lasted, waits included.", l.took.Seconds(), "lane", name)
		m.Gauge("sweeper_lane_rooms", "Rooms whose turn has come, by their lane.", float64(len(l.queue)), "lane", name)
	}
	for why, times := range referrals {
		m.Counter("sweeper_referrals_total", "Times that such a comparison has asked for a visit.", float64(times), "why", why)
	}
	for why, a := range accounts {
		m.Counter("sweeper_reason_visits_total", "Visits that have ended, by their reason.", float64(a.visits), "why", why)
		m.Counter("sweeper_reason_seconds_total", "The time that those have lasted, waits included.", a.took.Seconds(), "why", why)
		m.Counter("sweeper_reason_new_records_total", "Records that were new to those, as far as the stream had counted.", float64(a.fresh), "why", why)
		m.Counter("sweeper_reason_fetched_records_total", "Records in the blocks that those have fetched.", float64(a.fetch), "why", why)
	}
	m.Counter("sweeper_new_splits_total", "Splits that it was the first to find.", float64(status.NewSplits))
	m.Counter("sweeper_visits_total", "Visits to rooms.", float64(status.Visits))
	m.Counter("sweeper_failures_total", "Visits that failed.", float64(status.Failures))
	m.Counter("sweeper_events_total", "Events examined.", float64(status.Events))
	m.Counter("sweeper_replayed_total", "Calls of the reducer.", float64(status.Replayed))
	m.Counter("sweeper_webhook_failures_total", "Failed calls of the webhook.", float64(status.WebhookFailures))
}

// Healthy implements monitor.Subject.
func (s *Sweeper) Healthy() error {
	var troubles []error
	status := s.Status()
	if status.Stalled {
		troubles = append(troubles, errors.New("rooms get no turn: the sweeper is overloaded, or its reducer hangs"))
	}
	if status.Broken > 0 {
		troubles = append(troubles, fmt.Errorf("rooms that can't be swept: %d; 'splitpoint splits' says why", status.Broken))
	}
	if status.WrongReducer > 0 {
		troubles = append(troubles, fmt.Errorf("rooms whose reducer is not this one: %d; 'splitpoint splits' lists them", status.WrongReducer))
	}
	return errors.Join(troubles...)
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
