package sweep

import (
	"context"
	"time"
)

// A sweeper that doesn't reach most nodes can't tell their outage, in which its alerts must go on, from its own
// cut, in which another may resolve them. Alertmanager can, so the sweeper keeps up what still fires there.

// An alert with a lease between these is not just serving its least time, and no sweeper has repeated it lately.
const (
	neglectedLease = alertLease * 3 / 4
	shortestLease  = leastAlertFor * 3 / 2
)

// doubt is what a sweeper has held back of a round of repeats.
type doubt struct {
	alerts []Finding
	covers func(room string) bool
}

// vigil is what one Alertmanager has shown of the alerts in doubt.
type vigil struct {
	*hook
	inStep   time.Time       // when it last had all those that fire
	resolved map[string]bool // by another sweeper
}

func (s *Sweeper) doubtOver(held []*file) (d doubt) {
	s.mu.Lock()
	defer s.mu.Unlock()
	rooms, isAssured, erased := map[string]bool{}, s.isAssured(), s.options.Cluster.Map().Erased
	for _, f := range held {
		if s.files[f.notice.Room] == f {
			rooms[f.notice.Room], d.alerts = true, append(d.alerts, f.repeatable()...)
		}
	}
	// In an outage no sweeper takes over the alerts of one that stops.
	d.covers = func(room string) bool {
		return rooms[room] || !isAssured && s.options.Prefix.Covers(room) && !erased.Has(room)
	}
	return d
}

// sustain renews the leases that nobody else does, sends the ends that were proved before, and brings back the alerts that a restart has lost.
func (v *vigil) sustain(ctx context.Context, d doubt) error {
	ctx, cancel := context.WithTimeout(ctx, repeatEvery/2)
	defer cancel()
	began := time.Now()
	firing, err := v.firing(ctx)
	if err != nil {
		return err
	}
	started, err := v.started(ctx) // second, or a restart in between would pass for the end of them all
	if err != nil {
		return err
	}
	var due []alert
	firesUntil := map[string]time.Time{}
	for _, a := range firing {
		firesUntil[a.identity()] = a.EndsAt
		if lease := time.Until(a.EndsAt); lease > shortestLease && lease < neglectedLease && d.covers(a.Labels["room"]) {
			a.EndsAt = began.Add(alertLease).UTC()
			due = append(due, a)
		}
	}
	for _, a := range alertsOf(d.alerts, v.form.Pointers) {
		id := a.identity()
		switch until, fires := firesUntil[id]; {
		case fires && a.EndsAt.Before(began) && until.Before(a.EndsAt.Add(alertLease)): // Alertmanager takes an end only once it has passed
			due = append(due, a)
		case fires || started.Before(v.inStep):
			v.resolved[id] = !fires
		case !v.resolved[id] && a.EndsAt.After(began):
			due = append(due, a)
		}
	}
	if err := inParts(due, func(part []alert) error { return v.post(ctx, part) }); err != nil {
		return err
	}
	v.inStep = began
	return nil
}
