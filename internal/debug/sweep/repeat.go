package sweep

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/debug/verdict"
)

// Alertmanager keeps alerts only in memory, and its instances don't pass them on. Its API asks
// clients to send each one again while it fires, and for five minutes after it has resolved.
const (
	resolvedFor = 5 * time.Minute
	repeatEvery = 30 * time.Second
	// alertLease is how long an alert outlives its last repeat, so that an outage of the sweepers doesn't pass for a healing.
	alertLease = time.Hour
	// leastAlertFor is how long an alert fires, however soon its split heals. Its bug is still
	// there, and Alertmanager tells nobody of an alert that resolves within its group's waits.
	leastAlertFor = 10 * time.Minute
)

// lasts reports whether a finding was posted as an alert that has no end yet.
func (f *Finding) lasts() bool { return f != nil && f.FiresUntil.IsZero() }

// needsRepeats reports whether a finding was posted as an alert that still fires, or has only just resolved.
func (f *Finding) needsRepeats() bool {
	return f.lasts() || f != nil && time.Since(f.FiresUntil) < resolvedFor
}

// endsAt is when Alertmanager is to resolve an alert, if it hears no more of it.
func (f *Finding) endsAt() time.Time {
	if f.lasts() {
		return f.endingIn(alertLease).FiresUntil
	}
	return f.FiresUntil
}

// endingIn returns a copy of an alert that has an end.
func (f Finding) endingIn(d time.Duration) *Finding {
	// Found may be by a clock that is ahead, and Alertmanager rejects an alert that ends before it starts.
	f.FiresUntil = later(f.Found, time.Now()).Add(d).Truncate(time.Second)
	return &f
}

// resolveAlert ends an entry's alert once it has had its least time, unless it has an end.
func (l *ledger) resolveAlert(e *entry) {
	if e.Alert.lasts() {
		left := min(max(leastAlertFor-time.Since(e.Fired), 0), leastAlertFor) // another sweeper's clock may have dated it
		e.Alert, l.unsaved = e.Alert.endingIn(left), true
	}
}

// followHealing moves a listed split's entry and its alert, which only a proof does: of its healing, or that its damage is back.
func (l *ledger) followHealing(e *entry, listed Finding) {
	switch listed.Healed {
	case verdict.Healed:
		l.resolveAlert(e)
		l.set(&e.Over, true)
	case verdict.Unhealed:
		if e.Over && e.Announced && !e.Alert.lasts() {
			l.fireAlert(e, listed)
		}
		l.set(&e.Over, false)
	case verdict.HealingUnknown:
		if !e.Announced || e.Alert.lasts() { // it had only left the list
			l.set(&e.Over, e.Over && !e.Gone)
		}
	}
	if l.hasAlerts && e.Announced && !e.Over && e.Alert == nil { // it was posted in another form
		l.fireAlert(e, listed)
	}
}

func (l *ledger) fireAlert(e *entry, listed Finding) {
	alert := *cmp.Or(e.Alert, new(listed.asPosted()))
	alert.Found, alert.FiresUntil = e.Found, time.Time{}
	e.Alert, e.Fired, l.unsaved = &alert, time.Now(), true
}

// repeat keeps one receiver told of the alerts in our share, until ctx ends. It needs no other receiver.
func (s *Sweeper) repeat(ctx context.Context, receiver int) {
	var owed []*file
	for next := time.Now().Add(repeatEvery); wait.For(ctx, checkInEvery) == nil; {
		var due []Finding
		s.mu.Lock()
		if !time.Now().Before(next) {
			owed, next = slices.Collect(maps.Values(s.files)), time.Now().Add(repeatEvery)
		}
		due, owed = s.alertsToRepeat(owed)
		s.mu.Unlock()
		for alerts := range slices.Chunk(due, maxPosted) {
			s.postInParts(ctx, receiver, alerts)
		}
	}
}

// alertsToRepeat holds back the files whose alerts another sweeper may have resolved. Their leases outlast an outage of the nodes. It needs s.mu.
func (s *Sweeper) alertsToRepeat(files []*file) (alerts []Finding, held []*file) {
	if !s.isAssured() {
		return nil, files
	}
	for _, f := range files {
		if s.files[f.notice.Room] != f {
			continue
		} else if f.stale {
			held = append(held, f)
			continue
		}
		for _, alert := range f.alerts {
			if alert.needsRepeats() {
				alerts = append(alerts, *alert)
			}
		}
	}
	return alerts, held
}

// postInParts halves a post until it is small enough. Any other failure is left to the next repeat.
func (s *Sweeper) postInParts(ctx context.Context, receiver int, alerts []Finding) {
	if err := s.postTo(ctx, receiver, alerts); errors.Is(err, errTooLarge) && len(alerts) > 1 {
		s.postInParts(ctx, receiver, alerts[:len(alerts)/2])
		s.postInParts(ctx, receiver, alerts[len(alerts)/2:])
	}
}
