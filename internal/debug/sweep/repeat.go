package sweep

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/debug/report"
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
	case report.Healed:
		l.resolveAlert(e)
		l.set(&e.Over, true)
	case report.Unhealed:
		if e.Over && e.Announced && !e.Alert.lasts() {
			l.fireAlert(e, listed)
		}
		l.set(&e.Over, false)
	case report.HealingUnknown:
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
	var sent []Finding // in this round
	var owned *share   // at its start
	watch, allSent := vigil{inStep: time.Now(), resolved: map[string]bool{}}, true
	if hooks := s.options.Delivery.hooks; hooks != nil {
		watch.hook = hooks[receiver]
	}
	lacks := shortfall{hook: watch.hook, prefix: string(s.options.Prefix)}
	for round := time.Now(); wait.For(ctx, checkInEvery) == nil; {
		if time.Since(round) >= repeatEvery {
			if round = time.Now(); !allSent && watch.hook != nil {
				s.noteFailure(ctx, receiver, watch.sustain(ctx, s.doubtOver(owed)))
			}
			if owned = s.currentShare(); lacks.hook != nil {
				s.noteFailure(ctx, receiver, lacks.noteBlindness(ctx, s.cannotReadLedgers(), owned))
			}
			s.mu.Lock()
			owed, sent, allSent = slices.Collect(maps.Values(s.files)), nil, false
			s.mu.Unlock()
		}
		due, held, isAssured := s.alertsToRepeat(owed)
		err := inParts(due, func(part []Finding) error { return s.postTo(ctx, receiver, part) })
		if err == nil {
			sent = append(sent, due...)
		}
		if owed = held; allSent || !isAssured || len(held) > 0 {
			continue
		}
		if allSent = true; err == nil {
			watch.inStep = round
			clear(watch.resolved)
		}
		if err == nil && lacks.hook != nil {
			s.noteFailure(ctx, receiver, lacks.checkTaken(ctx, sent, owned))
		}
	}
}

// alertsToRepeat holds back the files whose alerts another sweeper may have resolved.
func (s *Sweeper) alertsToRepeat(files []*file) (alerts []Finding, held []*file, isAssured bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.isAssured() {
		return nil, files, false
	}
	for _, f := range files {
		switch {
		case s.files[f.notice.Room] != f:
		case f.stale:
			held = append(held, f)
		default:
			alerts = append(alerts, f.repeatable()...)
		}
	}
	return alerts, held, true
}

// repeatable needs Sweeper.mu.
func (f *file) repeatable() (alerts []Finding) {
	for _, alert := range f.alerts {
		if alert.needsRepeats() {
			alerts = append(alerts, *alert)
		}
	}
	return alerts
}

// inParts halves a post until it is small enough. Any other failure is left to the next repeat.
func inParts[T any](alerts []T, post func([]T) error) (failures error) {
	for part := range slices.Chunk(alerts, maxPosted) {
		err := post(part)
		if half := len(part) / 2; errors.Is(err, errTooLarge) && half > 0 {
			err = errors.Join(inParts(part[:half], post), inParts(part[half:], post))
		}
		failures = errors.Join(failures, err)
	}
	return failures
}
